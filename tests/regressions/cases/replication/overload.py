"""Slow or saturated disks delay work in proportion, and stop none."""

import os
import random
import selectors
import shlex
import signal
import time
from pathlib import Path

from harness.blocks import BLOCK_SIZE, MIB, build_block
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.guest import Guest
from harness.nbd_client import READ, TRIM, WRITE, NbdClient
from harness.processes import get_program, run_command
from harness.verdicts import check_promise, log_message, register_case


def delay_disks(cluster, microseconds):
    for disk in cluster.disks.values():
        disk.send_command(f"io_delay {microseconds}")


def measure_longest_read(clients, depth, block_count):
    """Keeps `depth` random reads of one block outstanding on each client for 40 s."""
    selector, start_times, longest_wait = selectors.DefaultSelector(), {}, 0

    def send_read(client):
        cookie = client.send_request(
            READ, random.randrange(block_count) * BLOCK_SIZE, BLOCK_SIZE
        )
        start_times[client, cookie] = time.monotonic()

    for client in clients:
        selector.register(client.socket, selectors.EVENT_READ, client)
        for _ in range(depth):
            send_read(client)
    deadline, reply_count = time.monotonic() + 40, 0
    while time.monotonic() < deadline:
        for key, _ in selector.select(0.1):
            reply, reply_count = key.data.receive_reply(), reply_count + 1
            assert reply.errno == 0
            longest_wait = max(
                longest_wait,
                time.monotonic() - start_times.pop((key.data, reply.cookie)),
            )
            send_read(key.data)
    log_message(f"{reply_count / 40:.0f} reads a second")
    return max(longest_wait, time.monotonic() - min(start_times.values()))


@register_case(core_count=2)
def deep_read_queues():
    """The whole backlog of 24 guests at depth 128 takes the three disks 5.5 s."""
    cluster, clients = (
        DevCluster(
            3, {"wal_size": "16MiB", "block_cache_size": "64KiB"}, disk=VOLATILE_DISK
        ),
        [],
    )
    for index in range(24):
        cluster.create_volume(f"disk{index}", size="16MiB")
        clients.append(
            cluster.connect_client(f"node{index % 2 + 1}", f"disk{index}@guest")
        )
        clients[-1].write(0, os.urandom(2 * MIB))
    time.sleep(4)
    delay_disks(cluster, 5000)
    seconds = measure_longest_read(clients, 128, 512)
    check_promise(seconds <= 30, f"a read waited {seconds:.1f} s")


@register_case(core_count=3)
def many_readers_of_limited_volume():
    """The backlog of 50 frontends at depth 256 takes 6.4 s at the limit."""
    cluster = DevCluster()
    cluster.create_volume()
    cluster.fill_volume("node1", 1)
    cluster.run_cli("volume set disk --iops 2000")
    clients = [
        NbdClient(cluster.start_frontend(f"attach{index}", "--read-only")[0], "disk")
        for index in range(50)
    ]
    seconds = measure_longest_read(clients, 256, 256)
    check_promise(seconds <= 30, f"a read waited {seconds:.1f} s")


@register_case(core_count=3)
def neighbours_with_highest_weight():
    cluster = DevCluster(disk={**VOLATILE_DISK, "size": 1500 * MIB})
    cluster.create_volume()
    guest = cluster.connect_client("node1", "disk@guest")
    guest.write_block(0)
    for index in range(4):
        cluster.create_volume(f"heavy{index}", size="64MiB")
        cluster.run_cli(f"volume set heavy{index} --weight 10000")
    delay_disks(cluster, 4000)
    command = "bench --overwrite --duration 50s --block-size 1MiB --sequential --depth 8 --threads 1 --no-read-back"
    cluster.start_cli(
        command,
        *(cluster.get_uri("node1", f"heavy{index}") for index in range(4)),
        log_name="bench",
    )
    time.sleep(4)
    outcome = guest.try_request(WRITE, 0, os.urandom(8 * MIB))
    check_promise(
        outcome == "done",
        f"within 30 s, a write of 8 MiB with the default weight gave {outcome}",
    )


@register_case("all_hosts", "dead_host", core_count=4)
def lowest_weight_on_saturated_link(variant):
    """All hosts share 2 Gbit/s. 21 guests of the default weight write 256 KiB at depth 16."""
    run_command(*shlex.split("ip link set lo mtu 9000"))
    run_command(
        *shlex.split("tc qdisc add dev lo root tbf rate 2gbit burst 256k latency 50ms")
    )
    cluster = DevCluster(3, {"wal_size": "256MiB"})
    cluster.create_volume()
    cluster.run_cli("volume set disk --weight 1")
    for index in range(21):
        cluster.create_volume(f"heavy{index}", size="16MiB")
    hosts = list(cluster.nodes)
    if variant == "dead_host":
        cluster.kill_nodes(hosts.pop())
    guest = cluster.connect_client("node1", "disk@guest")
    guest.write_block(0)
    bench = cluster.start_cli(
        "bench --overwrite --duration 70s --block-size 256KiB --depth 16 --threads 1 --no-read-back",
        *(cluster.get_uri(hosts[it % len(hosts)], f"heavy{it}") for it in range(21)),
        log_name="bench",
    )
    time.sleep(3)
    first_epoch, deadline = cluster.show_volume()["epoch"], time.monotonic() + 15
    outcome = "done"
    while outcome == "done" and (start := time.monotonic()) < deadline:
        outcome = guest.try_request(WRITE, 0, os.urandom(4 * MIB))
        log_message(f"a write took {time.monotonic() - start:.1f} s")
    assert bench.poll() is None, "the load has ended"
    epoch_count = cluster.show_volume()["epoch"] - first_epoch
    check_promise(
        outcome == "done" and epoch_count <= 2,
        f"within 30 s, a write of 4 MiB gave {outcome}, with {epoch_count} new epochs",
    )


@register_case()
def rebuilds_from_slow_disks():
    """16 idle volumes have scattered blocks, and each request to their sources' disks takes 16 ms."""
    cluster = DevCluster(
        7,
        {"wal_size": "16MiB", "replace_delay": "3s"},
        disk=VOLATILE_DISK,
        disk_nodes=["node1", "node2"],
    )
    for index in range(16):
        cluster.create_volume(f"disk{index}", size="16MiB")
        with cluster.connect_client("node1", f"disk{index}") as client:
            # Blocks that were written one by one would be adjacent on the disk, and share one read.
            client.write(0, b"".join(build_block("data", it) for it in range(2048)))
            client.complete_requests(
                (TRIM, (it + 1) * BLOCK_SIZE, 3 * BLOCK_SIZE)
                for it in range(0, 2048, 4)
            )
    time.sleep(4)
    delay_disks(cluster, 16000)
    cluster.kill_nodes("node3")

    def count_bytes():
        samples = [
            item
            for name in filter(cluster.is_node_running, cluster.nodes)
            for item in cluster.get_metrics(name).items()
        ]
        return [
            sum(
                value
                for key, value in samples
                if key.startswith("qvol_resync") and word in key
            )
            for word in ("sent", "received")
        ]

    time.sleep(25)
    first_counts = count_bytes()
    time.sleep(10)
    sent_bytes, accepted_bytes = (
        last - first for last, first in zip(count_bytes(), first_counts)
    )
    log_message(f"in 10 s, {sent_bytes=} and {accepted_bytes=}")
    assert sent_bytes, "no resync ran"
    check_promise(
        accepted_bytes >= sent_bytes / 10,
        f"in 10 s, {sent_bytes=} and {accepted_bytes=}",
    )


@register_case(timeout=420, core_count=2)
def restart_storm_on_two_cores():
    """50 nodes have about as little CPU each as 600 have on 32 cores."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
    script = Path(__file__).parents[4] / "benchmarks/one_machine/storm.py"
    result = run_command(
        script, "--qvol", get_program(), "--nodes", 50, check=False, timeout=360
    )
    log_message(result.text)
    assert "write to every volume" in result.text or "failed: " in result.text
    check_promise(result.returncode == 0, f"storm.py ended with {result.text[-200:]!r}")


@register_case(timeout=300)
def repeated_pauses_of_controller():
    """node1 has 8 guests and 16 peers. Its pauses grow to 2 s, and then repeat for a minute."""
    cluster = DevCluster(18, {"wal_size": "8MiB"})
    guests = []
    for index in range(8):
        nodes = ["node1", f"node{2 + 2 * index}", f"node{3 + 2 * index}"]
        cluster.create_volume(f"disk{index}", nodes, "16MiB")
        guests.append(
            Guest(cluster.nodes["node1"].nbd_socket, f"disk{index}@guest", 1, 0.05)
        )
    time.sleep(12)
    pattern = r"^(?=.*controller on).*\bdisk\d"

    def pause_node(seconds):
        cluster.signal_nodes(signal.SIGSTOP, "node1")
        time.sleep(seconds)
        cluster.signal_nodes(signal.SIGCONT, "node1")
        time.sleep(random.uniform(0.3, 1.5))

    for step in range(1, 9):
        pause_node(step / 4)
    start_time, first_count = time.monotonic(), len(cluster.search_logs(pattern))
    while time.monotonic() < start_time + 60:
        pause_node(2)
    takeover_count = len(cluster.search_logs(pattern)) - first_count
    for guest in guests:
        guest.check_service(start_time, 10)
    check_promise(takeover_count < 4, f"{takeover_count} takeovers in 60 s")
