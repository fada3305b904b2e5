"""A migration that follows an aborted one leaves no fence on the aborted destination."""

import time

from cases.writer.fence_timing import check_write_succeeds
from cases.writer.migration_faults import (
    INCOMING,
    run_migration,
    start_cluster,
    start_guest,
)
from cases.writer.reset_destinations import reset_connections, start_source
from harness.verdicts import check_promise, register_case


@register_case("reset", "control")
def migration_follows_exit_of_destination(variant):
    cluster = start_cluster()
    source = start_source(cluster)
    aborted = start_guest(cluster, "node2", "tcp", *INCOMING)
    if variant == "reset":
        reset_connections(2)
    aborted.kill_process()
    time.sleep(1)
    guest = start_guest(cluster, "node3", "tcp", *INCOMING)
    run_migration(source, guest)
    check_write_succeeds(cluster, guest)
    source.quit_process()
    time.sleep(3)
    fences = cluster.show_volume()["fenced_clients"]
    check_promise("vm@127.88.0.2" not in fences, f"{fences=}")
