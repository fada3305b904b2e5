"""Migrations whose outcome depends on an exemption, an arrival time or a start-up read."""

import time

from cases.writer.fence_timing import check_write_succeeds
from cases.writer.migration_faults import (
    INCOMING,
    check_fence,
    displace_unreachable_guest,
    get_arguments,
    migrate_guest,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.network import set_firewall_rules
from harness.processes import run_command
from harness.qemu import Qemu
from harness.verdicts import log_message, register_case, require_condition


@register_case(
    "tcp_takeover_reset",
    "tcp_takeover_reset_exit",
    "tcp_takeover_reset_idle",
    "tcp_reset_idle_exit",
    "unix_takeover_restart",
)
def fenced_guests_destination_reconnects(variant):
    """The destination reconnects after its source's exit, and before the partition ends.

    With `idle` it reconnects after the partition. With `exit` the successor exits before its write.
    """
    transport, *faults = variant.split("_")
    cluster = start_cluster()
    source, successor = displace_unreachable_guest(cluster, transport, "vm")
    guest = migrate_guest(cluster, source, "node2", transport)
    time.sleep(2)
    if "takeover" in faults:
        cluster.restart_nodes(cluster.show_volume(via="node1")["controller"])
        successor.complete_io("aio_write -P 2 1M 4k")
    if "reset" in faults:
        run_command("ss", "-K", "-t", "dst 127.88.0.2:10809")
    if "crash" in faults:
        cluster.kill_nodes("node2")
    if "restart" in faults or "crash" in faults:
        cluster.restart_nodes("node2")
    time.sleep(2)
    if "idle" not in faults:
        log_message("the destination's read gave", guest.run_io("aio_read 1M 4k"))
    set_firewall_rules()
    time.sleep(10)
    if "exit" in faults:
        successor.quit_process()
    check_fence(cluster, guest, None if "exit" in faults else successor)


@register_case()
def tcp_successor_migrates_as_partition_ends():
    """The fenced guest has exited before the destination starts."""
    cluster = start_cluster()
    old_guest, successor = displace_unreachable_guest(cluster, "tcp", "vm")
    old_guest.quit_process()
    time.sleep(7)
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    set_firewall_rules()
    time.sleep(7)
    run_migration(successor, guest)
    successor.quit_process()
    check_write_succeeds(cluster, guest)


@register_case()
def successor_migrates_after_fenced_tcp_guests_exit():
    """The fenced guest has no connection since its node's restart, and exits 2 s before the destination starts."""
    cluster = start_cluster()
    source = start_guest(cluster, "node4", "tcp")
    source.complete_io("aio_write 1M 4k")
    guest = start_guest(cluster, "node1", "tcp", *INCOMING)
    run_migration(source, guest)
    guest.complete_io("aio_write 1M 4k")
    cluster.restart_nodes("node4")
    time.sleep(5)
    source.quit_process()
    time.sleep(2)
    check_write_succeeds(cluster, migrate_guest(cluster, guest, "node2", "tcp"))


@register_case("killed", "exited")
def second_source_ends_after_migration(variant):
    """The first source exits after the second destination has started, and before the second migration."""
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "unix")
    source.complete_io("aio_write 1M 4k")
    first = start_guest(cluster, "node2", "unix", *INCOMING)
    run_migration(source, first)
    first.complete_io("aio_write 1M 4k")
    second = start_guest(cluster, "node3", "unix", *INCOMING)
    source.quit_process()
    time.sleep(5)
    first.complete_io("aio_write 1M 4k")
    run_migration(first, second)
    first.quit_process() if variant == "exited" else first.kill_process()
    check_write_succeeds(cluster, second)


SECRET = "secret,id=key,data=test"


def start_luks_guest(cluster, node, *extra_arguments):
    _, blockdev, _, device = get_arguments(cluster, node, "unix")
    name = dict(it.split("=", 1) for it in blockdev.split(","))["node-name"]
    luks = f"driver=luks,node-name=encrypted,file={name},key-secret=key"
    arguments = ["-object", SECRET, "-blockdev", blockdev, "-blockdev", luks]
    arguments += ["-device", device.replace(f"drive={name}", "drive=encrypted")]
    return Qemu(arguments, extra_arguments)


@register_case("shutdown", "control")
def luks_guest_restarts_beside_unused_destination(variant):
    cluster = start_cluster()
    image = cluster.directory / "luks.img"
    options = ["--object", SECRET, "-o", "key-secret=key,iter-time=10"]
    run_command("qemu-img", "create", "-f", "luks", *options, image, "4M")
    run_command("nbdcopy", image, cluster.get_uri("node1"))
    guest = start_luks_guest(cluster, "node1")
    guest.complete_io("aio_write 1M 4k")
    if variant != "control":
        start_luks_guest(cluster, "node2", *INCOMING)
    guest.quit_process()
    time.sleep(2)
    check_write_succeeds(cluster, start_luks_guest(cluster, "node1"))


@register_case("unix", "tcp")
def fenced_guest_migrates_twice_during_partition(transport):
    """The partition is the only fault."""
    cluster = start_cluster()
    source, successor = displace_unreachable_guest(cluster, transport, "vm")
    guest = migrate_guest(cluster, source, "node2", transport)
    time.sleep(3)
    guest = migrate_guest(cluster, guest, "node3", transport)
    set_firewall_rules()
    time.sleep(10)
    check_fence(cluster, guest, successor)


@register_case("unix", "tcp", "unix_control")
def next_destination_starts_before_source_exits(variant):
    """Nothing fails. In the control, the first source exits before the second destination starts."""
    transport, _, option = variant.partition("_")
    cluster = start_cluster()
    source = start_guest(cluster, "node1", transport)
    source.complete_io("aio_write 1M 4k")
    first = start_guest(cluster, "node2", transport, *INCOMING)
    run_migration(source, first)
    if option == "control":
        source.quit_process()
    second = start_guest(cluster, "node3", transport, *INCOMING)
    source.quit_process()
    time.sleep(1)
    first.complete_io("aio_write 1M 4k")
    run_migration(first, second)
    first.quit_process()
    check_write_succeeds(cluster, second)


@register_case()
def second_tcp_guest_displaces_idle_destination():
    """The frontends see the same as in next_destination_starts_before_source_exits.tcp."""
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "tcp")
    source.complete_io("aio_write -P 1 1M 4k")
    second_guest = start_guest(cluster, "node2", "tcp")
    destination = migrate_guest(cluster, source, "node3", "tcp")
    time.sleep(1)
    second_guest.complete_io("aio_write -P 2 1M 4k")
    second_guest.quit_process()
    check_fence(cluster, destination, None)


@register_case()
def resumed_source_migrates_to_newer_destination():
    """The frontends see the same as in next_destination_starts_before_source_exits.unix."""
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "unix")
    source.complete_io("aio_write -P 1 1M 4k")
    first = start_guest(cluster, "node2", "unix", *INCOMING)
    run_migration(source, first)
    require_condition(
        lambda: source.execute_command("query-status")["status"] == "postmigrate",
        30,
        "the end of the migration",
    )
    source.execute_command("cont")
    second = migrate_guest(cluster, source, "node3", "unix")
    time.sleep(1)
    first.complete_io("aio_write -P 2 1M 4k")
    first.quit_process()
    check_fence(cluster, second, None)
