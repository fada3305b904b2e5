"""Reads over a congested link take about as long as their data needs, and that link carries each about once."""

import os
import re
import time

from harness.blocks import KIB, MIB
from harness.nbd_client import READ, NbdClient
from harness.processes import run_command, start_thread
from harness.routed_cluster import RoutedCluster
from harness.verdicts import check_promise, register_case

LOAD_SECONDS = 20


def limit_inbound_rate(name, megabits):
    """Caps the router's link to the machine, with a queue of 100 ms or 256 KiB."""
    queue_bytes = max(256 * KIB, megabits * 12_500)
    commands = [
        f"qdisc add dev {name} root handle 1: htb default 1",
        f"class add dev {name} parent 1: classid 1:1 htb rate {megabits}mbit",
        f"qdisc add dev {name} parent 1:1 bfifo limit {queue_bytes}",
    ]
    run_command("tc", "-batch", "-", input="\n".join(commands))


def count_link_bytes(name):
    output = run_command("tc", "-s", "qdisc", "show", "dev", name).stdout
    return int(re.search(r"Sent (\d+)", output)[1])


def check_reads(megabits, volume_count, read_bytes):
    """The guests run on node4, which has no replica. Each has one read in flight."""
    cluster = RoutedCluster(4, {"wal_size": "16MiB"})
    path = cluster.nodes["node4"].nbd_socket
    names, guests, waits = [f"disk{index}" for index in range(volume_count)], [], []
    for name in names:
        guests.append(
            NbdClient(path, f"{name}:{cluster.create_volume(name)}@guest", 60)
        )
        guests[-1].write(0, os.urandom(read_bytes))
    for name in names:
        cluster.wait_until_healthy(name, "node4")
    limit_inbound_rate("node4", megabits)
    deadline = time.monotonic() + LOAD_SECONDS

    def read_until_deadline(guest):
        while (start_time := time.monotonic()) < deadline:
            result = guest.try_request(READ, 0, read_bytes)
            waits.append((time.monotonic() - start_time, result))

    for thread in [start_thread(read_until_deadline, guest) for guest in guests]:
        thread.join()
    read_mib = sum(result == "done" for _, result in waits) * read_bytes / MIB
    transfer_seconds = volume_count * read_bytes * 8 / megabits / 1e6
    check_promise(
        max(waits)[0] < 10,
        f"longest read: {max(waits)[0]:.1f} s, {max(waits)[1]}; one read of each guest needs "
        f"{transfer_seconds:.1f} s; the link carried {count_link_bytes('node4') / MIB:.0f} MiB "
        f"for {read_mib:.0f} MiB of reads",
    )


@register_case()
def many_guests_at_100_mbit():
    check_reads(100, 15, 2 * MIB)


@register_case()
def one_guest_at_4_mbit():
    check_reads(4, 1, 512 * KIB)
