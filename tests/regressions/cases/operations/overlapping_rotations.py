"""A CA rotation starts while an earlier one is unfinished."""

import shutil

from harness.deployment import Deployment
from harness.processes import read_log, run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until


def run_rotation_step(cluster, step):
    cluster.run_cli(f"cert rotate-ca {step}")
    for host in cluster.nodes:
        cluster.join_host(host)


@register_case("after_prepare", "before_prepare")
def withdrawal_of_certificate(variant):
    """With `after_prepare`, an unfinished rotation's CA has signed the certificate."""
    cluster = Deployment()
    directory = cluster.directory / "alice"
    if variant == "after_prepare":
        run_rotation_step(cluster, "prepare")
    cluster.run_cli(
        f"cert issue admin alice --all-tenants --output-directory {directory}"
    )

    def is_accepted():
        shutil.copy(cluster.directory / "credentials/ca/ca-cert.pem", directory)
        try:
            status, _ = cluster.call_api(
                "GET", "/v1/hosts", credentials_directory=directory
            )
        except OSError:
            return False
        return status == 200

    assert is_accepted()
    for step in ("prepare", "activate", "finish"):
        run_rotation_step(cluster, step)
    is_withdrawn = wait_until(lambda: not is_accepted(), 12)
    check_promise(is_withdrawn, f"after all steps, the certificate has {is_withdrawn=}")


@register_case()
def prepare_while_finish_waits():
    """`finish` waits for the joins that follow `activate`."""
    cluster = Deployment()
    run_rotation_step(cluster, "prepare")
    cluster.run_cli("cert rotate-ca activate")
    finish = cluster.start_cli("cert rotate-ca finish", log_name="finish")
    require_condition(lambda: "Waiting" in read_log("finish"), 20, "a waiting finish")
    cluster.try_cli("cert rotate-ca prepare", timeout=5)
    for host in cluster.nodes:
        cluster.join_host(host)
    finish.wait(30)
    invite = run_command(*cluster.build_command("invite node1"), check=False)
    check_promise(invite.returncode == 0, f"invite says {invite.stderr!r}")
