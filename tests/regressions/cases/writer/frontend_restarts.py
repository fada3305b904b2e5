"""An idle guest that has not reconnected since the restart of its `qvol attach`."""

import time

from harness.dev_cluster import DevCluster
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case


def check_idle_writer(cluster, path, frontend):
    guest = Qemu(cluster.get_qemu_arguments(f"--socket {path}"))
    guest.complete_io("aio_write -P 1 0 4k")
    frontend.terminate()
    frontend.wait()
    cluster.start_frontend("frontend")
    time.sleep(6)
    for name in ("node3", "node2", "node1"):
        cluster.retry_cli(f"host ok-to-stop {name}")
        cluster.restart_nodes(name)
    outcome = cluster.try_write_block("node2")
    output = guest.run_io("aio_read -P 1 0 4k")
    check_promise(
        outcome == "EPERM" and is_successful(output),
        f"the rival's write gave {outcome}, and the guest's read {output}",
    )


@register_case()
def idle_writer_after_rolling_restart():
    """Among 10 hosts, the frontend restarts, and then the volume's hosts, one by one."""
    cluster = DevCluster(10, {"wal_size": "8MiB"})
    path, frontend = cluster.start_frontend("frontend")
    cluster.create_volume()
    check_idle_writer(cluster, path, frontend)


@register_case()
def idle_writer_without_rendezvous_hosts():
    """The same restarts, while the only three hosts that are not draining are down."""
    cluster = DevCluster(10, {"wal_size": "8MiB"})
    path, frontend = cluster.start_frontend("frontend")
    cluster.create_volume()
    cluster.kill_nodes("node8", "node9", "node10")
    for number in range(7, 0, -1):
        cluster.retry_cli(f"host drain node{number} --no-wait")
    check_idle_writer(cluster, path, frontend)
