"""`qvol cert issue` waits for the joins after a `prepare`."""

import time

from cases.operations.overlapping_rotations import run_rotation_step
from harness.deployment import Deployment
from harness.processes import read_log
from harness.verdicts import check_promise, register_case, require_condition


@register_case("repeated_prepare", "single_prepare")
def issue_ends_after_last_prepare(variant):
    """A certificate that is written after the last `prepare` stays valid after `finish`."""
    cluster = Deployment()
    directory = cluster.directory / "alice"
    cluster.run_cli("cert rotate-ca prepare")
    issue = cluster.start_cli(
        f"cert issue admin alice --all-tenants --output-directory {directory}",
        log_name="issue",
    )
    require_condition(lambda: "Waiting" in read_log("issue"), 20, "a waiting issue")
    if variant == "repeated_prepare":
        cluster.try_cli("cert rotate-ca prepare")
    for host in cluster.nodes:
        cluster.join_host(host)
    if issue.wait(30) != 0:
        return
    for step in ("activate", "finish"):
        run_rotation_step(cluster, step)
    # The nodes load changed certificates within 5 s.
    time.sleep(6)
    try:
        status, _ = cluster.call_api(
            "GET", "/v1/hosts", credentials_directory=directory
        )
    except OSError as error:
        status = str(error)
    check_promise(status == 200, f"`cert issue` succeeded, but a request has {status=}")
