"""An idle guest keeps the writer role through its node's restart, whatever its export name."""

from harness.dev_cluster import DevCluster
from harness.qemu import QemuIo, is_successful
from harness.verdicts import check_promise, register_case

EXPORTS = {"client_id": "disk@guest", "plain": "disk"}


@register_case(*EXPORTS)
def write_beside_idle_guest_after_restart(variant):
    """These are the options that 0.1.0 printed. The guest is the second process that uses them."""
    cluster = DevCluster(3, {"writer_wait": "8s"})
    cluster.create_volume()
    options = f"driver=nbd,export={EXPORTS[variant]},reconnect-delay=60"
    options += f",server.type=unix,server.path={cluster.nodes['node1'].nbd_socket}"
    predecessor = QemuIo(["-blockdev", options])
    assert is_successful(predecessor.run_io("write 0 4k"))
    predecessor.kill_process()
    guest = QemuIo(["-blockdev", options])
    assert is_successful(guest.run_io("write 0 4k"))
    cluster.restart_nodes("node1")
    outcome = cluster.try_write_block("node2", "disk@other")
    output = guest.run_io("write 0 4k")
    check_promise(
        outcome == "EPERM" and is_successful(output),
        f"another client's write gave {outcome}, and the guest's {output!r}",
    )
    cluster.restart_nodes("node1")
    guest.kill_process()
    if variant == "client_id":
        # The process may have been a proxy, so its exit proves nothing.
        cluster.run_cli("volume handover disk")
    outcome = cluster.try_write_block("node2", "disk@other")
    check_promise(outcome == "done", f"a write after the guest's exit gave {outcome}")
