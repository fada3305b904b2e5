"""A TCP client with unread replies outlasts an outage of 40 s, also soon after another."""

import time

from cases.clients.silent_connections import (
    ADDRESS,
    DROP_RULE,
    count_server_connections,
)
from harness.guests import start_cluster
from harness.nbd_client import READ, NbdClient
from harness.network import set_firewall_rules
from harness.verdicts import check_promise, register_case


def drop_packets(seconds):
    start_time = time.monotonic()
    set_firewall_rules(DROP_RULE)
    time.sleep(max(0, start_time + seconds - time.monotonic()))
    set_firewall_rules()


@register_case("repeated", "control")
def outage_with_unread_replies(variant):
    """An outage of 40 s starts 6.2 s after one of 14 s, which the control omits."""
    start_cluster()
    clients = [NbdClient(ADDRESS, "disk") for _ in range(8)]
    for client in clients:
        client.send_request(READ, 0, 256 * 1024)
        time.sleep(1 / 8)
    time.sleep(4)
    if variant == "repeated":
        drop_packets(14)
        time.sleep(6.2)
    assert count_server_connections() == len(clients)
    drop_packets(40)
    time.sleep(5)
    closed_count = len(clients) - count_server_connections()
    check_promise(not closed_count, f"after an outage of 40 s, {closed_count=}")
