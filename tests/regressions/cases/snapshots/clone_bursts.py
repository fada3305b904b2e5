"""A burst of small clones spreads over the hosts that have the image."""

import collections
import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case

HOST_COUNT, CLONE_COUNT = 12, 60


@register_case()
def burst_beside_emptier_hosts():
    """Three hosts have one replica of 500 GB, and the others have two."""
    cluster = DevCluster(HOST_COUNT, {"wal_size": "4MiB"})
    names = list(cluster.nodes)
    cluster.create_volume(size="64MiB")
    cluster.write_block("node1")
    cluster.run_cli("snapshot create disk golden")
    cluster.retry_cli("image publish disk/golden --hosts all")
    for start in range(0, HOST_COUNT, 3):
        for index in range(1 if start == 3 else 2):
            nodes = names[start : start + 3]
            cluster.create_volume(f"large{start}-{index}", nodes, "500GB")
    # Lets the hosts' reports of their space arrive.
    time.sleep(12)
    cluster.try_cli(
        f"volume clone disk/golden job --generate-name --count {CLONE_COUNT} --size 1GiB"
    )
    clones = [it for it in cluster.query_json("volume list") if "job" in it["name"]]
    counts = collections.Counter(it["node"] for c in clones for it in c["replicas"])
    even_count = 3 * CLONE_COUNT // HOST_COUNT
    check_promise(
        len(clones) == CLONE_COUNT and max(counts.values()) <= 2 * even_count,
        f"{len(clones)} clones have the replicas {dict(counts)}; {even_count=}",
    )
