"""A replica that missed the deletion of a recovered volume does not block a new volume."""

import time

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case, require_condition


def wait_for_three_replicas(cluster):
    """Returns the hosts of the default volume, except node1."""

    def find_hosts():
        volume = cluster.show_volume(via="node1")
        hosts = {it["node"] for it in volume.get("replicas", [])} - {"node1"}
        return volume.get("state") == "healthy" and len(hosts) == 2 and hosts

    return require_condition(find_hosts, 80, f"three replicas of {cluster.volume_name}")


@register_case("store_up", "store_down", "members_up", "one_recovery")
def replica_returns_after_name_reuse(variant):
    """A volume is recovered twice, and deleted while one host is down. All leftovers are deleted.

    The first name is reused. That host returns while the two hosts with the tombstone are down.
    """
    cluster = Deployment(6, {"wal_size": "8MiB"})
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "old")
    hosts = wait_for_three_replicas(cluster)
    for _ in range(1 if variant == "one_recovery" else 2):
        former_name, former_hosts = cluster.volume_name, hosts
        cluster.stop_nodes(*hosts)
        cluster.recover_volume()
        hosts = wait_for_three_replicas(cluster)
        cluster.start_nodes(*former_hosts)
        cluster.retry_cli(f"volume delete {former_name}")
    absent_host, member = hosts
    new_hosts = sorted(set(cluster.nodes) - {"node1", absent_host, member})
    cluster.stop_nodes(absent_host)
    cluster.retry_cli(f"volume delete {cluster.volume_name}")
    cluster.retry_cli(f"volume create disk --size 16MiB --nodes {','.join(new_hosts)}")
    cluster.write_block(new_hosts[0], "new", "disk")
    time.sleep(3)
    if variant in ("store_down", "members_up"):
        cluster.etcd.kill()
    if variant != "members_up":
        cluster.stop_nodes("node1", member)
    cluster.start_nodes(absent_host)
    labels = []
    for _ in range(2):
        time.sleep(1)
        labels += [
            (it, cluster.try_read_label(it, "disk"))
            for it in (absent_host, new_hosts[0])
        ]
    cluster.try_cli("status", via=absent_host)
    check_promise(all(it == "new" for _, it in labels), f"{absent_host=}, {labels=}")
