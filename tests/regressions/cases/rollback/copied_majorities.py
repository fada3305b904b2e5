"""Status advises no `recover` where `declare-exact` loses nothing."""

import shutil
import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case


@register_case()
def advice_after_loss_of_two_markers():
    """Two hosts are reinstalled, and keep their data directories."""
    cluster, names = DevCluster(), ("node1", "node2")
    cluster.create_volume()
    cluster.write_block("node3")
    cluster.stop_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.nodes[name].state_directory)
    cluster.start_nodes(*names)
    time.sleep(8)
    problem = cluster.query_json("status")["problems"][0]
    assert problem["kind"] == "volume_unavailable", problem
    cluster.run_cli("volume show disk")
    for name in names:
        cluster.try_cli(f"host declare-exact {name}")
    assert cluster.try_read_label("node3") == "data"
    check_promise(
        "declare-exact" in problem["action"],
        f"status says {problem['cause']!r}, and advises {problem['action']!r}",
    )
