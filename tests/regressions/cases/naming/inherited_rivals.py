"""A new volume's record lists the former volumes of its name from the start."""

import time

from cases.naming.recovered_names import lose_majority
from harness.deployment import read_store
from harness.verdicts import check_promise, register_case

NEW_HOSTS = ("node1", "node4", "node5")


@register_case()
def store_outage_after_create():
    """etcd stops as soon as the create has returned. It is never wiped."""
    cluster = lose_majority()
    cluster.retry_cli("volume recover disk --yes")
    time.sleep(12)
    cluster.retry_cli("volume delete disk")
    time.sleep(5)
    new_id = cluster.create_volume(nodes=NEW_HOSTS)
    has_rivals = "rivals" in read_store()["catalog/volumes/disk"]
    cluster.etcd.kill()
    cluster.write_block("node1", "new")
    assert cluster.try_read_label("node6") == "new"
    time.sleep(5)
    cluster.kill_nodes(*NEW_HOSTS)
    assert cluster.show_volume(via="node6")["id"] == new_id
    cluster.start_nodes("node2", "node3")
    time.sleep(5)
    names = ("node2", "node3", "node6")
    labels = {name: cluster.try_read_label(name, timeout=8) for name in names}
    check_promise(
        "old" not in labels.values(), f"the plain name gave {labels}; {has_rivals=}"
    )


@register_case()
def create_without_reconciler():
    """The reconciler's host stops before the create, and etcd stops 8 s after it."""
    cluster = lose_majority(7)
    cluster.retry_cli("volume recover disk --yes")
    time.sleep(12)
    cluster.retry_cli("volume delete disk")
    time.sleep(5)
    reconciler = cluster.get_reconciler()
    assert cluster.is_node_running(reconciler)
    running_hosts = filter(cluster.is_node_running, cluster.nodes)
    *new_hosts, witness = (name for name in running_hosts if name != reconciler)
    cluster.kill_nodes(reconciler)
    command = f"volume create disk --size 1GiB --nodes {','.join(new_hosts)}"
    new_id = cluster.query_json(command, via=witness)["id"]
    cluster.write_block(witness, "new")
    time.sleep(8)
    has_rivals = "rivals" in read_store()["catalog/volumes/disk"]
    cluster.etcd.kill()
    cluster.kill_nodes(*new_hosts)
    assert cluster.show_volume(via=witness)["id"] == new_id
    cluster.start_nodes("node2", "node3")
    time.sleep(5)
    names = ("node2", "node3", witness)
    labels = {name: cluster.try_read_label(name, timeout=8) for name in names}
    check_promise(
        "old" not in labels.values(), f"the plain name gave {labels}; {has_rivals=}"
    )
