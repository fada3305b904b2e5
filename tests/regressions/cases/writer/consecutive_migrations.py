"""A guest migrates twice without a write, and its first source has reconnected."""

import time

from cases.writer.migration_faults import (
    INCOMING,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.qemu import is_successful
from harness.verdicts import check_promise, register_case


def migrate_from_node4(cluster, has_restart):
    """Returns the destination on node2. With `has_restart`, the source reconnects after its handshake."""
    source = start_guest(cluster, "node4", "unix")
    source.complete_io("aio_write -P 1 1M 4k")
    guest = start_guest(cluster, "node2", "unix", *INCOMING)
    time.sleep(1)
    if has_restart:
        cluster.restart_nodes("node4")
    source.complete_io("aio_write -P 1 1M 4k")
    run_migration(source, guest)
    source.quit_process()
    return guest


@register_case("restart", "control")
def second_start_after_second_migration(variant):
    """The second migration has no fault. The guest reads on both sides of its switchover."""
    cluster = start_cluster()
    source = migrate_from_node4(cluster, variant == "restart")
    time.sleep(8)
    guest = start_guest(cluster, "node1", "unix", *INCOMING)
    source.complete_io("aio_read -P 1 1M 4k")
    run_migration(source, guest)
    guest.complete_io("aio_read -P 1 1M 4k")
    source.quit_process()
    time.sleep(2)
    second = start_guest(cluster, "node3", "unix")
    outputs = second.run_io("aio_write -P 2 1M 4k"), guest.run_io("aio_write 1M 4k")
    check_promise(
        "not permitted" in outputs[0] and is_successful(outputs[1]),
        f"the writes of the second start and of the guest gave {outputs}",
    )
