"""A node that meets another wire version says so, and does not take its peers for lost."""

import json

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def one_host_is_upgraded():
    cluster = Deployment(program="QVOL_0_2_0")
    cluster.create_volume()
    cluster.write_block("node1", "before")
    cluster.stop_nodes("node3")
    cluster.upgrade_nodes("node3")
    cluster.write_block("node1", "after")

    def get_status():
        return json.loads(cluster.try_cli("status --json").stdout or "{}")

    def list_incompatible_hosts():
        problems = get_status().get("problems", [])
        return {
            it["subject"] for it in problems if it["kind"] == "incompatible_version"
        }

    expected_hosts = {"host node1", "host node2"}
    check_promise(
        wait_until(lambda: list_incompatible_hosts() == expected_hosts, 30),
        "status names both hosts of the earlier release",
    )
    # Longer than a node remembers a mismatch, so the peers' redials must renew it.
    wrong_status = wait_until(
        lambda: (
            (
                "recover" in str(status := get_status())
                or status["volumes"]["unavailable"]
            )
            and status
        ),
        40,
        interval=1,
    )
    check_promise(not wrong_status, f"{wrong_status=}")
    recovery = cluster.try_cli("volume recover disk --yes")
    check_promise(
        recovery.returncode != 0 and "one release" in recovery.stderr, f"{recovery=}"
    )

    cluster.stop_nodes("node1", "node2")
    cluster.upgrade_nodes("node1", "node2")
    label = cluster.try_read_label("node3")
    check_promise(label == "after", f"{label=}")
    check_promise(
        wait_until(lambda: not list_incompatible_hosts(), 60),
        "the problem ends with the upgrade",
    )
