"""A TCP connection outlasts 40 s in which its client answers nothing, and is closed within 70 s."""

import time

from harness.blocks import MIB
from harness.guests import start_cluster
from harness.nbd_client import READ, NbdClient
from harness.network import set_firewall_rules
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until

ADDRESS = ("127.88.0.4", 10809)
DROP_RULE = "ip daddr 127.88.0.4 tcp dport 10809 drop"


def count_server_connections():
    result = run_command("ss", "-Htn", "state", "established", "src 127.88.0.4:10809")
    return len(result.stdout.splitlines())


@register_case()
def dead_client_with_unread_reply():
    """It needs Linux 6.15, for TCP_RTO_MAX_MS."""
    start_cluster()
    client = NbdClient(ADDRESS, "disk@vm")
    client.write(0, b"1" * 8 * MIB)
    client.send_request(READ, 0, 8 * MIB)
    time.sleep(3)
    set_firewall_rules(DROP_RULE)
    assert count_server_connections() == 1
    wait_until(lambda: not count_server_connections(), 70, 1)
    connection_count = count_server_connections()
    check_promise(not connection_count, f"after 70 s, {connection_count=}")


@register_case("idle", "unacknowledged_reply")
def outage_ends_just_before_timeout(variant):
    """An outage of 40 s starts at different phases of 8 connections' keepalives."""
    start_cluster()
    clients = []
    for _ in range(8):
        clients.append(NbdClient(ADDRESS, "disk"))
        time.sleep(1 / 8)
    start_time = time.monotonic()
    set_firewall_rules("ip saddr 127.88.0.4 tcp sport 10809 drop")
    if variant == "unacknowledged_reply":
        for client in clients:
            client.send_request(READ, 0, 4096)
    set_firewall_rules("ip saddr 127.88.0.4 ip daddr 127.88.0.4 drop")
    time.sleep(max(0, start_time + 40 - time.monotonic()))
    set_firewall_rules()
    seconds = time.monotonic() - start_time
    time.sleep(15)
    closed_count = len(clients) - count_server_connections()
    check_promise(not closed_count, f"after {seconds=:.1f}, {closed_count=}")
