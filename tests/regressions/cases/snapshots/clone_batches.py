"""A passing shortage of its image's hosts fails no clone."""

import concurrent.futures
import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case


def publish_image(cluster):
    """Returns the hosts that have the image `disk/golden`."""
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 1)
    cluster.run_cli("snapshot create disk golden")
    cluster.run_cli("volume clone disk/golden first")
    return cluster.list_replica_hosts("first")


@register_case("3", "5")
def batch_on_small_disks(node_count):
    """The reservations of pending replicas make the hosts refuse others for a moment."""
    cluster = DevCluster(int(node_count), {"wal_size": "4MiB", "capacity": "1GiB"})
    publish_image(cluster)
    result = cluster.try_cli("volume clone disk/golden vm --count 256")
    check_promise(result.returncode == 0, result.text)


@register_case()
def clones_beside_dead_image_host():
    cluster = DevCluster(5)
    cluster.kill_nodes(publish_image(cluster)[-1])

    def clone_volumes(index):
        time.sleep(index * 0.2)
        return cluster.try_cli(f"volume clone disk/golden job{index}")

    with concurrent.futures.ThreadPoolExecutor(24) as executor:
        results = list(executor.map(clone_volumes, range(24)))
    errors = [result.text for result in results if result.returncode != 0]
    check_promise(not errors, f"{len(errors)} clones failed: {errors[:1]}")
