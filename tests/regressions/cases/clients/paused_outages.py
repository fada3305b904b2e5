"""A TCP connection is closed only after over 40 s in which the client's kernel answers nothing."""

import time

from harness.blocks import MIB
from harness.guests import start_cluster
from harness.nbd_client import READ, NbdClient
from harness.network import set_firewall_rules
from harness.verdicts import check_promise, register_case


@register_case("30")
def paused_writer_survives_outage(pause_seconds):
    """An outage of 14 s follows `pause_seconds` with unread replies."""
    start_cluster()
    writer = NbdClient(("127.88.0.4", 10809), "disk@vm")
    writer.write(0, b"1" * 8 * MIB)
    writer.send_request(READ, 0, 8 * MIB)
    time.sleep(int(pause_seconds))
    set_firewall_rules("ip saddr 127.88.0.4 ip daddr 127.88.0.4 drop")
    time.sleep(14)
    set_firewall_rules()
    outcome = writer.try_write_block(0)
    check_promise(outcome == "done", f"the write after the outage gave {outcome!r}")
