"""A plain name opens an older volume while the newer one's hosts and the store are silent."""

import contextlib
import signal
import threading

from cases.naming.shared_names import NEW_HOSTS, OLD_HOSTS, create_namesakes
from harness.nbd_client import HandshakeRefused
from harness.verdicts import check_promise, register_case, wait_until


def connect_to_older_volume(cluster):
    """Pauses the newer volume's hosts for the handshake, and leaves the store stalled."""
    cluster.run_cli("dev store stall")
    cluster.signal_nodes(signal.SIGSTOP, *NEW_HOSTS)
    cluster.start_nodes(*OLD_HOSTS)
    old_client = cluster.connect_client("node2")
    assert old_client.read_label(0) == "old"
    cluster.signal_nodes(signal.SIGCONT, *NEW_HOSTS)
    return old_client


@register_case()
def newer_hosts_resume():
    """The older volume's connection fails, and the newer one's stays. The store remains stalled."""
    cluster, _, _ = create_namesakes()
    cluster.start_nodes(*NEW_HOSTS)
    new_client = cluster.connect_client("node4")
    old_client = connect_to_older_volume(cluster)
    has_failed = wait_until(lambda: old_client.try_write_block(1) == "EIO", 15)
    check_promise(has_failed, f"the older volume's connection has {has_failed=}")
    check_promise(new_client.read_label(0) == "new", "the newer volume's connection")


def check_handshake_beside_pause(pause_seconds):
    """The handshake may wait or be refused."""
    cluster, _, _ = create_namesakes()
    cluster.start_nodes(*NEW_HOSTS)
    cluster.run_cli("dev store stall")
    cluster.signal_nodes(signal.SIGSTOP, *NEW_HOSTS)
    cluster.start_nodes(*OLD_HOSTS)
    if pause_seconds:
        arguments = (signal.SIGCONT, *NEW_HOSTS)
        threading.Timer(pause_seconds, cluster.signal_nodes, arguments).start()
    with contextlib.suppress(HandshakeRefused):
        label = cluster.connect_client("node2").read_label(0)
        check_promise(label == "new", f"the plain name has {label=}")


@register_case()
def handshake_beside_paused_hosts():
    check_handshake_beside_pause(3)


@register_case()
def handshake_beside_long_paused_hosts():
    """They do not resume."""
    check_handshake_beside_pause(None)
