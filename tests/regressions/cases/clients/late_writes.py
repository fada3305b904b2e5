"""The writes of a closed connection take effect in order, or never."""

import contextlib
import random
import shlex
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import (
    BLOCK_SIZE,
    MIB,
    build_block,
    build_blocks,
    count_wrong_blocks,
)
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.nbd_client import FLAG_NO_HOLE, TRIM, WRITE, WRITE_ZEROES, NbdClient
from harness.network import Proxy, set_firewall_rules
from harness.processes import run_command, start_thread
from harness.verdicts import check_promise, register_case, require_condition


@register_case("plain", "handover", "with_id")
def retransmission_after_other_client(variant):
    """A job loses its network and is killed. Its kernel retransmits after a second job has written."""
    run_command("ip", "link", "set", "lo", "mtu", "1500")
    cluster, indexes = DevCluster(), range(256)
    cluster.create_volume()
    address = cluster.get_tcp_address("node1")
    first = NbdClient(
        address,
        "disk@first" if variant == "with_id" else "disk",
        source_host="127.77.0.1",
    )
    # SO_SNDBUFFORCE. The kernel doubles it to the size that autotuning reaches.
    first.socket.setsockopt(socket.SOL_SOCKET, 32, 2 * MIB)
    if variant != "with_id":
        first.write_block(0)
    port = first.socket.getsockname()[1]
    set_firewall_rules(f"tcp sport {port} drop", f"tcp dport {port} drop")
    for index in indexes:
        first.send_request(WRITE, index * BLOCK_SIZE, build_block("older", index))
    first.close()
    # Silence does not move the role, so another address needs a handover.
    if variant == "handover":
        cluster.run_cli("volume handover disk")
    second_host = "127.77.0.1" if variant == "plain" else "127.77.0.2"
    with NbdClient(address, "disk", source_host=second_host) as second:
        second.write(0, build_blocks("newer", indexes))
    time.sleep(2)
    # On an unlimited loopback device, the FIN follows the data within a millisecond.
    run_command(
        *shlex.split("tc qdisc add dev lo root tbf rate 200mbit burst 64k latency 20ms")
    )
    set_firewall_rules()
    time.sleep(6)
    counts = count_wrong_blocks(cluster.connect_client("node2"), ["newer"], indexes)
    check_promise(not counts, f"acknowledged blocks read as {counts}")


@register_case("open_connection", "proxy", "proxy_and_tag")
def resend_without_id(variant):
    """A client closes a stalled connection, repeats its write on another, and overwrites the block."""
    cluster = DevCluster()
    cluster.create_volume()
    address = cluster.get_tcp_address("node1")
    proxy = Proxy(address) if variant.startswith("proxy") else None
    export = "disk+job" if variant == "proxy_and_tag" else "disk"
    first = NbdClient(proxy.address if proxy else address, export)
    first.write_block(0)
    second = None if proxy else NbdClient(address, "disk")
    if proxy:
        [connection] = proxy.connections
        connection.is_forwarding.clear()
        connection.close_delay = (
            0.5  # The close crosses the same slow path as the data.
        )
    else:
        set_firewall_rules(f"tcp sport {first.socket.getsockname()[1]} drop")
    first.send_request(WRITE, 0, build_block("older", 0))
    time.sleep(0.5)
    first.close()
    second = second or NbdClient(proxy.address, export)
    second.write_block(0, "older")
    second.write_block(0, "newer")
    if proxy:
        connection.is_forwarding.set()
    set_firewall_rules()
    time.sleep(5)
    label = cluster.connect_client("node2").read_label(0)
    check_promise(
        label == "newer", f"the block reads as {label!r} after 'newer' was acknowledged"
    )


@register_case("full", "slow")
def orphaned_writes_precede_next_handshake(fault):
    """A client closes with writes that cannot finish. 4 s later it connects to the same node again."""
    cluster, indexes = (
        DevCluster(disk=VOLATILE_DISK if fault == "slow" else None),
        range(1024),
    )
    cluster.create_volume(size="16MiB")
    client = cluster.connect_at_controller("node1", "disk@guest")
    if fault == "full":
        cluster.edit_config(r"\[hosts.node2\]", '[hosts.node2]\ncapacity = "70MiB"')
        client.write(8 * MIB, build_blocks("filler", indexes))
        cluster.restart_nodes("node2")
        require_condition(
            lambda: cluster.get_metrics("node2").get("qvol_disk_full"),
            20,
            "a full disk",
        )
        time.sleep(2)
        cluster.kill_nodes("node3")
    time.sleep(3)
    for disk in cluster.disks.values():
        disk.send_command("io_delay 400000")
    for first in indexes[::64]:
        client.send_request(
            WRITE,
            first * BLOCK_SIZE,
            build_blocks("orphaned", range(first, first + 64)),
        )
    time.sleep(0.3)
    client.close()
    time.sleep(4)

    def connect_and_read():
        second = cluster.connect_client("node1", "disk@guest", 60)
        return second, second.read_label(indexes[-1])

    future = ThreadPoolExecutor().submit(connect_and_read)
    time.sleep(5)
    if fault == "full":
        cluster.start_nodes("node3")
    for disk in cluster.disks.values():
        disk.send_command("io_delay 0")
    second, first_label = future.result(30)
    time.sleep(5)
    second_label = second.read_label(indexes[-1])
    check_promise(
        first_label == second_label,
        f"the only connection read {first_label!r}, then {second_label!r}",
    )


@register_case()
def write_before_disconnect_takes_effect():
    """The TCP client has a second, idle connection."""
    cluster = DevCluster()
    cluster.create_volume()
    writer = NbdClient(cluster.get_tcp_address("node1"), "disk@tool")
    writer.write_block(0, "older")
    with NbdClient(cluster.get_tcp_address("node1"), "disk@tool"):
        writer.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        writer.send_request(WRITE, 0, build_block("newer", 0))
        writer.disconnect()
        time.sleep(2)
        label = cluster.connect_client().read_label(0)
    check_promise(
        label == "newer",
        f"the block reads as {label!r} after a write of 'newer' and NBD_CMD_DISC",
    )


@register_case("staggered", "trims", core_count=2)
def write_zeroes_beside_other_connections(variant):
    """The TCP connections of one client write distinct blocks of one region."""
    cluster, results = DevCluster(), []
    cluster.run_cli(
        "volume create disk --size 1TiB --nodes node1,node2,node3 --allow-oversize"
    )
    address = cluster.get_tcp_address("node1")
    client, *others = [NbdClient(address, "disk+job", 100) for _ in range(7)]
    client.write(client.size - 4096, b"x" * 4096)

    def build_request(index):
        if index == 0 or variant != "trims":
            block = 230_000 + index * 2048 + random.randrange(2048)
            return WRITE, block * 4096, b"x" * 4096
        return TRIM, (index * 100_000 + random.randrange(60) * 2) * MIB, 256 << 10

    def send_requests(index):
        while not results:
            requests = [build_request(index) for _ in range(1024)]
            others[index].complete_requests(requests, 256)

    other_count, request_count = (6, 1) if variant == "trims" else (3, 8)
    threads = [start_thread(send_requests, it) for it in range(other_count)]
    time.sleep(2)
    try:
        for index in range(request_count):
            client.send_request(WRITE_ZEROES, index * 64 * MIB, 48 * MIB, FLAG_NO_HOLE)
            time.sleep(0.15)
        results += [client.receive_reply().errno for _ in range(request_count)]
    except OSError as error:
        results.append(error)
    for thread in threads:
        thread.join()
    check_promise(not any(results), f"WRITE_ZEROES gave {results}")


@register_case()
def writes_in_socket_of_node_that_was_paused_before():
    """node1's protocol time lags its uptime. The client's FIN waits behind its unread writes."""
    cluster = DevCluster(4)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    cluster.signal_nodes(signal.SIGSTOP, "node1")
    time.sleep(5)
    cluster.signal_nodes(signal.SIGCONT, "node1")
    client = NbdClient(cluster.get_tcp_address("node1"), "disk")
    client.read_label(0)
    cluster.signal_nodes(signal.SIGSTOP, "node1")
    client.socket.settimeout(0.2)
    with contextlib.suppress(TimeoutError):
        for index in range(2048):
            client.send_request(WRITE, index * BLOCK_SIZE, build_block("older", index))
    client.close()
    other = NbdClient(cluster.get_tcp_address("node2"), "disk")
    other.write_block(0, "newer")
    other.disconnect()
    time.sleep(0.2)
    cluster.signal_nodes(signal.SIGCONT, "node1")
    time.sleep(3)
    label = cluster.try_read_label("node2")
    check_promise(label == "newer", f"the block reads as {label!r} after 'newer'")
