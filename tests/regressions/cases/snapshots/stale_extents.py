"""A stale replica cannot tell holes from data. A copy that starts then must still skip them later."""

import os
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, log_message, register_case, wait_until


@register_case()
def first_clone_of_sparse_snapshot():
    cluster = DevCluster(4)
    cluster.create_volume(size="1TiB", options="--allow-oversize")
    cluster.run_cli("host resync-limits --max-rate 1MiB --min-rate 1MiB")
    # A rolling restart under writes leaves each replica without some of them.
    with cluster.connect_client("node4") as client:
        for index, name in enumerate(["node1", "node2", "node3"]):
            cluster.stop_nodes(name)
            for offset in range(16 * index, 16 * index + 16):
                client.write(offset * MIB, os.urandom(MIB))
            cluster.start_nodes(name)
    cluster.retry_cli("snapshot create disk golden --if-not-exists")
    process = cluster.start_cli("volume clone disk/golden clone --allow-oversize")
    time.sleep(2)
    cluster.run_cli("host resync-limits --max-rate 500MiB --min-rate 500MiB")
    cluster.wait_until_healthy()
    wait_until(lambda: process.poll() is not None, 30)
    log_message(cluster.query_json("image list"))
    check_promise(
        process.poll() == 0,
        f"30 s after the volume became healthy, the clone of 48 MiB has returncode={process.poll()}",
    )
