"""An idle guest that has not reconnected since the restart of its `qvol attach`."""

import time

from harness.dev_cluster import DevCluster
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case


@register_case()
def idle_writer_after_rolling_restart():
    """Among 10 hosts, the frontend restarts, and then the volume's hosts, one by one."""
    cluster = DevCluster(10, {"wal_size": "8MiB"})
    path, frontend = cluster.start_frontend("frontend")
    cluster.create_volume()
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
