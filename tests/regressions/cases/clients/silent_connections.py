"""A TCP connection is closed after 30 s in which its client answers nothing."""

import time

from cases.writer.migration_faults import start_cluster
from harness.blocks import MIB
from harness.nbd_client import READ, NbdClient
from harness.network import set_firewall_rules
from harness.processes import run_command
from harness.verdicts import check_promise, register_case

ADDRESS = ("127.88.0.4", 10809)
DROP_RULE = "ip daddr 127.88.0.4 tcp dport 10809 drop"


def count_server_connections():
    result = run_command("ss", "-Htn", "state", "established", "src 127.88.0.4:10809")
    return len(result.stdout.splitlines())


@register_case()
def dead_client_with_unread_reply():
    """The check allows 2 s for the granularity of the kernel's timers."""
    start_cluster()
    client = NbdClient(ADDRESS, "disk@vm")
    client.write(0, b"1" * 8 * MIB)
    client.send_request(READ, 0, 8 * MIB)
    time.sleep(3)
    set_firewall_rules(DROP_RULE)
    assert count_server_connections() == 1
    time.sleep(32)
    connection_count = count_server_connections()
    check_promise(not connection_count, f"after 32 s, {connection_count=}")


@register_case("idle", "unacknowledged_reply")
def outage_ends_just_before_timeout(variant):
    """An outage of 29.5 s starts at different phases of 8 connections' keepalives."""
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
    time.sleep(max(0, start_time + 29.5 - time.monotonic()))
    set_firewall_rules()
    seconds = time.monotonic() - start_time
    time.sleep(3)
    closed_count = len(clients) - count_server_connections()
    check_promise(not closed_count, f"after {seconds=:.1f}, {closed_count=}")
