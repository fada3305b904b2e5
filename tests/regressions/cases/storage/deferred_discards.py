"""An fstrim of a volume with a snapshot stalls neither its own writes nor another volume."""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import BLOCK_SIZE, GIB, KIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE
from harness.verdicts import check_promise, log_message, register_case

VOLUME_COUNT = 45
RUN_COUNT = 8000
EXTENT_COUNT = 1024
MAX_WRITE_SECONDS = 1
MAX_TRIM_SECONDS = 10


@register_case(core_count=4)
def concurrent_fstrims():
    """45 volumes have a snapshot and a light writer, and all trim at once."""
    cluster = DevCluster(3, {"wal_size": "16MiB"})
    cluster.run_cli(f"volume create disk --size 20GiB --count {VOLUME_COUNT}")
    names = [f"disk-{index + 1}" for index in range(VOLUME_COUNT)]
    clients = [cluster.connect_client("node1", name, 100) for name in names]
    # These give a map as many leaves as `RUN_COUNT` scattered writes would, and take no space.
    offsets = range(0, 2 * RUN_COUNT * BLOCK_SIZE, 2 * BLOCK_SIZE)
    for client in clients:
        client.complete_requests(((TRIM, it, BLOCK_SIZE) for it in offsets), 256)
    for name in names:
        cluster.run_cli(f"snapshot create {name} backup")
    max_waits, stop_event = collections.defaultdict(float), threading.Event()

    def time_request(label, client, request):
        start_time = time.monotonic()
        client.complete_requests([request])
        max_waits[label] = max(max_waits[label], time.monotonic() - start_time)

    def repeat_request(label, exports, request):
        connections = [cluster.connect_client("node1", name, 100) for name in exports]
        while not stop_event.wait(0.1):
            for client in connections:
                time_request(label, client, request)

    def run_fstrim(client):
        """In ascending order: the extent of a large deleted file, and then many small ones."""
        time_request("trim", client, (TRIM, 0, GIB))
        for index in range(EXTENT_COUNT):
            time_request("trim", client, (TRIM, GIB + index * MIB, 512 * KIB))

    with ThreadPoolExecutor(VOLUME_COUNT + 2) as executor:
        write = (WRITE, 18 * GIB, b"x" * BLOCK_SIZE)
        light_guests = [
            executor.submit(repeat_request, "write", names, write),
            executor.submit(repeat_request, "trim", names[-1:], (TRIM, 19 * GIB, MIB)),
        ]
        try:
            time.sleep(1)
            list(executor.map(run_fstrim, clients))
        finally:
            stop_event.set()
        for future in light_guests:
            future.result()
    log_message(f"seconds: {dict(max_waits)}")
    check_promise(
        max_waits["write"] < MAX_WRITE_SECONDS and max_waits["trim"] < MAX_TRIM_SECONDS,
        f"seconds: {dict(max_waits)}",
    )
