"""A host's disks keep their slots, modes and data through an upgrade, its rollback and another upgrade."""

import signal

from harness.deployment import Deployment
from harness.processes import get_program
from harness.verdicts import check_promise, register_case, wait_until


def restart_host(cluster, program):
    cluster.stop_nodes("node1")
    cluster.program = get_program(program)
    cluster.start_nodes("node1")


def add_disk(cluster, name):
    path = cluster.nodes["node1"].data_directory.with_name(name)
    path.mkdir()
    cluster.retry_cli(f"disk add node1 {path}")


def check_host(cluster, expected_slots, expected_label):
    def list_disks():
        disks = cluster.query_json("disk list")
        return [(it["slot"], it["state"]) for it in disks if it["host"] == "node1"]

    expected_disks = [(slot, "up") for slot in expected_slots]
    wait_until(lambda: list_disks() == expected_disks, 30)
    cluster.wait_until_healthy()
    disks = list_disks()
    check_promise(disks == expected_disks, f"{disks=}, {expected_disks=}")
    # The read then needs the replica on node1.
    cluster.signal_nodes(signal.SIGSTOP, "node2")
    label = cluster.try_read_label("node1")
    check_promise(label == expected_label, f"{label=}, {expected_label=}")
    cluster.signal_nodes(signal.SIGCONT, "node2")


@register_case()
def disk_is_replaced_before_rollback():
    """The removed disk stays mounted, and in the config."""
    cluster = Deployment(program="QVOL_011C162")
    cluster.create_volume()
    cluster.write_block("node1", "created")
    add_disk(cluster, "second")

    restart_host(cluster, "QVOL")
    check_host(cluster, [0, 1], "created")
    cluster.retry_cli("disk drain node1 0")
    cluster.retry_cli("disk remove node1 0")
    add_disk(cluster, "third")
    cluster.write_block("node1", "upgraded")

    restart_host(cluster, "QVOL_011C162")
    check_host(cluster, [1, 2], "upgraded")
    # 011c162 saves the table without the disks' ids.
    add_disk(cluster, "fourth")
    cluster.write_block("node1", "reverted")

    restart_host(cluster, "QVOL")
    check_host(cluster, [1, 2, 3], "reverted")
    restart_host(cluster, "QVOL")
    check_host(cluster, [1, 2, 3], "reverted")
