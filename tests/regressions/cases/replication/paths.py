"""Hosts that have a working route to each other use it."""

import contextlib
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import BLOCK_SIZE
from harness.dev_cluster import DevCluster
from harness.guest import Guest
from harness.nbd_client import READ, HandshakeRefused, NbdClient
from harness.network import format_ports, restart_behind_proxies, set_firewall_rules
from harness.processes import read_log
from harness.routed_cluster import RoutedCluster
from harness.verdicts import Skipped, check_promise, register_case, wait_until


@register_case()
def dead_relay_beside_lossy_path():
    """The path between node1 and node2 loses 5% of its packets. Their relay, node3, dies."""
    cluster = RoutedCluster()
    cluster.create_volume()
    guest = Guest(cluster.nodes["node1"].nbd_socket, depth=16)
    time.sleep(8)
    cluster.impair_paths("node1", ["node2"], "numgen random mod 100 < 5 drop")
    if not wait_until(lambda: "relay_address=Some" in read_log("node1"), 30):
        raise Skipped("node1 chose no relay within 30 s")
    time.sleep(3)
    cluster.kill_nodes("node3")
    fault_time = time.monotonic()
    time.sleep(60)
    guest.check_service(fault_time, 10)


def restart_at_address(cluster, name, address, downtime_seconds):
    cluster.stop_nodes(name)
    cluster.change_address(name, address)
    time.sleep(downtime_seconds)
    cluster.start_nodes(name)
    time.sleep(5)


def start_guest(cluster, name, members):
    cluster.create_volume(f"on-{name}", members)
    return Guest(cluster.nodes[name].nbd_socket, f"on-{name}@guest")


def check_status_settles(cluster, timeout):
    def list_objections():
        refused = [
            name
            for name in cluster.nodes
            if cluster.try_cli(f"host ok-to-stop {name}").returncode != 0
        ]
        return refused + [
            kind for kind in cluster.list_problem_kinds() if kind == "path_failing"
        ]

    is_settled = wait_until(lambda: not list_objections(), timeout, 3)
    check_promise(
        is_settled,
        f"on a sound network, ok-to-stop and status object to {list_objections()}",
    )


@register_case("with_queries", "without_queries")
def renumbered_hosts(variant):
    """Two hosts that are known by name restart at new addresses. The third dies."""
    cluster = RoutedCluster(has_names=True, late_nodes=["node1"])
    time.sleep(3)
    restart_at_address(cluster, "node2", "10.66.1.2", 3)
    cluster.start_nodes("node1")
    cluster.wait_for_hosts()
    guests = [start_guest(cluster, name, cluster.nodes) for name in ("node2", "node3")]
    time.sleep(5)
    restart_at_address(cluster, "node3", "10.66.1.3", 3)
    time.sleep(30)
    if variant == "with_queries":
        # These queries can open further connections between the hosts.
        cluster.try_cli("status")
        cluster.try_cli("host ok-to-stop node1")
    cluster.kill_nodes("node1")
    fault_time = time.monotonic()
    time.sleep(60)
    for guest in guests:
        guest.check_service(fault_time, 10)


@register_case(timeout=300)
def status_after_address_change():
    cluster = RoutedCluster(has_names=True)
    start_guest(cluster, "node1", cluster.nodes)
    time.sleep(8)
    restart_at_address(cluster, "node2", "10.66.1.2", 5)
    time.sleep(135)
    check_status_settles(cluster, 10)


@register_case(timeout=300)
def dual_stack_names():
    """Each host in turn is cut from the other members of its guest's volume. A fourth reaches all."""
    cluster = RoutedCluster(4, has_names=True, is_dual_stack=True)
    members = {
        name: (list(cluster.nodes) * 2)[index : index + 3]
        for index, name in enumerate(cluster.nodes)
    }
    guests = {name: start_guest(cluster, name, members[name]) for name in cluster.nodes}
    time.sleep(10)
    for name, guest in guests.items():
        cluster.impair_paths(name, members[name][1:])
        fault_time = time.monotonic()
        time.sleep(20)
        guest.check_service(fault_time, 10)
        set_firewall_rules()
        time.sleep(5)
    check_status_settles(cluster, 90)


@register_case()
def stalled_proxy_connection():
    """A TCP proxy stops forwarding the requests of `qvol attach`. New connections work."""
    cluster = DevCluster()
    proxies = restart_behind_proxies(cluster)
    cluster.create_volume()
    guest = Guest(cluster.start_frontend("attach")[0], interval=0.002)
    time.sleep(11)
    byte_counts = {
        it: sum(it.byte_counts)
        for proxy in proxies.values()
        for it in proxy.list_open_connections()
    }
    time.sleep(2)
    max(
        byte_counts, key=lambda it: sum(it.byte_counts) - byte_counts[it]
    ).is_forwarding.clear()
    fault_time = time.monotonic()
    time.sleep(15)
    guest.check_service(fault_time, 10)


@register_case(core_count=6)
def many_frontends_behind_one_relay():
    """140 `qvol attach` processes with one certificate reach the volume's hosts only through node1."""
    cluster, members, group_id = DevCluster(4), ["node2", "node3", "node4"], 54321
    cluster.create_volume(nodes=members)
    writer = cluster.connect_client("node2")
    writer.write_block(0)
    ports = format_ports(cluster.nodes[name].peer_address for name in members)
    set_firewall_rules(f"meta skgid {group_id} tcp dport {ports} drop", hook="output")

    def attach_frontend(index):
        path = cluster.start_frontend(f"attach{index}", group=group_id)[0]
        with contextlib.suppress(TimeoutError, HandshakeRefused):
            client = NbdClient(path, "disk", 35)
            assert client.read_label(0) == "data"
            return client

    clients = []
    while len(clients) < 140:
        clients += ThreadPoolExecutor(10).map(
            attach_frontend, range(len(clients), len(clients) + 10)
        )
        check_promise(
            all(clients),
            f"{sum(map(bool, clients))} of {len(clients)} frontends were served",
        )


def pause_after_request(pid, client):
    """Sends a request and SIGSTOP while the main thread of `pid` waits for this thread's core."""
    cores = os.sched_getaffinity(0)
    core = random.choice(sorted(cores))
    for thread_id in (0, pid):
        os.sched_setaffinity(thread_id, {core})
    os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
    client.send_request(READ, 0, BLOCK_SIZE)
    os.kill(pid, signal.SIGSTOP)
    os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))
    for thread_id in (0, pid):
        os.sched_setaffinity(thread_id, cores)


@register_case(timeout=330)
def long_pause_during_outage():
    """node1's network fails for 5 s as a pause of 62 s begins, just when `epoll_wait` returns."""
    cluster = RoutedCluster()
    cluster.create_volume()
    Guest(cluster.nodes["node1"].nbd_socket, interval=0.002)
    for _ in range(3):
        client = cluster.connect_client()
        time.sleep(11)
        cluster.impair_paths("node1", ["node2", "node3"])
        time.sleep(0.5)
        pause_after_request(cluster.nodes["node1"].pid, client)
        time.sleep(5)
        set_firewall_rules()
        time.sleep(57)
        cluster.signal_nodes(signal.SIGCONT, "node1")
        time.sleep(3)
        client.close()
        lines = cluster.search_logs("panicked at")
        check_promise(not lines, f"the resumed node logged {lines}")
        assert cluster.is_node_running("node1")
