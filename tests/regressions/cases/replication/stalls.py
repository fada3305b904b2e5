"""A volume with a majority keeps serving."""

import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import (
    BLOCK_SIZE,
    GIB,
    MIB,
    encode_label,
    find_content,
    flip_bit,
    read_file,
)
from harness.dev_cluster import DevCluster
from harness.disks import XFS_DISK
from harness.nbd_client import WRITE
from harness.network import limit_egress_rates, restart_with_own_group
from harness.processes import read_log, run_command, start_thread
from harness.verdicts import BugShown, Skipped, check_promise, register_case, wait_until


class Writer:
    """Keeps up to `depth` writes of `size` bytes outstanding on a volume of its own."""

    def __init__(self, cluster, name, size, depth, interval):
        cluster.create_volume(name, size="32MiB")
        self.client, self.size, self.interval = (
            cluster.connect_client("node1", name, 200),
            size,
            interval,
        )
        self.slots, self.start_times, self.waits = threading.Semaphore(depth), {}, []
        self.threads = [
            start_thread(self.send_requests),
            start_thread(self.receive_replies),
        ]

    def send_requests(self):
        data, count = os.urandom(self.size), self.client.size // self.size
        while self.slots.acquire():
            cookie = self.client.last_cookie + 1
            self.start_times[cookie] = time.monotonic()
            index = cookie % count if self.size == MIB else random.randrange(count)
            self.client.send_request(WRITE, index * self.size, data)
            time.sleep(self.interval)

    def receive_replies(self):
        while (reply := self.client.receive_reply()).errno == 0:
            self.waits.append((self.start_times.pop(reply.cookie), time.monotonic()))
            self.slots.release()

    def get_longest_wait(self, since):
        assert all(thread.is_alive() for thread in self.threads), "a write failed"
        waits = self.waits + [
            (start, time.monotonic()) for start in list(self.start_times.values())
        ]
        return round(max(end - max(start, since) for start, end in waits), 1)


@register_case("all_writers", "light_writers", "long_timeout", core_count=4)
def slow_disk_in_only_majority(variant):
    """The disk completes 100 operations a second. Five volumes write 4 KiB at depth 1, and others 1 MiB at depth 16."""
    settings = {"wal_size": "64MiB", "node3.wal_size": "256MiB"}
    if variant == "long_timeout":
        settings["failure_timeout"] = "30s"
    cluster = DevCluster(
        3, settings, disk={**XFS_DISK, "size": 2 * GIB}, disk_nodes=["node3"]
    )
    light = [
        Writer(cluster, f"light{index}", BLOCK_SIZE, 1, 0.005) for index in range(5)
    ]
    heavy = [
        Writer(cluster, f"heavy{index}", MIB, 16, 0.05)
        for index in range(2 if variant == "all_writers" else 6)
    ]
    time.sleep(3)
    cluster.disks["node3"].throttle_process(cluster.nodes["node3"].pid, 100)
    time.sleep(8)
    cluster.signal_nodes(signal.SIGSTOP, "node2")
    fault_time = time.monotonic()
    time.sleep(40)
    waits = [
        writer.get_longest_wait(fault_time)
        for writer in light + (heavy if variant == "all_writers" else [])
    ]
    check_promise(max(waits) <= 10, f"the writers waited up to {waits} s")


@register_case(core_count=4)
def returning_majority_with_large_tails():
    """Without a majority, each of 60 guests submits 4 MiB. Each node sends at most 1 Gbit/s."""
    cluster = DevCluster(3, {"node1.wal_size": "256MiB", "node2.wal_size": "256MiB"})
    group_ids = [restart_with_own_group(cluster, name) for name in cluster.nodes]
    cluster.wait_for_hosts()
    cluster.run_cli("volume create disk --count 60 --size 64MiB")
    clients = [
        cluster.connect_client("node1", f"{it['name']}@guest", 130)
        for it in cluster.query_json("volume list")
    ]
    for client in clients:
        client.write_block(0)
    time.sleep(3)
    limit_egress_rates(group_ids, "1gbit")
    cluster.kill_nodes("node2", "node3")
    data = os.urandom(4 * MIB)
    results = ThreadPoolExecutor(60).map(
        lambda client: client.try_request(WRITE, 0, data), clients
    )
    time.sleep(8)
    cluster.start_nodes("node2")
    return_time = time.monotonic()
    outcomes, seconds = set(results), time.monotonic() - return_time
    check_promise(
        outcomes == {"done"} and seconds <= 10,
        f"the writes gave {outcomes} {seconds:.1f} s after the majority's return",
    )


@register_case()
def partial_write_of_corrupt_block():
    """The block's only intact copy is on a host that is down. Other blocks stay usable."""
    cluster = DevCluster()
    cluster.create_volume(size="64MiB")
    with cluster.connect_at_controller("node1", "disk@guest") as client:
        cluster.kill_nodes("node2")
        client.write_block(0, "target")
    time.sleep(6)
    cluster.stop_nodes("node1")
    cluster.kill_nodes("node3")
    cluster.corrupt_block("node1", "target")
    cluster.start_nodes("node1", "node2")
    client = cluster.connect_client("node1", "disk@guest", 35)
    client.write_block(1)
    client.send_request(WRITE, 512, bytes(512))
    for index in range(10, 5010):
        if (outcome := client.try_write_block(index)) != "done":
            raise BugShown(
                f"after {index - 10} writes of other blocks, the next gave {outcome}"
            )
    client.close()
    label = cluster.try_read_label("node1", "disk@guest", 15, index=1)
    check_promise(
        label == "data",
        f"after a reconnection, the guest's read of another block gave {label!r}",
    )
    outcome = cluster.try_write_block("node2", "disk@next", 25, index=2)
    check_promise(
        outcome != "timeout", f"another client's write of another block gave {outcome}"
    )


def start_majority_with_damaged_tail():
    """node2 misses the last write, node3 is down, and one bit of that write flips in node1's WAL."""
    cluster = DevCluster(4)
    cluster.create_volume()
    client = cluster.connect_at_controller()
    time.sleep(1)
    cluster.kill_nodes("node2")
    client.write_block(0, "tail")
    cluster.kill_nodes("node1", "node3")
    flip_bit(
        *find_content(
            [cluster.nodes["node1"].mapped_directory / "wal"], encode_label("tail", 0)
        )
    )
    cluster.start_nodes("node1", "node2")
    return cluster


@register_case()
def damaged_tail_entry():
    outcome = start_majority_with_damaged_tail().try_write_block(
        "node1", timeout=40, index=100
    )
    check_promise(
        outcome == "done",
        f"with two of three hosts up, a write of another block gave {outcome}",
    )


@register_case()
def slowly_confirmed_recovery_of_damaged_tail():
    """If the volume does not serve, an operator who takes 12 s to confirm can recover it."""
    cluster = start_majority_with_damaged_tail()
    if cluster.try_write_block("node1", timeout=10, index=100) == "done":
        return
    terminal, stdin = os.openpty()
    process = cluster.start_cli(
        "volume recover disk --from node1", stdin=stdin, log_name="recover"
    )
    time.sleep(12)
    os.write(terminal, b"disk\n")
    check_promise(
        process.wait(40) == 0,
        f"`recover` says {read_log('recover').splitlines()[-1]!r}",
    )


@register_case()
def crash_in_joint_step():
    """The controller's host and the new voter crash. The others cannot know the step's outcome."""
    cluster = DevCluster(4, {"wal_size": "8MiB"})
    cluster.create_volume()
    cluster.connect_at_controller().disconnect()
    time.sleep(1)
    cluster.signal_nodes(signal.SIGSTOP, "node2", "node3")
    cluster.start_cli("volume move disk --from node3 --to node4", log_name="move")

    def run_step():
        """The controller and the other voters run alternately, so the crash can follow a chosen step."""
        cluster.signal_nodes(signal.SIGSTOP, "node2", "node3")
        cluster.signal_nodes(signal.SIGCONT, "node1")
        time.sleep(0.04)
        cluster.signal_nodes(signal.SIGSTOP, "node1")
        cluster.signal_nodes(signal.SIGCONT, "node2", "node3")
        time.sleep(0.04)
        wal = read_file(cluster.nodes["node2"].mapped_directory / "wal")
        return b'"next_voters":[{' in b"".join(
            wal[offset : offset + 496] for offset in range(0, 2 * MIB, 512)
        )

    if not wait_until(run_step, 30, 0):
        raise Skipped("the move did not reach its joint step")
    cluster.kill_nodes("node1", "node4")
    outcome = cluster.try_write_block("node2", timeout=5)
    check_promise(outcome == "timeout", f"with one majority, a write gave {outcome}")
    cluster.start_nodes("node4")
    outcome = cluster.try_write_block("node2", timeout=10)
    check_promise(outcome == "done", f"with both majorities, a write gave {outcome}")


@register_case()
def voter_that_missed_activation():
    """node2's disk delays the activation, so that node3 dies with a pending replica."""
    cluster = DevCluster(disk=XFS_DISK, disk_nodes=["node2"])
    cluster.create_volume("first")
    run_command("fsfreeze", "--freeze", cluster.disks["node2"].mount_point)
    try:
        create = cluster.start_cli("volume create disk --size 1GiB", log_name="create")
        time.sleep(0.5)
        cluster.kill_nodes("node3")
    finally:
        run_command("fsfreeze", "--unfreeze", cluster.disks["node2"].mount_point)
    if not wait_until(lambda: create.poll() == 0, 15):
        raise Skipped("node3 died before it had created its replica")
    client = cluster.connect_client("node1", "disk@guest")
    client.write_block(0)
    cluster.kill_nodes("node2")
    time.sleep(8)  # The controller resigns after 5 s without a quorum.
    cluster.start_nodes("node3")
    outcome = client.try_write_block(1)
    check_promise(outcome == "done", f"with two hosts up, a write gave {outcome}")
