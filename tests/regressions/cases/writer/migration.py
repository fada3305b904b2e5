"""A live migration keeps the guest's writer role, and its fence."""

import os
import signal
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import create_directory
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case, require_condition


def start_guest(cluster, node, *extra_arguments):
    return Qemu(
        cluster.get_qemu_arguments(f"--node {node} --client-id vm"), extra_arguments
    )


def start_migration(source, destination):
    uri = f"unix:{create_directory()}/migration"
    destination.execute_command("migrate-incoming", uri=uri)
    source.execute_command("migrate", uri=uri)


def wait_until_running(guest):
    require_condition(
        lambda: guest.execute_command("query-status")["running"], 30, "the switchover"
    )


def migrate_guest(cluster, source, node):
    destination = start_guest(cluster, node, "-incoming", "defer")
    start_migration(source, destination)
    wait_until_running(destination)
    source.quit_process()
    return destination


@register_case("later_rival", "waiting_rival")
def writer_role_outlives_migration(variant):
    cluster = DevCluster()
    cluster.create_volume()
    guest, rival = (
        start_guest(cluster, "node1"),
        Qemu(cluster.get_qemu_arguments("--node node3")),
    )
    guest.complete_io("aio_write 1M 4k")
    if variant == "waiting_rival":
        rival.start_io("aio_write 1M 4k")
        time.sleep(1)
    guest = migrate_guest(cluster, guest, "node2")
    if variant == "later_rival":
        rival.start_io("aio_write 1M 4k")
    outputs = rival.wait_for_io(45), guest.run_io("aio_write 1M 4k")
    check_promise(
        "not permitted" in outputs[0] and is_successful(outputs[1]),
        f"the rival's write and the guest's next gave {outputs}",
    )


@register_case("handover", "displacement")
def fence_outlives_migration(cause):
    cluster = DevCluster(4)
    cluster.create_volume()
    guest = start_guest(cluster, "node4")
    guest.complete_io("aio_write 1M 4k")
    if cause == "handover":
        cluster.run_cli("volume handover disk")
        cluster.write_block("node1")
    else:
        successor = start_guest(cluster, "node1")
        cluster.signal_nodes(signal.SIGSTOP, "node4")
        successor.complete_io("aio_write 1M 4k")
        cluster.signal_nodes(signal.SIGCONT, "node4")
    time.sleep(1)
    assert cluster.show_volume()["fenced_clients"]
    output = migrate_guest(cluster, guest, "node2").run_io("aio_write 1M 4k")
    check_promise(
        "not permitted" in output, f"the fenced guest's write gave {output!r}"
    )


@register_case()
def postcopy_within_one_host():
    """The migration takes over 20 s, as one for an upgrade of QEMU can."""
    cluster = DevCluster()
    cluster.create_volume()
    (cluster.directory / "memory").write_bytes(os.urandom(8 * MIB))
    loader = [
        "-device",
        f"loader,file={cluster.directory}/memory,addr=0x200000,force-raw=on",
    ]
    source = start_guest(cluster, "node1", *loader)
    source.complete_io("aio_write 1M 4k")
    destination = start_guest(cluster, "node1", *loader, "-incoming", "defer")
    for guest in (source, destination):
        guest.execute_command(
            "migrate-set-capabilities",
            capabilities=[{"capability": "postcopy-ram", "state": True}],
        )
    source.execute_command(
        "migrate-set-parameters",
        **{"max-bandwidth": 200_000, "max-postcopy-bandwidth": 200_000},
    )
    start_migration(source, destination)
    source.execute_command("migrate-start-postcopy")
    wait_until_running(destination)
    output = destination.run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the destination's write gave {output!r}")


@register_case()
def fence_during_migration():
    """The source is fenced after the destination's handshake."""
    cluster = DevCluster()
    cluster.create_volume()
    source = start_guest(cluster, "node1")
    source.complete_io("aio_write 1M 4k")
    destination = start_guest(cluster, "node2", "-incoming", "defer")
    cluster.run_cli("volume handover disk")
    cluster.write_block("node3")
    start_migration(source, destination)
    wait_until_running(destination)
    source.quit_process()
    output = destination.run_io("aio_write 1M 4k")
    check_promise(
        "not permitted" in output, f"the fenced guest's write gave {output!r}"
    )
