"""A WRITE_ZEROES with NO_HOLE succeeds while clients that share the writer role write its range."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.dev_cluster import DevCluster
from harness.nbd_client import NbdClient
from harness.processes import run_command, start_process
from harness.qemu import is_successful
from harness.verdicts import check_promise, register_case


@register_case("1", "3")
def write_zeroes_beside_overlapping_writer(client_count):
    cluster = DevCluster()
    cluster.create_volume(size="64MiB")
    uri = f"nbd://{cluster.nodes['node1'].nbd_address}/disk+job"
    load = "fio --name=load --ioengine=nbd --time_based --runtime=90 --bs=4k --rw=randwrite"
    start_process(*load.split(), "--iodepth=32", f"--uri={uri}", log_name="fio")
    time.sleep(2)
    command = ["qemu-io", "-f", "raw", "-c", "write -z 0 64M", uri]
    outputs = ThreadPoolExecutor().map(
        lambda _: run_command(*command, check=False).text, range(int(client_count))
    )
    for output in outputs:
        check_promise(is_successful(output), f"qemu-io gave {output!r}")
    closes = cluster.search_logs("closed an NBD connection")
    check_promise(not closes, f"the node logged {closes}")
    NbdClient(cluster.get_tcp_address("node1"), "disk+job").write_block(0)
