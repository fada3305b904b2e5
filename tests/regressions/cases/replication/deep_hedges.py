"""A paused member delays a deep queue of reads by a few round trips, not by one for every eight reads."""

import contextlib
import queue
import signal
import socket
import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ
from harness.network import ProxiedConnection, restart_behind_proxies
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case

DELAY_SECONDS = 0.01


def forward_with_delay(connection, direction):
    source, target = connection.sockets[direction], connection.sockets[1 - direction]
    chunks = queue.SimpleQueue()

    def send_chunks():
        with contextlib.suppress(OSError):
            for due_time, data in iter(chunks.get, None):
                time.sleep(max(0, due_time - time.monotonic()))
                target.sendall(data)
        connection.close_sockets()

    start_thread(send_chunks)
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(MIB):
            chunks.put((time.monotonic() + DELAY_SECONDS, data))
    chunks.put(None)


@register_case(core_count=3)
def member_is_paused():
    """The round trip is 20 ms. The guest's node has no replica."""
    cluster = DevCluster(4)
    ProxiedConnection.forward_bytes = forward_with_delay
    restart_behind_proxies(cluster)
    cluster.create_volume()
    guest = cluster.connect_at_controller("node4")
    guest.write(0, b"x" * MIB)
    depth = 256
    requests = [(READ, index * BLOCK_SIZE, BLOCK_SIZE) for index in range(depth)]

    def measure_longest_batch():
        durations = []
        for _ in range(8):
            start_time = time.monotonic()
            guest.complete_requests(requests, depth)
            durations.append(round((time.monotonic() - start_time) * 1000))
        return max(durations)

    stalls = []
    for name in ("node1", "node2", "node3"):
        time.sleep(2)
        measure_longest_batch()
        quiet_ms = measure_longest_batch()
        cluster.signal_nodes(signal.SIGSTOP, name)
        stalls.append(measure_longest_batch() - quiet_ms)
        cluster.signal_nodes(signal.SIGCONT, name)
    check_promise(max(stalls) < 300, f"each pause added {stalls} ms")
