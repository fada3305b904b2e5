"""A cached successor that was deleted does not hide the name's current volume."""

import time

from cases.naming.recovered_names import lose_majority
from harness.verdicts import check_promise, register_case


@register_case()
def name_reused_twice():
    """node7 is down while the second volume of the name is deleted and the third created.

    node6 runs throughout and lists the third.
    """
    cluster = lose_majority(7)
    old_id = cluster.show_volume()["id"]
    cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
    cluster.create_volume(nodes=["node4", "node5", "node6"])
    time.sleep(8)
    cluster.stop_nodes("node7")
    cluster.retry_cli("volume delete disk")
    new_hosts = ["node1", "node4", "node5"]
    new_id = cluster.create_volume(nodes=new_hosts)
    cluster.write_block("node1", "new")
    time.sleep(8)
    cluster.kill_nodes(*new_hosts)
    cluster.etcd.kill()
    assert cluster.show_volume(via="node6")["id"] == new_id
    cluster.start_nodes("node2", "node3", "node7")
    time.sleep(5)
    labels = [
        (name, cluster.try_read_label(name, timeout=10)[:7])
        for name in ("node2", "node3", "node7", "node2", "node3", "node6")
    ]
    check_promise(
        all(label != "old" for _, label in labels), f"the plain name gave {labels}"
    )
