"""Fences that depend on when a fault starts or ends."""

import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from cases.writer.migration_faults import (
    INCOMING,
    check_fence,
    displace_unreachable_guest,
    log_clients,
    migrate_guest,
    restart_with_own_boot_id,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.blocks import MIB
from harness.nbd_client import READ, NbdClient
from harness.network import isolate_node, restart_with_own_group, set_firewall_rules
from harness.qemu import is_successful
from harness.verdicts import check_promise, log_message, register_case


def check_write_succeeds(cluster, guest):
    log_clients(cluster)
    output = guest.run_io("aio_write -P 3 1M 4k")
    check_promise(is_successful(output), f"the current guest's write gave {output!r}")


@register_case()
def fenced_guest_migrates_during_short_partition():
    """The controller has heard of the source about 4 s before it learns of its exit."""
    cluster = start_cluster()
    group_id = restart_with_own_group(cluster, "node4")
    restart_with_own_boot_id(cluster, "node4")
    source = start_guest(cluster, "node4", "unix")
    source.complete_io("aio_write -P 1 1M 4k")
    source.execute_command("stop")
    source.execute_command("cont")
    cluster.run_cli("volume handover disk")
    successor = start_guest(cluster, "node1", "unix")
    successor.complete_io("aio_write -P 2 1M 4k")
    time.sleep(3)
    start_time = time.monotonic()
    isolate_node(cluster, "node4", group_id)
    time.sleep(4)
    guest = migrate_guest(cluster, source, "node2", "unix")
    set_firewall_rules()
    log_message(f"the partition lasted {time.monotonic() - start_time:.1f} s")
    time.sleep(5)
    check_fence(cluster, guest, successor)


@register_case("reboot", "unfence")
def host_recovers_after_fenced_unix_guest_has_migrated(variant):
    cluster = start_cluster()
    source, successor = displace_unreachable_guest(cluster, "unix", "vm")
    (client,) = cluster.show_volume(via="node1")["fenced_clients"]
    guest = migrate_guest(cluster, source, "node2", "unix")
    if variant == "unfence":
        cluster.run_cli(f"volume unfence disk {client}", via="node1")
    else:
        cluster.kill_nodes("node4")
        if variant == "reboot":
            (cluster.directory / "node4.boot_id").write_text(f"{uuid.uuid4()}\n")
        set_firewall_rules()
        cluster.start_nodes("node4")
        time.sleep(6)
    check_fence(cluster, guest, successor)


@register_case()
def resumed_source_migrates_within_writer_timeout():
    """The second destination connects after the crash of the first one's host."""
    cluster = start_cluster()
    restart_with_own_boot_id(cluster, "node4")
    source = start_guest(cluster, "node1", "unix")
    source.complete_io("aio_write -P 1 1M 4k")
    first = start_guest(cluster, "node4", "unix", *INCOMING)
    run_migration(source, first)
    first.complete_io("aio_write -P 2 1M 4k")
    cluster.kill_nodes("node4")
    first.kill_process()
    source.execute_command("cont")
    check_fence(cluster, migrate_guest(cluster, source, "node2", "unix"), None)


@register_case("migration", "tcp_start")
def node_of_dead_fenced_guest_returns(variant):
    """The fenced guest exits before the new QEMU starts."""
    transport = "tcp" if variant.startswith("tcp") else "unix"
    cluster = start_cluster()
    old_guest, successor = displace_unreachable_guest(cluster, transport, "vm")
    old_guest.quit_process()
    time.sleep(7)
    if transport == "tcp":
        successor.quit_process()
        guest = start_guest(cluster, "node1", "tcp")
    else:
        guest = start_guest(cluster, "node2", "unix", *INCOMING)
    set_firewall_rules()
    time.sleep(7)
    if transport == "unix":
        run_migration(successor, guest)
        successor.quit_process()
    check_write_succeeds(cluster, guest)


@register_case()
def writers_node_pauses_during_second_migration():
    """The first migration's source has not exited."""
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "unix")
    source.complete_io("aio_write -P 1 1M 4k")
    first = start_guest(cluster, "node4", "unix", *INCOMING)
    run_migration(source, first)
    first.complete_io("aio_write -P 2 1M 4k")
    second = start_guest(cluster, "node2", "unix", *INCOMING)
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    time.sleep(5)
    cluster.signal_nodes(signal.SIGCONT, "node4")
    first.complete_io("aio_write -P 2 1M 4k")
    source.quit_process()
    run_migration(first, second)
    first.quit_process()
    check_write_succeeds(cluster, second)


@register_case()
def guest_exits_while_destination_starts():
    """`--preconfig` holds QEMU between its handshake and its first read, as memory preallocation does."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "unix")
    guest.complete_io("aio_write 1M 4k")
    unused = start_guest(cluster, "node2", "unix", *INCOMING, "--preconfig")
    guest.quit_process()
    time.sleep(0.5)
    unused.execute_command("x-exit-preconfig")
    time.sleep(1)
    check_write_succeeds(cluster, start_guest(cluster, "node1", "unix"))


@register_case()
def successor_migrates_as_crashed_node_restarts():
    """The destination starts before node4."""
    cluster = start_cluster()
    restart_with_own_boot_id(cluster, "node4")
    old_guest = start_guest(cluster, "node4", "unix")
    old_guest.complete_io("aio_write 1M 4k")
    cluster.kill_nodes("node4")
    old_guest.kill_process()
    successor = start_guest(cluster, "node1", "unix")
    successor.complete_io("aio_write 1M 4k")
    time.sleep(7)
    guest = start_guest(cluster, "node2", "unix", *INCOMING)
    cluster.start_nodes("node4")
    time.sleep(6)
    run_migration(successor, guest)
    successor.quit_process()
    check_write_succeeds(cluster, guest)


@register_case(timeout=120)
def paused_tcp_writers_with_packet_loss():
    """Each of 16 writers has unread replies, and loses 10% of its packets."""
    cluster = start_cluster()
    writers = {}
    for name in (f"disk{index}" for index in range(16)):
        cluster.create_volume(name)
        writers[name] = NbdClient(("127.88.0.4", 10809), f"{name}@vm")
        writers[name].write(0, b"1" * 4 * MIB)
        writers[name].send_request(READ, 0, 4 * MIB)
    time.sleep(2)
    set_firewall_rules(
        "ip saddr 127.88.0.4 ip daddr 127.88.0.4 numgen random mod 10 0 drop"
    )
    with ThreadPoolExecutor(len(writers)) as executor:
        writes = [
            executor.submit(cluster.try_write_block, "node2", f"{name}@rival")
            for name in writers
        ]
    set_firewall_rules()
    outcomes = [
        (write.result(), writer.try_write_block(0))
        for writer, write in zip(writers.values(), writes)
    ]
    displaced = [it for it in outcomes if it != ("EPERM", "done")]
    check_promise(not displaced, f"the rival's write and the writer's gave {displaced}")
