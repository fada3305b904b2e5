"""A plain name does not open the volume that `recover --without-store` has replaced."""

import time

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case


def recover_volume(has_store):
    """Returns a cluster without a store, in which node1, node4 and node5 hold `new`."""
    cluster = Deployment(5)
    cluster.create_volume()
    cluster.write_block("node3", "old")
    time.sleep(2)
    if not has_store:
        cluster.etcd.kill()
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --yes --without-store")
    cluster.write_block("node4", "new")
    time.sleep(14 if has_store else 2)
    cluster.etcd.kill()
    return cluster


def check_plain_name(cluster):
    cluster.start_nodes("node2", "node3")
    time.sleep(5)
    names = filter(cluster.is_node_running, cluster.nodes)
    labels = {name: cluster.try_read_label(name, timeout=6)[:8] for name in names}
    cluster.try_cli("status")
    cluster.try_cli("volume uri disk --format qemu", via="node2")
    check_promise("old" not in labels.values(), f"the plain name gave {labels}")


@register_case("without_store", "with_store")
def old_hosts_return_beside_one_new_replica(variant):
    cluster = recover_volume(variant == "with_store")
    cluster.kill_nodes("node1", "node4")
    check_plain_name(cluster)


@register_case("without_store", "with_store")
def old_hosts_return_beside_source_replica(variant):
    cluster = recover_volume(variant == "with_store")
    cluster.kill_nodes("node4", "node5")
    check_plain_name(cluster)


@register_case()
def old_hosts_return_beside_new_majority():
    cluster = recover_volume(False)
    cluster.kill_nodes("node1")
    check_plain_name(cluster)


@register_case("0s", "25s")
def old_hosts_return_before_next_report(delay):
    """The store never fails. A race: no host has reported the recovery yet."""
    cluster = Deployment(5)
    cluster.create_volume()
    cluster.write_block("node3", "old")
    time.sleep(2)
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --yes")
    cluster.write_block("node4", "new")
    time.sleep(int(delay[:-1]))
    cluster.kill_nodes("node1", "node4")
    cluster.start_nodes("node2", "node3")
    label = cluster.try_read_label("node2", timeout=10)
    check_promise(label != "old", f"the plain name gave {label!r}")


@register_case()
def witness_returns_after_election():
    """The store lists the old volume, which serves before its successor's only witness starts."""
    cluster = Deployment(7)
    cluster.create_volume()
    cluster.write_block("node3", "old")
    cluster.run_cli("host drain node6")
    cluster.stop_nodes("node7")
    time.sleep(2)
    cluster.etcd.kill()
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --yes --without-store")
    cluster.write_block("node6", "new")
    cluster.stop_nodes("node1", "node4", "node5", "node6")
    cluster.start_etcd()
    cluster.start_nodes("node2", "node3", "node7")
    assert cluster.try_read_label("node2", timeout=30) == "old"
    # A handshake that waits for a dead member gives its search time to find the witness.
    cluster.retry_cli("volume move disk --from node1 --to node7", via="node2")
    time.sleep(25)
    cluster.start_nodes("node6")
    time.sleep(4)
    labels = {name: cluster.try_read_label(name)[:8] for name in ("node2", "node6")}
    check_promise("old" not in labels.values(), f"the plain name gave {labels}")
