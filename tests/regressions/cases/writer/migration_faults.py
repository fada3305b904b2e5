"""A fault at any step of a declared migration neither stops the guest nor admits another writer."""

import contextlib
import itertools

from cases.clients.ordinary_clients import try_open
from cases.writer.faults import DESTINATION, SOURCE, Fault, list_variants
from harness.cluster import parse_address
from harness.guests import (
    INCOMING,
    check_io,
    check_refusal,
    check_write_fails,
    declare_migration,
    get_arguments,
    get_export,
    migrate_guest,
    run_migration,
    start_cluster,
    start_destination,
    start_guest,
)
from harness.nbd_client import HandshakeRefused, NbdClient
from harness.network import Proxy
from harness.processes import run_command
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case, require_condition

# `overtaken`: the destination has written before the source's exit, as it does in post-copy.
STEPS = ("declared", "connected", "switched", "exited", "overtaken")
FAULTS = ("none", "crash", "partition", "takeover", "reset", "proxy")


@register_case(*list_variants(STEPS, FAULTS))
def guest_survives(variant):
    fault_step, kind, transport = variant.split(".")
    fault = Fault(kind)
    cluster = fault.cluster
    arguments = get_arguments(cluster, SOURCE, transport)
    source = Qemu(fault.route_arguments(arguments), ())
    check_io(source, "aio_write -P 1 0 4k")

    def check_rivals():
        check_refusal(cluster, "node1", transport, get_export(arguments))
        outcome = cluster.try_write_block("node2")
        check_promise(outcome == "EPERM", f"a tool's write gave {outcome}")

    def finish_step(step):
        if step == fault_step:
            fault.inject()
            check_rivals()
            fault.end()
        check_rivals()

    declared_arguments = declare_migration(cluster, source, DESTINATION, transport)
    finish_step("declared")
    guest = Qemu(fault.route_arguments(declared_arguments), INCOMING)
    finish_step("connected")
    check_io(source, "aio_write -P 2 0 4k")
    run_migration(source, guest)
    finish_step("switched")
    if fault_step == "overtaken":
        check_io(guest, "aio_write -P 2 0 4k")
        finish_step("overtaken")
        # A fenced QEMU that has lost its connection cannot flush, so libvirt kills it.
        source.kill_process()
    else:
        source.quit_process()
    finish_step("exited")
    check_io(guest, "aio_read -P 2 0 4k", "aio_write -P 3 0 4k")

    guest = migrate_guest(cluster, guest, SOURCE, transport)
    check_io(guest, "aio_read -P 3 0 4k", "aio_write -P 4 0 4k")
    guest.quit_process()
    check_io(
        start_guest(cluster, "node1", transport), "aio_read -P 4 0 4k", "aio_write 0 4k"
    )


@register_case(*list_variants(("killed", "cancelled"), FAULTS))
def migration_is_retried(variant):
    """The first destination is killed during the fault, or is cancelled then and keeps running."""
    ending, kind, transport = variant.split(".")
    fault = Fault(kind)
    cluster = fault.cluster
    source = start_guest(cluster, SOURCE, transport)
    check_io(source, "aio_write -P 1 0 4k")
    arguments = declare_migration(cluster, source, DESTINATION, transport)
    # Without -incoming it can write, as a destination does whose switchover the source has missed.
    aborted = Qemu(fault.route_arguments(arguments))
    fault.inject([DESTINATION])
    if ending == "killed":
        aborted.kill_process()
    else:
        cluster.retry_cli("volume migrate disk --cancel", via="node1")
    check_io(source, "aio_write -P 2 0 4k")
    fault.end()
    if ending == "cancelled":
        check_write_fails(aborted)

    guest = migrate_guest(cluster, source, DESTINATION, transport)
    check_io(guest, "aio_read -P 2 0 4k", "aio_write -P 3 0 4k")
    check_refusal(cluster, "node1", transport, get_export(arguments))


@register_case()
def controller_crashes_as_source_exits():
    """Both QEMUs use `qvol attach`, so they stay connected through the takeover. This is a race."""
    cluster = start_cluster()
    paths = [cluster.start_frontend(name)[0] for name in ("first", "second")]

    def start_qemu(command, path, options):
        report = cluster.read_json(f"volume {command} --socket {path}")
        return Qemu(report["qemu_arguments"], options)

    guest = start_qemu("uri disk", paths[1], ())
    check_io(guest, "aio_write -P 1 0 4k")
    for pattern, path in enumerate(paths * 4, 1):
        source, export = guest, get_export(guest.disk_arguments)
        guest = start_qemu(f"migrate disk --from {export}", path, INCOMING)
        run_migration(source, guest)
        controller = cluster.show_volume()["controller"]
        cluster.kill_nodes(controller)
        source.quit_process()
        cluster.start_nodes(controller)
        cluster.wait_until_healthy()
        check_refusal(cluster, "node1", "unix", export)
        outcome = cluster.try_write_block("node2")
        check_promise(outcome == "EPERM", f"a tool's write gave {outcome}")
        check_io(
            guest, f"aio_read -P {pattern} 0 4k", f"aio_write -P {pattern + 1} 0 4k"
        )


def run_hook(cluster, config_path, export, call="migrate begin", transport="unix"):
    """By default, runs it as libvirt does on the destination of a migration, live or offline."""
    host = f"<host transport='{transport}'/>"
    source = f"<source protocol='nbd' name='{export}'>{host}</source>"
    xml = f"<domain><devices><disk>{source}</disk></devices></domain>"
    command = (cluster.program, "--config", config_path, "libvirt-hook")
    return run_command(*command, "vm", *call.split(), input=xml, check=False)


def migrate_and_kill_tcp_source():
    """Returns the cluster, the source's options, and the guest, which is still the successor."""
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "tcp")
    source.complete_io("aio_write -P 1 0 4k")
    guest = start_destination(cluster, source, "node2", "tcp")
    run_migration(source, guest)
    source.kill_process()
    guest.complete_io("aio_read -P 1 0 4k")
    return cluster, source.disk_arguments, guest


@register_case()
def second_start_at_killed_sources_address():
    """It looks like the source's reconnection during the transfer."""
    cluster, arguments, guest = migrate_and_kill_tcp_source()
    outcome = try_open(cluster.get_tcp_address("node1"), get_export(arguments))
    output = guest.run_io("aio_write -P 3 0 4k", 5)
    check_promise(
        not (outcome == "done" and is_successful(output)),
        f"the second start's write has {outcome=}, and the guest's {output=}",
    )


@register_case()
def refused_start_has_guests_name():
    """libvirt calls the hook `release` after a failed start too."""
    cluster, _, guest = migrate_and_kill_tcp_source()
    export = get_export(guest.disk_arguments)
    check_refusal(cluster, "node3", "tcp", export)
    result = run_hook(cluster, cluster.config_path, export, "release end", "tcp")
    assert result.returncode == 0, result.text
    check_io(guest, "aio_write -P 2 0 4k")


@register_case("unix", "tcp")
def hook_runs_beside_disconnected_destination(transport):
    """The incoming QEMU sends no request, so it does not reconnect to its restarted node."""
    cluster = start_cluster(5)
    source = start_guest(cluster, SOURCE, transport)
    check_io(source, "aio_write -P 1 0 4k")
    destination = start_destination(cluster, source, DESTINATION, transport)
    cluster.restart_nodes(DESTINATION)

    def is_disconnected():
        clients = cluster.show_volume().get("clients", [])
        return [it["is_connected"] for it in clients if it["role"] == "successor"] == [
            False
        ]

    require_condition(is_disconnected, 30, "the disconnection")
    result = run_hook(cluster, cluster.config_path, get_export(source.disk_arguments))
    check_promise("--cancel" in result.text, f"the hook gave {result.text!r}")
    run_migration(source, destination)
    source.quit_process()
    check_io(destination, "aio_read -P 1 0 4k", "aio_write -P 2 0 4k")


@register_case(timeout=300)
def destination_connects_during_hook():
    """A declared destination connects before each packet of a second migration's hook in turn."""
    cluster = start_cluster(3)
    export = cluster.read_json("volume handover disk")["guest_export"]
    source = NbdClient(cluster.nodes["node1"].nbd_socket, export)
    proxies, config = [], cluster.config_path.read_text()
    for node in cluster.nodes.values():
        proxies.append(Proxy(parse_address(node.admin_address)))
        config = config.replace(
            node.admin_address, "{}:{}".format(*proxies[-1].address)
        )
    config_path = cluster.config_path.with_name("proxied.toml")
    config_path.write_text(config)
    admitted_indexes = []

    def check_hook(packet_index):
        """Returns whether the hook has sent that many packets."""
        name = cluster.read_json(f"volume migrate disk --from {export}")["guest_export"]
        indexes, destinations = itertools.count(), []

        def connect_destination(_):
            if next(indexes) == packet_index:
                with contextlib.suppress(HandshakeRefused):
                    destinations.append(
                        NbdClient(cluster.nodes["node2"].nbd_socket, name)
                    )

        for proxy in proxies:
            proxy.on_client_data = connect_destination
        result = run_hook(cluster, config_path, export)
        fences = cluster.show_volume()["fenced_clients"]
        check_promise(
            not fences and (not destinations or "another migration" in result.text),
            f"at {packet_index=}, the hook gave {result.text!r}, and {fences=}",
        )
        for destination in destinations:
            admitted_indexes.append(packet_index)
            destination.disconnect()
            require_condition(
                lambda: not cluster.show_volume()["successor"], 20, "the end"
            )
        return next(indexes) > packet_index

    packet_count = next(it for it in itertools.count() if not check_hook(it))
    check_promise(
        admitted_indexes, f"of {packet_count=}, destinations had {admitted_indexes=}"
    )
    source.write_block(0)
