"""The delete command that status prints for a name conflict ends that conflict."""

import time

from harness.deployment import Deployment, read_store
from harness.verdicts import (
    check_promise,
    register_case,
    require_condition,
    wait_until,
)


@register_case()
def delete_recovered_volume_without_majority():
    """The store never fails. The old hosts keep running after the delete."""
    cluster = Deployment(5)
    cluster.create_volume()
    cluster.write_block("node3", "old")
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --yes")
    new_id = cluster.show_volume()["id"]
    cluster.start_nodes("node2", "node3")
    require_condition(
        lambda: "several" in cluster.try_read_label("node2"), 30, "the conflict"
    )
    require_condition(
        lambda: "rivals" in read_store()["catalog/volumes/disk"], 40, "the record"
    )
    cluster.kill_nodes("node1", "node4", "node5")
    cluster.retry_cli(f"volume delete disk --id {new_id} --without-majority")
    time.sleep(5)
    is_open = wait_until(lambda: cluster.try_read_label("node2") == "old", 25, 1)
    labels = [cluster.try_read_label(name)[:7] for name in ("node2", "node3")]
    check_promise(is_open, f"{labels=}; status has {cluster.list_problem_kinds()}")
