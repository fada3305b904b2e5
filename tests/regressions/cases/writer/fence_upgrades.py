"""An upgrade from QVOL_WIRE_3, a build with wire version 3 such as a0c45fb, during a migration."""

import time

from cases.writer.fence_timing import check_write_succeeds
from cases.writer.migration_faults import (
    INCOMING,
    displace_unreachable_guest,
    restart_with_own_boot_id,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.network import set_firewall_rules
from harness.verdicts import register_case


@register_case()
def destination_is_connected_during_upgrade():
    """A host's crash and reboot have left a fence with the guest's ID. The source stays connected."""
    cluster = start_cluster(program="QVOL_WIRE_3")
    dead_guest, guest = displace_unreachable_guest(cluster, "unix", "vm")
    cluster.kill_nodes("node4")
    dead_guest.kill_process()
    set_firewall_rules()
    restart_with_own_boot_id(cluster, "node4")
    time.sleep(10)
    destination = start_guest(cluster, "node2", "unix", *INCOMING)
    cluster.upgrade_nodes(*cluster.nodes)
    guest.complete_io("aio_write 1M 4k")
    time.sleep(8)
    run_migration(guest, destination)
    check_write_succeeds(cluster, destination)
