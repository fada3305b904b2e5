"""Neither the libvirt hook nor the advice of `host remove` fences a running guest."""

import time
from concurrent.futures import ThreadPoolExecutor

from cases.writer.migration_faults import run_hook
from harness.guests import (
    check_io,
    get_export,
    migrate_guest,
    run_migration,
    start_cluster,
    start_destination,
    start_guest,
)
from harness.verdicts import check_promise, register_case, require_condition


def start_migration():
    """Returns the cluster, the source, and the destination on node4, which has no replica."""
    cluster = start_cluster()
    source = start_guest(cluster, "node1", "tcp")
    source.complete_io("aio_write -P 1 0 4k")
    return cluster, source, start_destination(cluster, source, "node4", "tcp")


def finish_migration(source, guest):
    """The killed `source` stays the writer until `guest` writes."""
    run_migration(source, guest)
    source.kill_process()
    guest.complete_io("aio_read -P 1 0 4k")


def wait_for_disconnection(cluster, role):
    def is_disconnected():
        clients = cluster.show_volume().get("clients", [])
        return [it["is_connected"] for it in clients if it["role"] == role] == [False]

    require_condition(is_disconnected, 30, f"the disconnection of the {role}")


def call_hook(cluster, guest, call):
    export = get_export(guest.disk_arguments)
    return run_hook(cluster, cluster.config_path, export, call, "tcp")


@register_case()
def controller_stops_during_release():
    """A refused start has the guest's name. The next controller answers before it has the guest's session."""
    cluster, source, guest = start_migration()
    finish_migration(source, guest)
    cluster.wait_until_healthy()
    controller = cluster.show_volume()["controller"]
    with ThreadPoolExecutor() as executor:
        hook = executor.submit(call_hook, cluster, guest, "release end")
        # The hook polls for 10 s. The guest must survive a stop at any time.
        time.sleep(2)
        cluster.stop_nodes(controller)
        hook.result()
    cluster.start_nodes(controller)
    cluster.wait_until_healthy()
    check_io(guest, "aio_write -P 2 0 4k")


@register_case("killed", "connected")
def declared_name_is_reused(variant):
    """A retry's `--xml` has the name of a destination whose host has died, and which can still seem connected."""
    cluster, source, destination = start_migration()
    if variant == "killed":
        destination.kill_process()
        wait_for_disconnection(cluster, "successor")
    result = call_hook(cluster, destination, "migrate begin")
    check_io(source, "aio_write -P 2 0 4k")
    check_promise(
        result.returncode != 0 and "--cancel" in result.text,
        f"the hook gave {result.text!r}",
    )
    cluster.run_cli("volume migrate disk --cancel")
    guest = migrate_guest(cluster, source, "node2", "tcp")
    check_io(guest, "aio_read -P 2 0 4k", "aio_write -P 3 0 4k")


@register_case()
def successor_migrates_before_first_write():
    check_second_migration(restarts_node=False)


@register_case()
def idle_successor_migrates_after_its_node_restarts():
    """An idle QEMU reconnects only at its next request."""
    check_second_migration(restarts_node=True)


def check_second_migration(restarts_node):
    cluster, source, guest = start_migration()
    finish_migration(source, guest)
    wait_for_disconnection(cluster, "writer")
    if restarts_node:
        cluster.restart_nodes("node4")
        wait_for_disconnection(cluster, "successor")
    export = get_export(guest.disk_arguments)
    result = run_hook(cluster, cluster.config_path, export)
    check_promise(result.returncode == 0, f"the hook gave {result.text!r}")
    check_io(guest, "aio_write -P 2 0 4k")


@register_case("source", "destination")
def host_of_killed_qemu_is_removed(variant):
    """The killed QEMU has used node4. A handover would revoke the other one too."""
    cluster = start_cluster()
    nodes = ("node4", "node2") if variant == "source" else ("node2", "node4")
    guest = source = start_guest(cluster, nodes[0], "tcp")
    source.complete_io("aio_write -P 1 0 4k")
    destination = start_destination(cluster, source, nodes[1], "tcp")
    if variant == "source":
        finish_migration(source, guest := destination)
    else:
        destination.kill_process()
    cluster.stop_nodes("node4")

    def try_removal():
        return cluster.try_cli("host remove node4", via="node1").text

    require_condition(lambda: "if it is gone" in try_removal(), 30, "the advice")
    advice = try_removal()
    expected = "destination write" if variant == "source" else "--cancel"
    check_promise(expected in advice and "volume handover" not in advice, advice)
    if variant == "destination":
        cluster.retry_cli("volume migrate disk --cancel", via="node1")
    check_io(guest, "aio_write -P 2 0 4k")
    cluster.retry_cli("host remove node4", via="node1")
    check_io(guest, "aio_write -P 3 0 4k")
