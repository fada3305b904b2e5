"""The rules of a declared migration, without a fault of the cluster."""

import os
import time

from harness.blocks import MIB
from harness.guests import (
    INCOMING,
    TRANSPORTS,
    check_io,
    check_refusal,
    check_write_fails,
    declare_migration,
    get_arguments,
    get_export,
    migrate_guest,
    reset_connections,
    run_migration,
    start_cluster,
    start_destination,
    start_guest,
    start_transfer,
    wait_until_running,
)
from harness.qemu import Qemu, QemuIo
from harness.verdicts import check_promise, register_case, require_condition

SUCCESSOR_TIMEOUT_SECONDS = 30


def start_writer(transport, node="node1"):
    cluster = start_cluster()
    guest = start_guest(cluster, node, transport)
    check_io(guest, "aio_write -P 1 0 4k")
    return cluster, guest


@register_case(*TRANSPORTS)
def postcopy_within_one_host(transport):
    """The migration takes over 20 s, as one for an upgrade of QEMU can."""
    cluster = start_cluster()
    (cluster.directory / "memory").write_bytes(os.urandom(8 * MIB))
    loader = [
        "-device",
        f"loader,file={cluster.directory}/memory,addr=0x200000,force-raw=on",
    ]
    source = Qemu(get_arguments(cluster, "node1", transport), loader)
    check_io(source, "aio_write 1M 4k")
    arguments = declare_migration(cluster, source, "node1", transport)
    destination = Qemu(arguments, [*loader, *INCOMING])
    for guest in (source, destination):
        guest.execute_command(
            "migrate-set-capabilities",
            capabilities=[{"capability": "postcopy-ram", "state": True}],
        )
    source.execute_command(
        "migrate-set-parameters",
        **{"max-bandwidth": 200_000, "max-postcopy-bandwidth": 200_000},
    )
    start_transfer(source, destination)
    source.execute_command("migrate-start-postcopy")
    wait_until_running(destination)
    check_io(destination, "aio_write 1M 4k")


@register_case(*TRANSPORTS)
def guest_migrates_twice_without_write(transport):
    """The guest has never written. Its first source exits after the second declaration."""
    cluster = start_cluster()
    first = start_guest(cluster, "node1", transport)
    export = get_export(first.disk_arguments)
    second = start_destination(cluster, first, "node2", transport)
    run_migration(first, second)
    third = start_destination(cluster, second, "node3", transport)
    first.kill_process()
    check_refusal(cluster, "node4", transport, export)
    run_migration(second, third)
    second.quit_process()
    time.sleep(2)
    check_refusal(cluster, "node4", transport, export)
    check_io(third, "aio_write 0 4k")


@register_case(*TRANSPORTS)
def first_write_during_migration(transport):
    """The guest has restarted after a kill, and writes once its destination has connected."""
    cluster, guest = start_writer(transport)
    guest.kill_process()
    source = start_guest(cluster, "node1", transport)
    destination = start_destination(cluster, source, "node2", transport)
    check_io(source, "aio_write -P 2 0 4k")
    run_migration(source, destination)
    source.quit_process()
    check_io(destination, "aio_read -P 2 0 4k", "aio_write 0 4k")


@register_case(*TRANSPORTS)
def source_stays_fenced(transport):
    """The source outlives its guest, so the role is free when it writes."""
    cluster = start_cluster()
    source = QemuIo(get_arguments(cluster, "node1", transport))
    check_io(source, "write -P 1 0 4k")
    guest = QemuIo(declare_migration(cluster, source, "node2", transport))
    check_io(guest, "write -P 2 0 4k")
    output = check_write_fails(source)
    check_promise("not permitted" in output, f"its open connection gave {output!r}")
    guest.quit_process()
    cluster.restart_nodes("node1")
    check_write_fails(source)
    export = get_export(source.disk_arguments)
    result = cluster.try_cli(f"volume migrate disk --from {export}")
    check_promise(
        result.returncode == 5 and "same name" in result.text,
        f"its declaration gave {result.text!r}",
    )
    check_io(start_guest(cluster, "node3", transport), "aio_read -P 2 0 4k")


@register_case()
def fence_of_tcp_source_blocks_migration_until_unfence():
    """The source's NBD_CMD_DISC is lost, and the guest later starts under the source's name."""
    cluster, source = start_writer("tcp")
    guest = start_destination(cluster, source, "node2", "tcp")
    run_migration(source, guest)
    source.kill_process()
    check_io(guest, "aio_write 0 4k")
    guest.quit_process()
    export = get_export(source.disk_arguments)
    check_refusal(cluster, "node1", "tcp", export, "fenced")
    guest = start_guest(cluster, "node3", "tcp")
    result = cluster.try_cli(f"volume migrate disk --from {export}")
    [fence] = cluster.show_volume()["fenced_clients"]
    problems = cluster.query_json("status")["problems"]
    actions = [it["action"] for it in problems if it["kind"] == "migration_blocked"]
    check_promise(
        fence in result.text and len(actions) == 1 and fence in actions[0],
        f"the declaration gave {result.text!r}, and status advises {actions}",
    )
    cluster.run_cli(f"volume unfence disk {fence}")
    check_io(migrate_guest(cluster, guest, "node1", "tcp"), "aio_write 0 4k")


@register_case(*TRANSPORTS)
def earlier_destination_is_fenced(transport):
    """A second declaration replaces the first, whether or not its destination has connected."""
    cluster, source = start_writer(transport)
    unused_export = get_export(declare_migration(cluster, source, "node2", transport))
    earlier = QemuIo(declare_migration(cluster, source, "node2", transport))
    guest = start_destination(cluster, source, "node3", transport)
    check_refusal(cluster, "node4", transport, unused_export)
    check_refusal(cluster, "node4", transport, get_export(guest.disk_arguments))
    check_write_fails(earlier)
    run_migration(source, guest)
    check_io(guest, "aio_read -P 1 0 4k", "aio_write 0 4k")


@register_case()
def unused_declaration_lapses():
    """A destination that has connected outlasts that time."""
    cluster, source = start_writer("unix")
    cluster.create_volume("other")
    other = QemuIo(cluster.get_qemu_arguments("--node node1", "other"))
    command = f"migrate other --from {get_export(other.disk_arguments)}"
    unused_export = get_export(get_arguments(cluster, "node2", "unix", command))
    guest = start_destination(cluster, source, "node2", "unix")
    time.sleep(SUCCESSOR_TIMEOUT_SECONDS + 3)
    check_refusal(cluster, "node2", "unix", unused_export)
    check_io(other, "write 0 4k")
    run_migration(source, guest)
    check_io(guest, "aio_write 0 4k")


@register_case(*TRANSPORTS)
def source_stops_before_destination_connects(transport):
    cluster, source = start_writer(transport)
    declare_migration(cluster, source, "node2", transport)
    source.quit_process()
    check_io(start_guest(cluster, "node3", transport), "aio_write 0 4k")


@register_case("killed", "reset")
def tcp_source_stops_beside_dead_destination(ending):
    """Nothing proves the destination's exit, so it gets the role, which only a handover frees."""
    cluster, source = start_writer("tcp")
    destination = start_destination(cluster, source, "node2", "tcp")
    if ending == "reset":
        reset_connections("node2")
    destination.kill_process()
    source.quit_process()
    require_condition(
        lambda: cluster.show_volume()["writer"] == "node2", 10, "the promotion"
    )
    check_refusal(cluster, "node1", "tcp", get_export(source.disk_arguments))
    guest = Qemu(get_arguments(cluster, "node1", "tcp", "handover disk"), ())
    check_io(migrate_guest(cluster, guest, "node2", "tcp"), "aio_write 0 4k")
