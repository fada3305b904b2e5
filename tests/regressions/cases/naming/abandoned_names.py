"""A name stays reserved for a volume that was deleted without a majority."""

import time

from cases.naming.recovered_names import lose_majority, wipe_etcd
from harness.deployment import read_store
from harness.verdicts import check_promise, register_case, require_condition

RUNNING_HOSTS = ("node1", "node4", "node5", "node6")


@register_case("informed", "uninformed")
def wipe_after_delete_without_majority(reconciler):
    """node7 repairs the store. If `uninformed`, it was down during the delete."""
    cluster = lose_majority(7)
    if reconciler == "uninformed":
        cluster.stop_nodes("node7")
    old_id = cluster.show_volume()["id"]
    cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
    time.sleep(3)
    wipe_etcd(cluster)
    cluster.stop_nodes(*RUNNING_HOSTS, "node7")
    cluster.start_etcd()
    for names in [("node7",), RUNNING_HOSTS]:
        cluster.start_nodes(*names)
        time.sleep(3)
    require_condition(lambda: "repaired" in read_store(), 60, "the repair", 1)
    result = cluster.try_cli("volume create disk --size 1GiB")
    check_promise(
        "reserved" in result.text or "already exists" in result.text,
        f"after the repair, a create says {result.text!r}",
    )
