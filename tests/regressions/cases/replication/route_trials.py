"""A host whose machine is short of CPU gets no flood of connections from its peers' route trials."""

import fcntl
import os
import re
import signal
import struct
import sys
import time

from harness.network import set_firewall_rules
from harness.processes import run_command, start_process
from harness.routed_cluster import RoutedCluster, run_ip_commands
from harness.verdicts import check_promise, register_case

HOST_COUNT, PAUSE_COUNT = 10, 50
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000
FORWARDER = """import os, sys
while True: os.write(int(sys.argv[2]), os.read(int(sys.argv[1]), 65536))"""


def open_tunnel(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    return descriptor


def start_forwarder(cluster, name):
    """Returns a process that carries the node's incoming packets. They queue while it is stopped."""
    descriptors = open_tunnel("outer"), open_tunnel("inner")
    run_ip_commands(
        f"link set inner netns {name}", "link set outer up txqueuelen 20000"
    )
    run_ip_commands("link set inner up", namespace=name)
    process = start_process(
        sys.executable, "-c", FORWARDER, *descriptors, pass_fds=descriptors
    )
    run_ip_commands(f"route replace {cluster.addresses[name]}/32 dev outer")
    return process


@register_case()
def machine_loses_cpu():
    """node1 and its incoming packets run for 50 ms of every 200, as under a busy hypervisor."""
    cluster = RoutedCluster(HOST_COUNT, {"wal_size": "4MiB"})
    peers = list(cluster.nodes)[1:]
    for name, next_name in zip(peers, [*peers[1:], peers[0]]):
        cluster.create_volume(name, ("node1", name, next_name), "16MiB")
    forwarder = start_forwarder(cluster, "node1")
    load = f"bench --overwrite --rate {20 * len(peers)} --span 1MiB --duration 60s --threads 1"
    cluster.start_cli(
        load, *(cluster.get_uri(it, it) for it in peers), log_name="bench"
    )
    time.sleep(5)
    address = cluster.addresses["node1"]
    set_firewall_rules(
        f"ip daddr {address} tcp dport 7400 tcp flags == syn counter", hook="forward"
    )
    start_time = time.monotonic()
    for number, seconds in [
        (signal.SIGSTOP, 0.15),
        (signal.SIGCONT, 0.05),
    ] * PAUSE_COUNT:
        cluster.signal_nodes(number, "node1")
        forwarder.send_signal(number)
        time.sleep(seconds)
    [count] = re.findall(r"packets (\d+)", run_command("nft", "list", "ruleset").text)
    rate = int(count) / (time.monotonic() - start_time)
    assert forwarder.poll() is None, "the forwarder has exited"
    check_promise(
        rate < len(peers) / 2,
        f"{len(peers)} peers dial node1 {rate:.0f} times a second",
    )
    kinds = cluster.list_problem_kinds()
    check_promise("path_failing" not in kinds, f"status has the problems {kinds}")
