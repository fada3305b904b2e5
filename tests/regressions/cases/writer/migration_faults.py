"""Fences and the writer role, with one TCP source address and optionally one boot id for each node."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import WRITE
from harness.network import isolate_node, restart_with_own_group, set_firewall_rules
from harness.processes import create_directory, run_command
from harness.qemu import Qemu, is_successful
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
)

INCOMING = ("-incoming", "defer")


def start_cluster(node_count=4, program="QVOL"):
    """A TCP client of nodeN has the source address 127.88.0.N."""
    settings = {}
    for number in range(1, node_count + 1):
        run_command("ip", "address", "add", f"127.88.0.{number}/32", "dev", "lo")
        settings[f"node{number}.nbd_listen"] = f"127.88.0.{number}:10809"
    cluster = DevCluster(node_count, settings, program=program)
    cluster.create_volume()
    return cluster


def restart_with_own_boot_id(cluster, name):
    """The node and its Unix clients then count as another machine."""
    path = cluster.directory / f"{name}.boot_id"
    path.write_text(f"{uuid.uuid4()}\n")
    script = f'mount --bind {path} /proc/sys/kernel/random/boot_id && exec "$@"'
    node = cluster.nodes[name]
    node.command_prefix = (
        "unshare",
        "-m",
        "sh",
        "-c",
        script,
        "sh",
        *node.command_prefix,
    )
    cluster.restart_nodes(name)


def get_arguments(cluster, node, transport, client_id="vm"):
    options = f"--node {node} --client-id {client_id}" + " --tcp" * (transport == "tcp")
    return cluster.get_qemu_arguments(options)


def start_guest(cluster, node, transport, *arguments, client_id="vm"):
    return Qemu(get_arguments(cluster, node, transport, client_id), arguments)


def run_migration(source, destination):
    uri = f"unix:{create_directory()}/migration"
    destination.execute_command("migrate-incoming", uri=uri)
    source.execute_command("migrate", uri=uri)
    require_condition(
        lambda: destination.execute_command("query-status")["running"],
        30,
        "the switchover",
        0.02,
    )


def migrate_guest(cluster, source, node, transport):
    destination = start_guest(cluster, node, transport, *INCOMING)
    run_migration(source, destination)
    source.quit_process()
    return destination


def log_clients(cluster):
    volume = cluster.show_volume(via="node1")
    log_message({key: volume.get(key) for key in ("writing_clients", "fenced_clients")})


def read_first_byte(cluster):
    with cluster.connect_client("node1") as client:
        return client.read(MIB, 4096)[0]


def check_fence(cluster, guest, successor):
    log_clients(cluster)
    output = guest.run_io("aio_write -P 3 1M 4k")
    first_byte = read_first_byte(cluster)
    successor_output = successor.run_io("aio_write 2M 4k") if successor else None
    check_promise(
        "not permitted" in output and first_byte == 2,
        f"the fenced guest's write gave {output!r}, {first_byte=} (expected 2), "
        f"{successor_output=}",
    )


def displace_unreachable_guest(cluster, transport, successor_id):
    """Returns the fenced guest on the partitioned node4, and its successor on node1."""
    group_id = restart_with_own_group(cluster, "node4")
    restart_with_own_boot_id(cluster, "node4")
    guest = start_guest(cluster, "node4", transport)
    guest.complete_io("aio_write -P 1 1M 4k")
    # This flushes, as the printed write-cache=off does after each write of a real guest.
    guest.execute_command("stop")
    guest.execute_command("cont")
    isolate_node(cluster, "node4", group_id)
    successor = start_guest(cluster, "node1", transport, client_id=successor_id)
    successor.complete_io("aio_write -P 2 1M 4k")
    return guest, successor


@register_case(
    *(
        f"{transport}_{fault}"
        for transport in ("unix", "tcp")
        for fault in ("partition", "otherid", "control")
    )
)
def fenced_guest_leaves_unreachable_host(variant):
    """In the control, the partition ends before the migration. With `otherid`, the successor has another ID, and exits."""
    transport, fault = variant.split("_")
    cluster = start_cluster()
    successor_id = "other" if fault == "otherid" else "vm"
    guest, successor = displace_unreachable_guest(cluster, transport, successor_id)
    if fault == "otherid":
        successor = successor.quit_process()
    if fault == "control":
        set_firewall_rules()
        time.sleep(10)
    log_clients(cluster)
    check_fence(cluster, migrate_guest(cluster, guest, "node2", transport), successor)


@register_case("unix", "tcp")
def successor_exits_while_unreachable_guest_migrates(transport):
    """`fenced_guest_leaves_unreachable_host.*_partition` is the control, whose successor keeps running."""
    cluster = start_cluster()
    guest, successor = displace_unreachable_guest(cluster, transport, "vm")
    destination = start_guest(cluster, "node2", transport, *INCOMING)
    successor.quit_process()
    run_migration(guest, destination)
    guest.quit_process()
    check_fence(cluster, destination, None)


@register_case("early_target", "provisional_writer", "control")
def tcp_fence_outlives_second_migration(variant):
    """The guest does not write between the migrations. The control has no second one."""
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "tcp")
    source.complete_io("aio_write -P 1 1M 4k")
    if variant == "provisional_writer":
        guest = migrate_guest(cluster, source, "node2", "tcp")
        time.sleep(1)
        successor = start_guest(cluster, "node3", "tcp")
        successor.complete_io("aio_write -P 2 1M 4k")
    else:
        guest = start_guest(cluster, "node2", "tcp", *INCOMING)
        cluster.run_cli("volume handover disk")
        successor = start_guest(cluster, "node3", "tcp", client_id="other")
        successor.complete_io("aio_write -P 2 1M 4k")
        successor = successor.quit_process()
        run_migration(source, guest)
        source.quit_process()
    time.sleep(1)
    log_clients(cluster)
    if variant != "control":
        guest = migrate_guest(cluster, guest, "node4", "tcp")
    check_fence(cluster, guest, successor)


@register_case("shutdown", "crash", "control")
def guest_restarts_beside_unused_destination(variant):
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "unix")
    guest.complete_io("aio_write 1M 4k")
    if variant != "control":
        start_guest(cluster, "node2", "unix", *INCOMING)
    guest.kill_process() if variant == "crash" else guest.quit_process()
    time.sleep(2)
    output = start_guest(cluster, "node1", "unix").run_io("aio_write 1M 4k")
    log_clients(cluster)
    check_promise(is_successful(output), f"the restarted guest's write gave {output!r}")


@register_case("node_restart", "control")
def tcp_guest_migrates_to_host_of_aborted_migration(variant):
    """The first destination dies with its node. The control keeps that node running."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "tcp")
    guest.complete_io("aio_write 1M 4k")
    aborted = start_guest(cluster, "node4", "tcp", *INCOMING)
    time.sleep(3)
    if variant == "node_restart":
        cluster.kill_nodes("node4")
    aborted.kill_process()
    if variant == "node_restart":
        cluster.start_nodes("node4")
    time.sleep(5)
    for node in ("node2", "node4"):
        source, guest = guest, start_guest(cluster, node, "tcp", *INCOMING)
        run_migration(source, guest)
        output = guest.run_io("aio_write 1M 4k")
        source.quit_process()
        time.sleep(2)
        log_clients(cluster)
        check_promise(is_successful(output), f"the write on {node} gave {output!r}")


@register_case("unix", "tcp", "control")
def guest_is_handed_back_during_migration(variant):
    """In the control, the destination starts after both handovers."""
    transport = "tcp" if variant == "tcp" else "unix"
    cluster = start_cluster()
    source = start_guest(cluster, "node1", transport)
    source.complete_io("aio_write 1M 4k")
    if variant != "control":
        destination = start_guest(cluster, "node2", transport, *INCOMING)
    client = cluster.show_volume()["writing_clients"][0]
    cluster.run_cli("volume handover disk")
    cluster.run_cli(f"volume handover disk --client {client}")
    source.complete_io("aio_write 1M 4k")
    if variant == "control":
        destination = start_guest(cluster, "node2", transport, *INCOMING)
    run_migration(source, destination)
    source.quit_process()
    log_clients(cluster)
    output = destination.run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the destination's write gave {output!r}")


@register_case("restarted", "control")
def tcp_guest_loses_power_after_node_restart(variant):
    cluster = start_cluster()
    guest = start_guest(cluster, "node4", "tcp")
    guest.complete_io("aio_write 1M 4k")
    if variant == "restarted":
        cluster.restart_nodes("node4")
    time.sleep(3)
    set_firewall_rules("ip saddr 127.88.0.4 drop")
    guest.kill_process()
    time.sleep(5)
    output = start_guest(cluster, "node2", "tcp", client_id="next").run_io(
        "aio_write 1M 4k"
    )
    check_promise(is_successful(output), f"the next guest's write gave {output!r}")


@register_case("unix", "tcp", "control")
def role_outlives_migration_after_destination_node_restart(variant):
    """The destination's node restarts during the migration, except in the control."""
    transport = "tcp" if variant == "tcp" else "unix"
    cluster = start_cluster()
    source = start_guest(cluster, "node1", transport)
    source.complete_io("aio_write -P 1 1M 4k")
    guest = start_guest(cluster, "node4", transport, *INCOMING)
    time.sleep(2)
    if variant != "control":
        cluster.restart_nodes("node4")
    time.sleep(2)
    run_migration(source, guest)
    source.quit_process()
    time.sleep(2)
    log_clients(cluster)
    rival = start_guest(cluster, "node3", transport, client_id="rival")
    rival_output = rival.run_io("aio_write -P 2 1M 4k")
    rival.quit_process()
    guest_output = guest.run_io("aio_write -P 3 1M 4k")
    check_promise(
        "not permitted" in rival_output and is_successful(guest_output),
        f"{rival_output=}, {guest_output=}",
    )


@register_case("takeover", "control")
def role_outlives_migration_beside_takeover(variant):
    """Both QEMUs stay connected. The controller crashes as the source exits. This is a race."""
    cluster = start_cluster()
    source_path, destination_path = (
        cluster.start_frontend(name, "--volume", "disk")[0]
        for name in ("source", "destination")
    )
    for attempt in range(8):
        source, guest = (
            Qemu(cluster.get_qemu_arguments(f"--socket {path} --client-id vm"), options)
            for path, options in ((source_path, ()), (destination_path, INCOMING))
        )
        source.complete_io("aio_write 1M 4k")
        time.sleep(2)
        run_migration(source, guest)
        controller = cluster.show_volume()["controller"]
        if variant == "takeover":
            cluster.kill_nodes(controller)
        source.quit_process()
        time.sleep(4)
        if variant == "takeover":
            cluster.start_nodes(controller)
        cluster.wait_until_healthy()
        if not cluster.show_volume()["writing_clients"]:
            outcomes = (
                cluster.try_write_block("node1", "disk@rival"),
                guest.run_io("aio_write 0 4k"),
            )
            check_promise(
                outcomes[0] == "EPERM",
                f"{attempt=}: a rival's write and the guest's next gave {outcomes}",
            )
        guest.quit_process()
        source_path, destination_path = destination_path, source_path


@register_case()
def tcp_guest_restarts_while_dead_destinations_node_is_down():
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "tcp")
    guest.complete_io("aio_write 1M 4k")
    aborted = start_guest(cluster, "node4", "tcp", *INCOMING)
    time.sleep(2)
    cluster.kill_nodes("node4")
    aborted.kill_process()
    guest.quit_process()
    guest = start_guest(cluster, "node1", "tcp")
    guest.complete_io("aio_write 1M 4k")
    cluster.start_nodes("node4")
    output = migrate_guest(cluster, guest, "node4", "tcp").run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the destination's write gave {output!r}")


@register_case("lossy", "control", timeout=90)
def idle_tcp_guests_with_packet_loss(variant):
    """The loss is random, so each of 8 volumes has a guest and a rival. The control has no loss."""
    cluster = start_cluster()
    guests = {}
    for name in (f"disk{index}" for index in range(8)):
        cluster.create_volume(name)
        options = "--node node4 --client-id vm --tcp"
        guests[name] = Qemu(cluster.get_qemu_arguments(options, name))
        guests[name].complete_io("aio_write 1M 4k")
    time.sleep(2)
    if variant == "lossy":
        set_firewall_rules(
            "ip saddr 127.88.0.4 ip daddr 127.88.0.4 numgen random mod 10 0 drop"
        )
    with ThreadPoolExecutor(len(guests)) as executor:
        writes = [
            executor.submit(cluster.try_write_block, "node2", f"{name}@rival")
            for name in guests
        ]
    set_firewall_rules()
    outcomes = {
        name: (write.result(), guest.run_io("aio_write 1M 4k"))
        for (name, guest), write in zip(guests.items(), writes)
    }
    log_message(outcomes)
    displaced = {
        name: (rival_output, guest_output)
        for name, (rival_output, guest_output) in outcomes.items()
        if rival_output != "EPERM" or not is_successful(guest_output)
    }
    check_promise(
        not displaced,
        f"on {len(displaced)} volumes, the rival's write and the guest's gave {displaced}",
    )


@register_case("keepalive_answers", "replies")
def tcp_guest_with_periodic_packet_loss(variant):
    """Drops 3 of 4 answers to keepalives, or 5 of 6 transmissions of a reply."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node4", "tcp")
    guest.complete_io("aio_write 1M 4k")
    with cluster.connect_client("node2", "disk@rival") as rival:
        rival.send_request(WRITE, MIB, b"\2" * 4096)
        guest.complete_io("aio_write 1M 4k")
        if variant == "replies":
            set_firewall_rules(
                "tcp sport 10809 tcp flags psh numgen inc mod 6 < 5 drop"
            )
            guest.run_io("aio_write 1M 4k")
        else:
            set_firewall_rules("tcp dport 10809 numgen inc mod 4 < 3 drop")
            time.sleep(5)
        set_firewall_rules()
        output = guest.run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the guest's next write gave {output!r}")


@register_case("unix_migration", "tcp_migration", "tcp_restart")
def guest_continues_after_host_death(variant):
    """The cluster sees what it sees if a fenced guest leaves an unreachable host, and must accept this write."""
    transport, action = variant.split("_")
    cluster = start_cluster()
    successor_id = "other" if action == "restart" else "vm"
    dead_guest, successor = displace_unreachable_guest(cluster, transport, successor_id)
    cluster.kill_nodes("node4")
    dead_guest.kill_process()
    if action == "restart":
        successor.quit_process()
        guest = start_guest(cluster, "node2", transport)
    else:
        guest = migrate_guest(cluster, successor, "node2", transport)
    output = guest.run_io("aio_write -P 3 1M 4k")
    check_promise(is_successful(output), f"the guest's write gave {output!r}")
