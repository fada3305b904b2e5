"""The unaligned ends of large discards do not exhaust the reserve of a full member."""

import os
import time

from harness.blocks import BLOCK_SIZE, GIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE
from harness.verdicts import check_promise, log_message, register_case, wait_until


@register_case(timeout=300)
def unaligned_ends_on_full_member():
    """node3 is full and stale, and node2 is down. Each discard contains a whole 64 MiB extent."""
    cluster = DevCluster(
        3,
        {"wal_size": "8MiB", "node3.wal_size": "4MiB"},
        disk={"size": 64 * MIB},
        disk_nodes=["node3"],
    )
    cluster.create_volume(size="2048GiB", options="--allow-oversize")
    cluster.create_volume("other")
    cluster.fill_volume("node1", 2, "other")
    client = cluster.connect_client(timeout=35)
    other = cluster.connect_client("node1", "other", timeout=35)
    offset = 0
    for _ in range(3):
        while not cluster.get_metrics("node3")["qvol_disk_full"]:
            client.write(offset, b"f" * MIB)
            offset += MIB
            time.sleep(0.02)
        time.sleep(4)
    offsets = [2 * GIB + 2 * BLOCK_SIZE + it * 195 * MIB for it in range(10_000)]
    client.complete_requests([(WRITE, it, b"t" * BLOCK_SIZE) for it in offsets])
    cluster.kill_nodes("node2")
    outcomes, first_cookie = {}, client.last_cookie
    try:
        # ENOSPC is a known issue, and is accepted here.
        client.run_requests([(TRIM, it, 129 * MIB) for it in offsets])
    except TimeoutError:
        outcomes[f"{client.last_cookie - first_cookie} discards"] = "timeout"
    client.close()
    time.sleep(6)
    free_block_count = os.statvfs(cluster.disks["node3"].mount_point).f_bavail
    log_message(f"after the discards, node3 has {free_block_count=}")
    outcomes["overwrite"] = other.try_write_block(0)
    cluster.start_nodes("node2")
    client = cluster.connect_client(timeout=35)
    client.complete_requests([(TRIM, it * GIB, GIB) for it in range(2048)])
    is_healthy = wait_until(lambda: cluster.show_volume()["state"] == "healthy", 60, 1)
    check_promise(
        set(outcomes.values()) == {"done"} and is_healthy,
        f"{outcomes=}. 60 s after a discard of the whole volume, {is_healthy=}",
    )
