"""Other clients' queued reads do not stall a guest's reads that fit into the request memory."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE
from harness.processes import start_process
from harness.verdicts import check_promise, register_case


@register_case("64x2048", "64x3072", "64x4096", "64x3072_plain", "64x4096_plain")
def concurrent_reads_beside_many_readers(variant):
    """`variant` has fio's connection count and the guest's read size in KiB. A plain guest has no ID."""
    sizes, _, is_plain = variant.partition("_")
    job_count, read_kib = map(int, sizes.split("x"))
    cluster = DevCluster()
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    cluster.run_cli("volume set disk --bandwidth 100MiB")
    guest = cluster.connect_client("node1", "disk" if is_plain else "disk@guest", 60)
    guest.write_block(0)
    command = "fio --name=read --ioengine=nbd --thread --bs=4M --rw=read --time_based --runtime=60"
    arguments = [f"--numjobs={job_count}", f"--uri={cluster.get_uri('node1')}"]
    start_process(*command.split(), *arguments, log_name="fio")
    time.sleep(8)
    reads = [(READ, index * MIB, read_kib << 10) for index in range(32)]
    start_time = time.monotonic()
    guest.complete_requests([*reads, (WRITE, 0, b"w" * 4096)])
    seconds = time.monotonic() - start_time
    check_promise(
        seconds < 30,
        f"32 concurrent reads of {read_kib} KiB and a write of 4 KiB took {seconds:.1f} s",
    )
