"""Clients whose fence or record is missing from the config, or is only conditional."""

import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from cases.writer.migration_faults import (
    displace_unreachable_guest,
    migrate_guest,
    read_first_byte,
    start_cluster,
)
from cases.writer.unrecorded_targets import (
    displace_migrating_guest,
    flush_disk,
    reset_node2_connections,
)
from harness.dev_cluster import DevCluster
from harness.nbd_client import NbdClient
from harness.network import set_firewall_rules
from harness.verdicts import check_promise, register_case


class KernelNbdClient(NbdClient):
    """Like the kernel's client, it keeps a socket whose connecting process has exited."""

    def __init__(self, path, export):
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(60)
        self.last_cookie, self.reply_lengths = 0, {}
        if not (pid := os.fork()):
            try:
                self.socket.connect(str(path))
                self.open_export(export.encode())
                os._exit(0)
            finally:
                os._exit(1)
        assert os.waitpid(pid, 0)[1] == 0, f"the handshake for {export=} failed"


@register_case("exited", "control")
def kernel_client_is_displaced(variant):
    """A rival writes while the client's node is paused. In the control, the connecting process runs."""
    cluster = start_cluster()
    client_class = KernelNbdClient if variant == "exited" else NbdClient
    client = client_class(cluster.nodes["node4"].nbd_socket, "disk")
    client.write_block(0, "old")
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    cluster.write_block("node1", "new", "disk@other")
    cluster.signal_nodes(signal.SIGCONT, "node4")
    time.sleep(3)
    outcome = client.try_write_block(0, "old")
    label = cluster.try_read_label("node1")
    fences = cluster.show_volume()["fenced_clients"]
    check_promise(
        outcome == "EPERM" and label == "new" and fences,
        f"{outcome=}, {label=}, {fences=}",
    )


@register_case()
def recover_after_writers_frontend_restarts():
    """`recovery.recover_after_writer_behind_frontend` is the control, without the restart."""
    cluster = DevCluster(5)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    cluster.wait_until_healthy()
    cluster.stop_nodes("node2")
    path, frontend = cluster.start_frontend("attach")
    client = NbdClient(path, "disk@guest")
    client.write_block(0, "old")
    cluster.kill_nodes("node3", "node4")
    frontend.terminate()
    frontend.wait()
    cluster.start_nodes("node2")
    cluster.start_frontend("attach")
    cluster.retry_cli("volume recover disk --yes")
    cluster.write_block("node1", "new", "disk@successor")
    outcome = NbdClient(path, "disk@guest", 60).try_write_block(0, "old")
    label = cluster.try_read_label("node1")
    check_promise(
        outcome == "EPERM", f"the old writer's write gave {outcome!r}, {label=}"
    )


@register_case("immediate", "control")
def delete_after_new_readers_node_pauses(variant):
    """The node is paused right after the first read of a client without an ID, or 5 s later in the control."""
    cluster = start_cluster()
    cluster.write_block("node1")
    time.sleep(3)
    reader = cluster.connect_client("node4")
    assert reader.read_label(0) == "data"
    if variant == "control":
        time.sleep(5)
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    time.sleep(5)
    result = cluster.try_cli("volume delete disk", via="node1")
    assert result.returncode != 2, f"usage error: {result.text}"
    check_promise(result.returncode != 0, f"the delete said {result.text!r}")


@register_case("before_fence", "after_fence")
def reset_destination_writes_beside_stopped_node(reset_time):
    """After the partition, the fenced guest reconnects and writes while its successor's node is stopped."""
    cluster = start_cluster()
    if reset_time == "before_fence":
        guest, successor = displace_migrating_guest(cluster, "reset")
    else:
        source, successor = displace_unreachable_guest(cluster, "tcp", "vm")
        guest = migrate_guest(cluster, source, "node2", "tcp")
        flush_disk(guest)
        reset_node2_connections()
        time.sleep(2)
        set_firewall_rules()
        time.sleep(10)
    cluster.stop_nodes("node1")
    write = ThreadPoolExecutor().submit(guest.run_io, "aio_write -P 3 1M 4k")
    time.sleep(5)
    cluster.start_nodes("node1")
    output, first_byte = write.result(), read_first_byte(cluster)
    check_promise(
        "not permitted" in output and first_byte == 2,
        f"the fenced guest's write gave {output!r}, {first_byte=} (expected 2)",
    )
    successor.complete_io("aio_write 2M 4k")
