"""A starting host does not revive a cancelled drain from its cached catalog."""

import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case


@register_case()
def restart_after_cancel():
    """Only the drained host restarts. Its disk takes 3 s to open, as a long WAL replay does."""
    cluster = DevCluster(4, {"resync_min_rate": "1MiB", "resync_max_rate": "1MiB"})
    cluster.create_volume()
    cluster.fill_volume("node1", 32)
    host = "node2" if cluster.get_reconciler() == "node3" else "node3"
    cluster.run_cli(f"host drain {host} --no-wait")
    time.sleep(5)
    cluster.run_cli(f"host drain {host} --cancel")
    cluster.kill_nodes(host)
    time.sleep(3)
    assert not cluster.get_host(host)["is_draining"]
    prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "strace.log"]
    prefix += ["-P", cluster.nodes[host].data_directory / "cluster-id"]
    prefix += ["-e", "trace=read", "-e", "inject=read:delay_enter=3s:when=1"]
    cluster.start_nodes(host, prefix=prefix)
    cluster.run_cli("host resync-limits --max-rate 200MiB --min-rate 200MiB")
    time.sleep(15)
    is_draining = cluster.get_host(host)["is_draining"]
    hosts = cluster.list_replica_hosts()
    check_promise(
        not is_draining and host in hosts,
        f"{host} has {is_draining=}, and the volume has {hosts=}",
    )


@register_case()
def crash_after_cancel_and_new_drain():
    """The host's cache has the first drain, and its peers have the cancellation. A race."""
    cluster = DevCluster(4, {"resync_min_rate": "1MiB", "resync_max_rate": "1MiB"})
    cluster.create_volume()
    cluster.fill_volume("node1", 32)
    host = "node2" if cluster.get_reconciler() == "node3" else "node3"
    for attempt in range(3):
        time.sleep(2)
        cluster.run_cli(f"host drain {host} --no-wait")
        time.sleep(0.2)
        cluster.run_cli(f"host drain {host} --cancel")
        cluster.run_cli(f"host drain {host} --no-wait")
        cluster.kill_nodes(host)
        cluster.start_nodes(host)
        time.sleep(5)
        is_draining = cluster.get_host(host)["is_draining"]
        check_promise(is_draining, f"the drain of {host} ended in {attempt=}")
        cluster.run_cli(f"host drain {host} --cancel")
