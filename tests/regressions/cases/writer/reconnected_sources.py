"""Migrations whose source has reconnected after a restart of its node."""

import time

from cases.writer.migration_faults import (
    INCOMING,
    log_clients,
    migrate_guest,
    run_migration,
    start_cluster,
    start_guest,
)
from harness.qemu import is_successful
from harness.verdicts import check_promise, register_case


@register_case("earlier_restart", "restart_during_migration", "early_read")
def second_start_beside_reading_guest(variant):
    """An idle source reconnects for the flush of the switchover. With `early_read`, the guest is idle after the source's exit."""
    cluster = start_cluster()
    source = start_guest(cluster, "node4", "unix")
    source.complete_io("aio_write -P 1 1M 4k")
    if variant != "restart_during_migration":
        cluster.restart_nodes("node4")
        time.sleep(5)
    guest = start_guest(cluster, "node2", "unix", *INCOMING)
    if variant == "restart_during_migration":
        cluster.restart_nodes("node4")
        source.complete_io("aio_write -P 1 1M 4k")
        time.sleep(5)
    run_migration(source, guest)
    if variant == "early_read":
        guest.complete_io("aio_read -P 1 1M 4k")
    source.quit_process()
    for _ in range(4):
        if variant != "early_read":
            guest.complete_io("aio_read -P 1 1M 4k")
        time.sleep(0.5)
    second = start_guest(cluster, "node3", "unix")
    outputs = second.run_io("aio_write -P 2 1M 4k"), guest.run_io("aio_write 1M 4k")
    check_promise(
        "not permitted" in outputs[0] and is_successful(outputs[1]),
        f"the writes of the second start and of the guest gave {outputs}",
    )


@register_case("early_shutdown", "control")
def tcp_guest_returns_to_disconnected_source(variant):
    """The guest migrates and shuts down within `writer_timeout` of the restart, or after it."""
    cluster = start_cluster()
    source = start_guest(cluster, "node4", "tcp")
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    source.complete_io("aio_write 1M 4k")
    time.sleep(1)
    cluster.restart_nodes("node4")
    source.complete_io("aio_read 1M 4k")
    run_migration(source, guest)
    source.quit_process()
    log_clients(cluster)
    if variant == "control":
        time.sleep(5)
    guest.quit_process()
    time.sleep(5)
    log_clients(cluster)
    guest = start_guest(cluster, "node2", "tcp")
    guest.complete_io("aio_write 1M 4k")
    time.sleep(5)
    log_clients(cluster)
    output = migrate_guest(cluster, guest, "node4", "tcp").run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the write on node4 gave {output!r}")
