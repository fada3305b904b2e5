"""A guest's first write to a disk since its start falls into a migration."""

import time

from cases.writer.migration_faults import (
    INCOMING,
    check_fence,
    log_clients,
    migrate_guest,
    restart_with_own_boot_id,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.network import isolate_node, restart_with_own_group
from harness.qemu import is_successful
from harness.verdicts import check_promise, register_case


@register_case("host_down", "host_rebooted", "same_host", "control")
def first_write_during_migration(variant):
    """The guest has restarted after its host's crash. The control writes before the destination starts."""
    cluster = start_cluster()
    restart_with_own_boot_id(cluster, "node4")
    guest = start_guest(cluster, "node4", "unix")
    guest.complete_io("aio_write 1M 4k")
    cluster.kill_nodes("node4")
    guest.kill_process()
    if variant != "host_down":
        cluster.nodes["node4"].command_prefix = ()
        restart_with_own_boot_id(cluster, "node4")
    guest = start_guest(cluster, "node4" if variant == "same_host" else "node1", "unix")
    guest.complete_io("aio_read 1M 4k")
    time.sleep(10)
    if variant == "control":
        guest.complete_io("aio_write 1M 4k")
    destination = start_guest(cluster, "node2", "unix", *INCOMING)
    guest.complete_io("aio_write 1M 4k")
    run_migration(guest, destination)
    guest.quit_process()
    output = destination.run_io("aio_write 1M 4k")
    log_clients(cluster)
    check_promise(is_successful(output), f"the destination's write gave {output!r}")


@register_case("unix", "tcp")
def unreachable_guest_migrates_before_first_write(transport):
    """The controller gets the same reports as in `host_down`, but the destination holds the stale guest."""
    cluster = start_cluster()
    group_id = restart_with_own_group(cluster, "node4")
    restart_with_own_boot_id(cluster, "node4")
    guest = start_guest(cluster, "node4", transport)
    guest.complete_io("aio_write -P 1 1M 4k")
    # After this flush, the switchover needs no reply from node4.
    guest.execute_command("stop")
    guest.execute_command("cont")
    isolate_node(cluster, "node4", group_id)
    successor = start_guest(cluster, "node1", transport)
    successor.complete_io("aio_read 1M 4k")
    time.sleep(5)
    destination = migrate_guest(cluster, guest, "node2", transport)
    successor.complete_io("aio_write -P 2 1M 4k")
    successor.quit_process()
    check_fence(cluster, destination, None)
