"""A node that meets another wire version says so, and does not take its peers for lost."""

import json
import shutil

from harness.deployment import Deployment
from harness.network import format_ports, set_firewall_rules
from harness.verdicts import check_promise, register_case, require_condition, wait_until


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


def check_no_removal_advice(cluster, via, name):
    """Neither status nor a command may take the volume `name` for lost."""

    def list_problems():
        return cluster.query_json("status", via).get("problems", [])

    require_condition(
        lambda: any(it["kind"] == "incompatible_version" for it in list_problems()),
        30,
        "the report of another release",
    )
    volume_id = require_condition(
        lambda: cluster.show_volume(name, via).get("id"), 30, f"the listing of {name}"
    )

    def list_wrong_actions():
        actions = (it["action"] for it in list_problems())
        return [it for it in actions if "recover" in it or "volume delete" in it]

    wrong_actions = wait_until(list_wrong_actions, 10, interval=1)
    command = f"volume delete {name} --id {volume_id} --without-majority"
    deletion = cluster.try_cli(command, via=via)
    check_promise(
        not wrong_actions
        and deletion.returncode != 0
        and "one release" in deletion.text,
        f"{wrong_actions=}, and the deletion gave {deletion.text!r}",
    )


@register_case()
def upgraded_host_has_no_replica_of_volume():
    """As most volumes of a large cluster, `disk` is served by hosts that all run the earlier release."""
    cluster = Deployment(4, program="QVOL_0_2_0")
    cluster.create_volume(nodes=("node1", "node2", "node4"))
    cluster.create_volume("other")
    cluster.write_block("node1", "before")
    cluster.upgrade_nodes("node3")
    check_no_removal_advice(cluster, "node3", "disk")
    cluster.write_block("node1", "after")
    cluster.stop_nodes("node1", "node2", "node4")
    cluster.upgrade_nodes("node1", "node2", "node4")
    label = cluster.try_read_label("node3")
    check_promise(label == "after", f"{label=}")


@register_case()
def hosts_of_earlier_release_cannot_dial():
    """The upgraded node learns of the other release from its own connections."""
    cluster = Deployment(program="QVOL_0_2_0")
    cluster.create_volume()
    cluster.write_block("node1", "before")
    cluster.stop_nodes("node3")
    port = format_ports([cluster.nodes["node3"].peer_address])
    set_firewall_rules(f"tcp dport {port} drop")
    cluster.upgrade_nodes("node3")
    check_no_removal_advice(cluster, "node3", "disk")


@register_case()
def majority_needs_host_of_earlier_release():
    """A majority of the hosts answers, but one of them has a new disk."""
    cluster = Deployment(program="QVOL_0_2_0")
    cluster.create_volume()
    cluster.write_block("node1", "before")
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes("node3")
    shutil.rmtree(cluster.nodes["node2"].data_directory)
    cluster.nodes["node2"].arguments.append("--format-if-empty")
    cluster.upgrade_nodes("node1", "node2")
    check_no_removal_advice(cluster, "node1", "disk")
    cluster.upgrade_nodes("node3")
    label = cluster.try_read_label("node1")
    check_promise(label == "before", f"{label=}")
