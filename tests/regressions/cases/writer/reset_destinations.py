"""Migrations whose TCP destination has lost its connection."""

import time

from cases.writer.fence_timing import check_write_succeeds
from cases.writer.migration_faults import (
    INCOMING,
    check_fence,
    displace_unreachable_guest,
    log_clients,
    migrate_guest,
    run_migration,
    start_cluster,
    start_guest,
)
from cases.writer.unrecorded_targets import flush_disk
from harness.network import set_firewall_rules
from harness.processes import create_directory, run_command
from harness.qemu import is_successful
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
)


def reset_connections(node_number):
    run_command("ss", "-K", "-t", f"dst 127.88.0.{node_number}:10809")
    time.sleep(2)


def start_writer(cluster, node, pattern, client_id="vm"):
    guest = start_guest(cluster, node, "tcp", client_id=client_id)
    guest.complete_io(f"aio_write -P {pattern} 1M 4k")
    flush_disk(guest)
    return guest


def start_source(cluster):
    """Returns the writer on node4 once the controller has moved there, so that no takeover follows."""
    source = start_writer(cluster, "node4", 1)
    require_condition(
        lambda: cluster.show_volume()["controller"] == "node4",
        30,
        "the controller's move to node4",
    )
    return source


def cancel_migration(cluster, source, node):
    """The destination exits by itself after `migrate_cancel`."""
    destination = start_guest(cluster, node, "tcp", *INCOMING)
    uri = f"unix:{create_directory()}/migration"
    destination.execute_command("migrate-incoming", uri=uri)
    source.execute_command("migrate-set-parameters", **{"max-bandwidth": 1000})
    source.execute_command("migrate", uri=uri)
    time.sleep(0.1)
    source.execute_command("migrate_cancel")
    log_message("the destination's exit code is", destination.process.wait(20))
    source.execute_command("migrate-set-parameters", **{"max-bandwidth": 1 << 27})


@register_case("reset", "takeover", "control")
def role_follows_migration_to_reset_destination(variant):
    """With `takeover`, the controller's node restarts after the reset."""
    cluster = start_cluster()
    source = start_source(cluster)
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    if variant != "control":
        reset_connections(2)
    if variant == "takeover":
        cluster.restart_nodes("node4")
        source.complete_io("aio_write -P 1 1M 4k")
    run_migration(source, guest)
    source.quit_process()
    time.sleep(1)
    guest.complete_io("aio_read 1M 4k")
    time.sleep(1)
    log_clients(cluster)
    rival = start_guest(cluster, "node3", "tcp", client_id="rival")
    rival_output = rival.run_io("aio_write -P 2 1M 4k")
    rival.quit_process()
    guest_output = guest.run_io("aio_write -P 3 1M 4k")
    check_promise(
        is_successful(rival_output) != is_successful(guest_output),
        f"expected exactly one successful write: {rival_output=}, {guest_output=}",
    )


@register_case("reset", "control")
def handover_to_other_id_beside_reset_destination(variant):
    """No node is partitioned. The successor has another ID, and exits."""
    cluster = start_cluster()
    source = start_source(cluster)
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    if variant == "reset":
        reset_connections(2)
    cluster.run_cli("volume handover disk")
    start_writer(cluster, "node1", 2, "other").quit_process()
    run_migration(source, guest)
    source.quit_process()
    time.sleep(1)
    check_fence(cluster, guest, None)


@register_case("reset", "control")
def connected_source_is_displaced_beside_reset_destination(variant):
    """No node is partitioned. The successor keeps running."""
    cluster = start_cluster()
    source = start_source(cluster)
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    if variant == "reset":
        reset_connections(2)
    successor = start_writer(cluster, "node1", 2)
    run_migration(source, guest)
    source.quit_process()
    time.sleep(1)
    check_fence(cluster, guest, successor)


@register_case("cancelled", "control")
def migration_is_retried_after_partition(variant):
    """The successor's first migration is cancelled. The fenced guest exits after the partition."""
    cluster = start_cluster()
    old_guest, guest = displace_unreachable_guest(cluster, "tcp", "vm")
    if variant == "cancelled":
        cancel_migration(cluster, guest, "node2")
    set_firewall_rules()
    time.sleep(10)
    log_clients(cluster)
    old_guest.quit_process()
    time.sleep(5)
    guest.complete_io("aio_write 1M 4k")
    check_write_succeeds(cluster, migrate_guest(cluster, guest, "node2", "tcp"))


@register_case("reset_kill", "reset_restart", "reset_control", "connected_kill")
def source_ends_without_disconnect(variant):
    """The reset follows the fence. After the partition, the source is killed or its node restarts."""
    cluster = start_cluster()
    source, successor = displace_unreachable_guest(cluster, "tcp", "vm")
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    if variant.startswith("reset"):
        reset_connections(2)
    set_firewall_rules()
    if variant.endswith("restart"):
        cluster.restart_nodes("node4")
    time.sleep(10)
    run_migration(source, guest)
    source.kill_process() if variant.endswith("kill") else source.quit_process()
    time.sleep(6)
    destination = start_guest(cluster, "node3", "tcp", *INCOMING)
    guest.run_io("aio_read 1M 4k")
    run_migration(successor, destination)
    successor.quit_process()
    check_fence(cluster, guest, destination)


@register_case("cancelled", "control")
def migration_is_retried_after_guest_crash(variant):
    """No node or network fails. The second destination writes before its source exits."""
    cluster = start_cluster()
    source = start_source(cluster)
    if variant == "cancelled":
        cancel_migration(cluster, source, "node2")
    time.sleep(1)
    source.kill_process()
    guest = start_writer(cluster, "node1", 2)
    time.sleep(5)
    destination = start_guest(cluster, "node2", "tcp", *INCOMING)
    run_migration(guest, destination)
    check_write_succeeds(cluster, destination)


@register_case("shutdown", "restart", "migration")
def cancelled_migration_leaves_no_record(variant):
    """No node or network fails."""
    cluster = start_cluster()
    guest = start_writer(cluster, "node1", 1)
    cancel_migration(cluster, guest, "node2")
    time.sleep(1)
    if variant == "migration":
        source, guest = guest, start_guest(cluster, "node3", "tcp", *INCOMING)
        run_migration(source, guest)
        check_write_succeeds(cluster, guest)
        source.quit_process()
    guest.quit_process()
    if variant == "restart":
        start_writer(cluster, "node1", 2).quit_process()

    def list_recorded_clients():
        volume = cluster.show_volume()
        return volume["writing_clients"] + volume["fenced_clients"]

    require_condition(
        lambda: set(list_recorded_clients()) <= {"vm@127.88.0.2"},
        30,
        "the guests' departures",
    )
    clients = list_recorded_clients()
    check_promise(not clients, f"expected no writer and no fence: {clients=}")


@register_case()
def reset_destination_exits_before_guest_restarts():
    """No node sees the exit of a destination that has no connection."""
    cluster = start_cluster()
    source = start_source(cluster)
    aborted = start_guest(cluster, "node2", "tcp", *INCOMING)
    reset_connections(2)
    aborted.kill_process()
    source.quit_process()
    guest = start_writer(cluster, "node1", 2)
    check_write_succeeds(cluster, migrate_guest(cluster, guest, "node2", "tcp"))
