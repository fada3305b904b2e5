"""Clients that the config could lose track of."""

import os
import signal
import socket
import time

from harness.dev_cluster import DevCluster
from harness.guests import start_cluster
from harness.nbd_client import NbdClient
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
def kernel_client_keeps_role(variant):
    """A rival writes while the client's node is paused. In the control, the connecting process runs."""
    cluster = start_cluster()
    client_class = KernelNbdClient if variant == "exited" else NbdClient
    client = client_class(cluster.nodes["node4"].nbd_socket, "disk")
    client.write_block(0, "old")
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    outcomes = [cluster.try_write_block("node1", "disk@other")]
    cluster.signal_nodes(signal.SIGCONT, "node4")
    time.sleep(3)
    outcomes += [cluster.try_read_label("node1"), client.try_write_block(0)]
    check_promise(
        outcomes == ["EPERM", "old", "done"],
        f"the rival's write, a read and the client's write gave {outcomes}",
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
    cluster.recover_volume()
    cluster.write_block("node1", "new", f"{cluster.volume_name}@successor")
    try:
        outcome = NbdClient(path, "disk@guest", 20).try_write_block(0, "old")
    except TimeoutError:
        outcome = "timeout"
    label = cluster.try_read_label("node1")
    check_promise(
        outcome != "done" and label == "new",
        f"the old writer's write gave {outcome!r}, {label=}",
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
