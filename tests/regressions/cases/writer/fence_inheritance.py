"""Fences that a migration's destination must inherit, or must not."""

import time
import uuid

from cases.writer.migration_faults import (
    INCOMING,
    check_fence,
    displace_unreachable_guest,
    get_arguments,
    log_clients,
    migrate_guest,
    read_first_byte,
    restart_with_own_boot_id,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.network import set_firewall_rules
from harness.processes import create_directory, run_command, start_process
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case, require_condition


@register_case(
    "unix",
    "tcp",
    "unix_otherid",
    "unix_killed",
    "tcp_killed",
    "unix_control",
    "tcp_control",
)
def partition_ends_after_fenced_guest_has_migrated(variant):
    """In the control, the partition ends before the source exits."""
    transport, _, option = variant.partition("_")
    cluster = start_cluster()
    successor_id = "other" if option == "otherid" else "vm"
    source, successor = displace_unreachable_guest(cluster, transport, successor_id)
    if option == "otherid":
        successor = successor.quit_process()
    destination = start_guest(cluster, "node2", transport, *INCOMING)
    run_migration(source, destination)
    if option != "control":
        source.kill_process() if option == "killed" else source.quit_process()
    set_firewall_rules()
    time.sleep(10)
    if option == "control":
        source.quit_process()
    check_fence(cluster, destination, successor)


@register_case("host_crash", "early_destination", "control")
def resumed_source_migrates_after_destination_died(variant):
    """In the control, only the first destination's process dies, before the second starts."""
    cluster = start_cluster()
    restart_with_own_boot_id(cluster, "node4")
    source = start_guest(cluster, "node1", "unix")
    source.complete_io("aio_write -P 1 1M 4k")
    first = start_guest(cluster, "node4", "unix", *INCOMING)
    run_migration(source, first)
    first.complete_io("aio_write -P 2 1M 4k")
    if variant == "host_crash":
        cluster.kill_nodes("node4")
    if variant == "early_destination":
        second = start_guest(cluster, "node2", "unix", *INCOMING)
    first.kill_process()
    time.sleep(5)
    source.execute_command("cont")
    if variant != "early_destination":
        second = start_guest(cluster, "node2", "unix", *INCOMING)
    run_migration(source, second)
    source.quit_process()
    check_fence(cluster, second, None)


@register_case("migrated", "later_read", "idle", "control")
def second_start_beside_migrated_unix_guest(variant):
    """In the control, the guest writes once after its migration. The read of `migrated` races with the source's exit."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "unix")
    guest.complete_io("aio_write -P 1 1M 4k")
    guest = migrate_guest(cluster, guest, "node2", "unix")
    if variant == "later_read":
        time.sleep(1)
    if variant != "idle":
        guest.complete_io(
            "aio_write 2M 4k" if variant == "control" else "aio_read 1M 4k"
        )
    time.sleep(5)
    rival_output = start_guest(cluster, "node3", "unix").run_io("aio_write -P 2 1M 4k")
    guest_output = guest.run_io("aio_write 2M 4k")
    first_byte = read_first_byte(cluster)
    check_promise(
        "not permitted" in rival_output and is_successful(guest_output),
        f"{rival_output=}, {guest_output=}, {first_byte=} (expected 1)",
    )


@register_case("tool", "control")
def tool_disconnects_beside_inherited_tcp_fence(variant):
    """`qemu-img info` uses the fenced destination's options, except in the control."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "tcp")
    guest.complete_io("aio_write -P 1 1M 4k")
    cluster.run_cli("volume handover disk")
    successor = start_guest(cluster, "node3", "tcp", client_id="other")
    successor.complete_io("aio_write -P 2 1M 4k")
    successor.quit_process()
    guest = migrate_guest(cluster, guest, "node2", "tcp")
    assert "not permitted" in guest.run_io("aio_write -P 3 1M 4k")
    if variant == "tool":
        options = get_arguments(cluster, "node2", "tcp")[1]
        run_command("qemu-img", "info", "--image-opts", options, check=False)
    time.sleep(3)
    check_fence(cluster, guest, None)


def start_frontend_with_own_boot_id(cluster):
    """Returns the socket's path and the process, which counts as another machine."""
    boot_id_path, path = cluster.directory / "boot_id", cluster.directory / "vm.sock"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    script = f'mount --bind {boot_id_path} /proc/sys/kernel/random/boot_id && exec "$@"'
    command = cluster.build_command(f"attach --socket {path} --volume disk")
    process = start_process(
        "unshare", "-m", "sh", "-c", script, "sh", *command, log_name="attach"
    )
    require_condition(path.exists, 20, path, 0.02)
    return path, process


@register_case(
    *(
        f"{operation}_{ending}"
        for operation in ("restore", "migration")
        for ending in ("killed", "crashed", "restarted", "control")
    )
)
def incoming_guest_after_frontend_has_stopped(variant):
    """The guest's first run ends, and so does its `qvol attach`. Every node stays up.

    `killed` sends SIGKILL to the guest and SIGTERM to the frontend, which is a race. `crashed`
    sends SIGKILL to both, and `restarted` then starts the frontend again.
    """
    operation, ending = variant.split("_")
    cluster = start_cluster()
    path, frontend = start_frontend_with_own_boot_id(cluster)
    guest = Qemu(cluster.get_qemu_arguments(f"--socket {path} --client-id vm"), ())
    guest.complete_io("aio_write 1M 4k")
    guest.execute_command("stop")
    guest.execute_command("cont")
    if ending in ("crashed", "restarted"):
        frontend.kill()
    guest.quit_process() if ending == "control" else guest.kill_process()
    frontend.terminate()
    frontend.wait(30)
    if ending == "restarted":
        path.unlink()
        start_frontend_with_own_boot_id(cluster)
    source = start_guest(cluster, "node1", "unix")
    source.complete_io("aio_write 1M 4k")
    time.sleep(2)
    log_clients(cluster)
    if operation == "restore":
        state_path = create_directory() / "state"
        source.execute_command("migrate", uri=f"exec:cat > {state_path}")
        require_condition(
            lambda: source.execute_command("query-migrate")["status"] == "completed",
            30,
            "the saved state",
        )
        source.quit_process()
        time.sleep(1)
        guest = start_guest(cluster, "node1", "unix", *INCOMING)
        guest.execute_command("migrate-incoming", uri=f"exec:cat {state_path}")
        require_condition(
            lambda: guest.execute_command("query-status")["running"], 30, "the restore"
        )
    else:
        guest = start_guest(cluster, "node2", "unix", *INCOMING)
        run_migration(source, guest)
    output = guest.run_io("aio_write 1M 4k")
    log_clients(cluster)
    check_promise(is_successful(output), f"the incoming guest's write gave {output!r}")


@register_case("shutdown", "cancelled", "killed")
def tcp_guest_shuts_down_during_migration(variant):
    """No node fails. `cancelled` is the control. With `killed`, no migration has started."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "tcp")
    guest.complete_io("aio_write 1M 4k")
    aborted = start_guest(cluster, "node4", "tcp", *INCOMING)
    if variant != "killed":
        uri = f"unix:{create_directory()}/migration"
        aborted.execute_command("migrate-incoming", uri=uri)
        guest.execute_command("migrate-set-parameters", **{"max-bandwidth": 4096})
        guest.execute_command("migrate", uri=uri)
        time.sleep(0.3)
        assert guest.execute_command("query-migrate")["status"] == "active"
    if variant == "cancelled":
        guest.execute_command("migrate_cancel")
        aborted.process.wait(30)
        time.sleep(1)
    guest.quit_process()
    aborted.kill_process() if variant == "killed" else aborted.process.wait(30)
    time.sleep(1)
    guest = start_guest(cluster, "node1", "tcp")
    guest.complete_io("aio_write 1M 4k")
    log_clients(cluster)
    output = migrate_guest(cluster, guest, "node4", "tcp").run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the destination's write gave {output!r}")


@register_case("unix", "tcp")
def partition_ends_while_destinations_write_waits(transport):
    """`migration_faults.fenced_guest_leaves_unreachable_host.*_partition` is the control."""
    cluster = start_cluster()
    source, _ = displace_unreachable_guest(cluster, transport, "vm")
    guest = migrate_guest(cluster, source, "node2", transport)
    guest.start_io("aio_write -P 3 1M 4k")
    time.sleep(2)
    set_firewall_rules()
    output = guest.wait_for_io(30)
    first_byte = read_first_byte(cluster)
    check_promise(first_byte == 2, f"{output=}, {first_byte=} (expected 2)")


@register_case(
    "fence_power", "fence_restart", "fence_control", "role_power", "role_control"
)
def tcp_destinations_node_loses_power(variant):
    """The destination stays alive. In the control, only the node's process dies.

    In `fence_restart`, a clean restart of the node follows the power loss.
    """
    subject, fault = variant.split("_")
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "tcp")
    source.complete_io("aio_write -P 1 1M 4k")
    guest = start_guest(cluster, "node4", "tcp", *INCOMING)
    time.sleep(2)
    if fault != "control":
        set_firewall_rules("ip saddr 127.88.0.4 ip daddr 127.88.0.4 drop")
    cluster.kill_nodes("node4")
    # If no FIN arrives, the kernel drops the node's socket after 30 s.
    require_condition(
        lambda: (
            not run_command("ss", "-Htn", "state", "fin-wait-1", "sport = :10809").text
        ),
        90,
        "the end of FIN-WAIT-1",
    )
    set_firewall_rules()
    cluster.start_nodes("node4")
    time.sleep(4)
    if fault == "restart":
        cluster.restart_nodes("node4")
        time.sleep(4)
    if subject == "fence":
        cluster.run_cli("volume handover disk")
    else:
        run_migration(source, guest)
        source.quit_process()
    rival = start_guest(cluster, "node3", "tcp", client_id="other")
    rival_output = rival.run_io("aio_write -P 2 1M 4k")
    rival.quit_process()
    if subject == "fence":
        assert is_successful(rival_output), rival_output
        run_migration(source, guest)
        source.quit_process()
    if is_successful(rival_output):
        check_fence(cluster, guest, None)
