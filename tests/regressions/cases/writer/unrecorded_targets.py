"""Migration targets that the config does not record, or records too early."""

import time

from cases.writer.fence_timing import check_write_succeeds
from cases.writer.migration_faults import (
    INCOMING,
    check_fence,
    displace_unreachable_guest,
    migrate_guest,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.blocks import MIB
from harness.nbd_client import READ, NbdClient
from harness.network import isolate_node, restart_with_own_group, set_firewall_rules
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition


def flush_disk(guest):
    guest.execute_command("stop")
    guest.execute_command("cont")


def reset_node2_connections():
    run_command("ss", "-K", "-t", "dst 127.88.0.2:10809")


@register_case()
def fenced_guest_migrates_beside_readers():
    """Beside 16 readers, the destination's node restarts before the partition ends."""
    cluster = start_cluster()
    source, successor = displace_unreachable_guest(cluster, "unix", "vm")
    readers = [
        cluster.connect_client("node1", f"disk@reader{index}") for index in range(16)
    ]
    for reader in readers:
        reader.read(0, 4096)
    guest = migrate_guest(cluster, source, "node2", "unix")
    time.sleep(2)
    cluster.restart_nodes("node2")
    time.sleep(2)
    set_firewall_rules()
    time.sleep(10)
    check_fence(cluster, guest, successor)


def displace_migrating_guest(cluster, fault):
    """Returns the destination, which has had no connection since `fault`, and the source's successor."""
    group_id = restart_with_own_group(cluster, "node4")
    source = start_guest(cluster, "node4", "tcp")
    source.complete_io("aio_write -P 1 1M 4k")
    flush_disk(source)
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    if fault == "early_reset":
        require_condition(
            lambda: cluster.show_volume()["controller"] == "node4",
            30,
            "the controller's move to node4",
        )
        reset_node2_connections()
        time.sleep(1)
    isolate_node(cluster, "node4", group_id)
    if fault == "reset":
        reset_node2_connections()
    if fault == "kill":
        guest.kill_process()
    successor = start_guest(cluster, "node1", "tcp")
    successor.complete_io("aio_write -P 2 1M 4k")
    if fault != "kill":
        run_migration(source, guest)
    source.quit_process()
    set_firewall_rules()
    time.sleep(10)
    return guest, successor


@register_case()
def destination_is_reset_before_fence():
    """The destination sends its next request after the partition has ended."""
    cluster = start_cluster()
    check_fence(cluster, *displace_migrating_guest(cluster, "reset"))


@register_case()
def destination_is_reset_before_takeover():
    """The partition cuts off the only controller that has seen the reset."""
    cluster = start_cluster()
    check_fence(cluster, *displace_migrating_guest(cluster, "early_reset"))


@register_case()
def successor_exits_beside_reset_destination():
    cluster = start_cluster()
    guest, successor = displace_migrating_guest(cluster, "reset")
    successor.quit_process()
    check_fence(cluster, guest, None)


@register_case()
def guest_restarts_at_address_of_killed_destination():
    """The controller sees the same as in successor_exits_beside_reset_destination."""
    cluster = start_cluster()
    _, successor = displace_migrating_guest(cluster, "kill")
    successor.quit_process()
    check_write_succeeds(cluster, start_guest(cluster, "node2", "tcp"))


@register_case()
def conditional_fence_outlives_partition():
    """After the partition, the fenced guest reads while its successor migrates."""
    cluster = start_cluster()
    source, successor = displace_unreachable_guest(cluster, "tcp", "vm")
    guest = migrate_guest(cluster, source, "node2", "tcp")
    flush_disk(guest)
    reset_node2_connections()
    time.sleep(2)
    set_firewall_rules()
    time.sleep(10)
    destination = start_guest(cluster, "node3", "tcp", *INCOMING)
    guest.run_io("aio_read 1M 4k")
    run_migration(successor, destination)
    successor.quit_process()
    successor = destination
    check_fence(cluster, guest, successor)


@register_case()
def successor_migrates_after_earlier_target():
    """The fenced guest exits after the successor's restart, 7 s before the destination starts."""
    cluster = start_cluster()
    old_guest, guest = displace_unreachable_guest(cluster, "tcp", "vm")
    guest.quit_process()
    guest = start_guest(cluster, "node1", "tcp")
    guest.complete_io("aio_write 1M 4k")
    old_guest.quit_process()
    time.sleep(7)
    destination = start_guest(cluster, "node2", "tcp", *INCOMING)
    set_firewall_rules()
    time.sleep(7)
    run_migration(guest, destination)
    guest.quit_process()
    check_write_succeeds(cluster, destination)


@register_case()
def outage_follows_unread_reply():
    """An outage of 27 s starts 0.3 s after a read whose reply stays unread."""
    start_cluster()
    writer = NbdClient(("127.88.0.4", 10809), "disk@vm")
    writer.write(0, b"1" * 2 * MIB)
    writer.send_request(READ, 0, 2 * MIB)
    time.sleep(0.3)
    set_firewall_rules("ip saddr 127.88.0.4 ip daddr 127.88.0.4 drop")
    time.sleep(27)
    set_firewall_rules()
    time.sleep(2)
    outcome = writer.try_write_block(0)
    check_promise(outcome == "done", f"the write after the outage gave {outcome!r}")


@register_case()
def killed_destination_leaves_fence():
    """The next destination at the killed one's address writes before its source exits."""
    cluster = start_cluster()
    old_guest, guest = displace_unreachable_guest(cluster, "tcp", "vm")
    aborted = start_guest(cluster, "node2", "tcp", *INCOMING)
    aborted.kill_process()
    old_guest.quit_process()
    set_firewall_rules()
    time.sleep(10)
    guest.complete_io("aio_write 1M 4k")
    destination = start_guest(cluster, "node2", "tcp", *INCOMING)
    run_migration(guest, destination)
    check_write_succeeds(cluster, destination)
