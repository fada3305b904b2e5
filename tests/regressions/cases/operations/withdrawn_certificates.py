"""`cert list` calls a certificate valid only if the cluster accepts it."""

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def list_during_rotation():
    cluster, states = Deployment(3), []
    options = f"--all-tenants --output-directory {cluster.directory}/monitor"
    cluster.run_cli(f"cert issue monitor prometheus {options}")

    def record_state():
        rows = map(str.split, cluster.run_cli("cert list").stdout.splitlines())
        states.extend(row[3] for row in rows if "prometheus" in row)
        return states[-1]

    for step in "prepare", "activate", "finish":
        cluster.run_cli(f"cert rotate-ca {step}")
        record_state()
        for name in cluster.nodes:
            cluster.join_host(name)
    check_promise(
        states == ["valid", "valid", "withdrawing"]
        and wait_until(lambda: record_state() == "withdrawn", 30, 1),
        f"the list has {states=}",
    )
