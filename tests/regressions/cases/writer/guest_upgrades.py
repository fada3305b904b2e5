"""Guests that run with the options of 0.2.0 keep running through the upgrade, under the new rules."""

import signal
import time

from harness.guests import (
    TRANSPORTS,
    change_boot_id,
    check_io,
    check_refusal,
    check_write_fails,
    get_arguments,
    get_export,
    migrate_guest,
    start_cluster,
    start_guest,
)
from harness.qemu import Qemu, QemuIo
from harness.verdicts import check_promise, register_case, require_condition


def upgrade_cluster(cluster):
    cluster.upgrade_nodes(*cluster.nodes)
    cluster.wait_until_healthy()


@register_case(*TRANSPORTS)
def running_guest(transport):
    """The guest is idle, and so has not reconnected, when the rivals try."""
    cluster = start_cluster(program="QVOL_0_2_0")
    guest = start_guest(cluster, "node1", transport)
    check_io(guest, "aio_write -P 1 0 4k")
    upgrade_cluster(cluster)
    export = get_export(guest.disk_arguments)
    printed_export = cluster.read_json("volume uri disk")["guest_export"]
    check_promise(printed_export == export, f"{printed_export=}, {export=}")
    check_refusal(cluster, "node2", transport, export)
    outcome = cluster.try_write_block("node2")
    check_promise(outcome == "EPERM", f"a tool's write gave {outcome}")
    check_io(guest, "aio_read -P 1 0 4k", "aio_write -P 2 0 4k")
    guest = migrate_guest(cluster, guest, "node2", transport)
    check_io(guest, "aio_read -P 2 0 4k", "aio_write 0 4k")


@register_case("unix.write", "unix.migrate", "tcp.write", "tcp.migrate")
def guest_that_never_wrote(variant):
    """Its first write or migration makes its ID the volume's."""
    transport, action = variant.split(".")
    cluster = start_cluster(program="QVOL_0_2_0")
    guest = start_guest(cluster, "node1", transport)
    export = get_export(guest.disk_arguments)
    check_io(guest, "aio_read 0 4k")
    time.sleep(2)
    upgrade_cluster(cluster)
    if action == "migrate":
        guest = migrate_guest(cluster, guest, "node2", transport)
    check_io(guest, "aio_write 0 4k")
    printed_export = cluster.read_json("volume uri disk")["guest_export"]
    check_promise(printed_export == export, f"{printed_export=}, {export=}")
    check_refusal(cluster, "node3", transport, export)


@register_case("same_id.write", "same_id.migrate", "new_id.write", "new_id.migrate")
def guest_that_has_not_written_since_reboot(variant):
    """In 0.2.0, the guest from before the reboot is still the writer. The store is down."""
    identity, action = variant.split(".")
    cluster = start_cluster(program="QVOL_0_2_0")
    change_boot_id(cluster, "node4")
    cluster.restart_nodes("node4")
    dead_guest = start_guest(cluster, "node4", "unix")
    check_io(dead_guest, "aio_write -P 1 0 4k")
    cluster.kill_nodes("node4")
    dead_guest.kill_process()
    change_boot_id(cluster, "node4")
    cluster.start_nodes("node4")
    if identity == "same_id":
        guest = Qemu(dead_guest.disk_arguments, ())
    else:
        guest = start_guest(cluster, "node4", "unix")
    export = get_export(guest.disk_arguments)
    check_io(guest, "aio_read -P 1 0 4k")
    time.sleep(2)
    (dead_client,) = cluster.show_volume()["writing_clients"]
    require_condition(
        lambda: dead_client not in cluster.show_volume()["connected_clients"],
        30,
        "0.2.0 to drop the dead guest's connection",
    )
    assert cluster.show_volume()["writing_clients"] == [dead_client]
    upgrade_cluster(cluster)
    cluster.run_cli("dev store stall")
    if identity == "same_id":
        check_refusal(cluster, "node2", "unix", export)
    check_io(guest, "aio_read -P 1 0 4k")
    if action == "migrate":
        boot_id = dead_client.split("@")[1].split("/")[0]
        require_condition(
            lambda: boot_id not in str(cluster.show_volume()["writing_clients"]),
            10,
            "the proof of the reboot",
        )
        guest = migrate_guest(cluster, guest, "node2", "unix")
    check_io(guest, "aio_write -P 2 0 4k")
    check_refusal(cluster, "node3", "unix", export)


@register_case("handover", "no_handover")
def guest_that_has_not_written_since_failover(variant):
    """Its record equals that of a second start, so it needs the role before the upgrade."""
    cluster = start_cluster(program="QVOL_0_2_0")
    change_boot_id(cluster, "node4")
    cluster.restart_nodes("node4")
    command = "uri disk --client-id vm"
    dead_guest = Qemu(get_arguments(cluster, "node4", "unix", command), ())
    check_io(dead_guest, "aio_write -P 1 0 4k")
    cluster.kill_nodes("node4")
    dead_guest.kill_process()
    guest = QemuIo(get_arguments(cluster, "node1", "unix", command))
    check_io(guest, "read -P 1 0 4k")
    time.sleep(2)
    if variant == "handover":
        require_condition(
            lambda: len(cluster.show_volume()["connected_clients"]) == 1,
            30,
            "0.2.0 to drop the dead guest's connection",
        )
        (client,) = cluster.show_volume()["connected_clients"]
        cluster.retry_cli(f"volume handover disk --client {client}")
    cluster.upgrade_nodes("node1", "node2", "node3")
    cluster.wait_until_healthy()
    if variant == "handover":
        check_io(guest, "read -P 1 0 4k", "write -P 2 0 4k")
    else:
        check_write_fails(guest)


@register_case(*TRANSPORTS)
def stopped_guest(transport):
    cluster = start_cluster(program="QVOL_0_2_0")
    guest = start_guest(cluster, "node1", transport)
    check_io(guest, "aio_write -P 1 0 4k")
    guest.quit_process()
    time.sleep(2)
    upgrade_cluster(cluster)
    check_io(Qemu(guest.disk_arguments), "aio_read -P 1 0 4k", "aio_write 0 4k")


@register_case(*TRANSPORTS)
def shared_read_only_guests(transport):
    """Two of them have the same options. One more starts after the upgrade."""
    cluster = start_cluster(program="QVOL_0_2_0")
    with cluster.connect_client() as client:
        client.write(0, b"\1" * 4096)
    commands = {
        "node1": "uri disk --client-id shared",
        "node2": "uri disk --client-id shared",
        "node3": "uri disk",
    }
    guests = [
        QemuIo(get_arguments(cluster, node, transport, command))
        for node, command in commands.items()
    ]
    time.sleep(2)
    upgrade_cluster(cluster)
    guests.append(QemuIo(get_arguments(cluster, "node4", transport)))
    for guest in guests:
        check_io(guest, "read -P 1 0 4k")
    result = cluster.try_cli("volume delete disk")
    check_promise(result.returncode == 5, f"an unforced delete says {result.text!r}")


@register_case(*TRANSPORTS)
def fenced_guest_with_writers_id(transport):
    """The zombie has its successor's name, so neither may migrate until the zombie has ended."""
    cluster = start_cluster(program="QVOL_0_2_0")
    change_boot_id(cluster, "node4")
    cluster.restart_nodes("node4")
    command = "uri disk --client-id vm"
    zombie = QemuIo(get_arguments(cluster, "node4", transport, command))
    check_io(zombie, "write -P 1 0 4k")
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    guest = Qemu(get_arguments(cluster, "node1", transport, command), ())
    check_io(guest, "aio_write -P 2 0 4k")
    cluster.kill_nodes("node4")
    upgrade_cluster(cluster)

    check_write_fails(zombie)
    check_io(guest, "aio_read -P 2 0 4k", "aio_write -P 3 0 4k")
    export = get_export(guest.disk_arguments)
    result = cluster.try_cli(f"volume migrate disk --from {export}")
    problem_kinds = cluster.list_problem_kinds()
    check_promise(
        "same name" in result.text and "migration_blocked" in problem_kinds,
        f"a declaration gave {result.text!r}, and status lists {problem_kinds}",
    )
    zombie.kill_process()
    if transport == "tcp":
        cluster.run_cli("volume unfence disk vm")
    cluster.retry_cli(f"volume migrate disk --from {export}", timeout=15)
    guest = migrate_guest(cluster, guest, "node2", transport)
    check_io(guest, "aio_read -P 3 0 4k", "aio_write 0 4k")
