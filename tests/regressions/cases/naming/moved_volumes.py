"""A volume keeps its name when the catalog has missed its moves."""

import time

from cases.naming.recovered_names import wipe_etcd
from harness.deployment import Deployment, read_store
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def store_is_wiped_while_new_hosts_are_down():
    """Every cache lists only hosts that answer without a replica."""
    cluster = Deployment(6)
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(3)
    wipe_etcd(cluster)
    new_hosts = ("node4", "node5", "node6")
    for source, target in zip(("node1", "node2", "node3"), new_hosts, strict=True):
        cluster.retry_cli(f"volume move disk --from {source} --to {target}")
    time.sleep(5)
    cluster.kill_nodes(*new_hosts)
    cluster.start_etcd()
    require_condition(lambda: "repaired" in read_store(), 60, "the repair", 1)
    result = cluster.try_cli("volume create disk --size 1GiB")
    check_promise("already exists" in result.text, f"a create says {result.text!r}")
    cluster.start_nodes(*new_hosts)
    assert cluster.try_read_label("node1") == "data"
