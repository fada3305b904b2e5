"""`cert list` calls a certificate valid only if the cluster accepts it."""

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case


@register_case()
def list_during_rotation():
    cluster, states = Deployment(3), []
    options = f"--all-tenants --output-directory {cluster.directory}/monitor"
    cluster.run_cli(f"cert issue monitor prometheus {options}")
    for step in "prepare", "activate", "finish":
        cluster.run_cli(f"cert rotate-ca {step}")
        for name in cluster.nodes:
            cluster.join_host(name)
        rows = map(str.split, cluster.run_cli("cert list").stdout.splitlines())
        states += [row[3] for row in rows if "prometheus" in row]
    check_promise(states == ["valid", "valid", "withdrawn"], f"the list has {states=}")
