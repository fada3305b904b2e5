"""The writer role of a disk that a running QEMU has closed."""

import time

from harness.dev_cluster import DevCluster
from harness.guests import (
    check_io,
    check_refusal,
    get_export,
    start_cluster,
    start_guest,
)
from harness.qemu import Qemu
from harness.verdicts import check_promise, log_message, register_case


@register_case("plain", "client_id", "control")
def write_after_hot_unplug(variant):
    """QEMU removes an idle data disk while its node is down. The control removes it before.

    The disk then looks idle, so it keeps the role until a handover.
    """
    cluster = DevCluster(3, {"writer_wait": "8s"})
    cluster.create_volume()
    cluster.create_volume("root")
    guest = Qemu(cluster.get_qemu_arguments("--node node2", "root"))
    guest.execute_command(
        "blockdev-add",
        driver="nbd",
        server={"type": "unix", "path": str(cluster.nodes["node1"].nbd_socket)},
        export="disk" if variant == "plain" else "disk@guest",
        **{"node-name": "data"},
    )
    for command in ("write 0 4k", "flush"):
        line = {"command-line": f'qemu-io data "{command}"'}
        assert not guest.execute_command("human-monitor-command", **line)
    if variant != "control":
        cluster.stop_nodes("node1")
    guest.execute_command("blockdev-del", **{"node-name": "data"})
    if variant == "control":
        cluster.stop_nodes("node1")
    cluster.start_nodes("node1")
    time.sleep(5)
    if variant != "control":
        outcome = cluster.try_write_block("node2", "disk@other")
        check_promise(outcome == "EPERM", f"a write before the handover gave {outcome}")
        cluster.run_cli("volume handover disk")
    outcome = cluster.try_write_block("node2", "disk@other")
    log_message(cluster.run_cli("volume show disk").stdout)
    check_promise(outcome == "done", f"a write after blockdev-del gave {outcome}")


@register_case()
def write_after_unplug_of_duplicate():
    """QEMU opens its disk a second time and closes that, as when libvirt undoes a failed hot plug."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "unix")
    check_io(guest, "aio_write -P 1 0 4k")
    export = get_export(guest.disk_arguments)
    guest.execute_command(
        "blockdev-add",
        driver="nbd",
        server={"type": "unix", "path": str(cluster.nodes["node1"].nbd_socket)},
        export=export,
        **{"node-name": "duplicate"},
    )
    guest.execute_command("blockdev-del", **{"node-name": "duplicate"})
    time.sleep(1)
    check_io(guest, "aio_read -P 1 0 4k")
    check_refusal(cluster, "node2", "unix", export)
    check_io(guest, "aio_write -P 2 0 4k")
    guest.quit_process()
    check_io(start_guest(cluster, "node2", "unix"), "aio_read -P 2 0 4k")
