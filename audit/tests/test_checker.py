"""The checker accepts legal histories, and rejects each kind of illegal one."""

import errno
import unittest

from checker import Checker
from registers import Registers
from sectors import (
    CORRUPT,
    UNKNOWN,
    ZERO,
    decode_extents,
    decode_sectors,
    encode_sectors,
)


def begin_request(request_id, kind, client="writer"):
    return [["begin", request_id, client, kind, 0, 1]]


def end_request(request_id, error=0, value=None):
    return [["end", request_id, error, None if value is None else [[value, 1]]]]


def write_sector(request_id, kind="write", error=0, client="writer"):
    return begin_request(request_id, kind, client) + end_request(request_id, error)


def read_sector(request_id, value, kind="read"):
    return begin_request(request_id, kind, "reader") + end_request(request_id, 0, value)


def advance_time(seconds):
    return [["advance_time", seconds]]


def list_violations(steps, final_value):
    """Checks `steps` on a one-sector volume that holds write 1, then reads `final_value` back."""
    steps = [
        ["volume", "v", 1],
        ["open", "writer", "v"],
        ["open", "reader", "v"],
        *write_sector(1),
        *steps,
    ]
    if final_value is not None:
        steps += [["read_back"], *read_sector(99, final_value)]
    now, events = 0, []
    for step in steps:
        if step[0] == "advance_time":
            now += step[1]
        else:
            events.append([now, *step])
    checker = Checker(stall_limit_seconds=10)
    checker.check_events(events)
    return {rule for rule, _ in checker.violations}


LOST_CONNECTION = write_sector(2, error=errno.ENOTCONN)
DISPLACEMENT = [
    ["displace", "writer"],
    ["open", "new", "v"],
    *write_sector(3, client="new"),
    ["fence", "writer"],
]
REFUSALS = [
    *advance_time(6),
    *read_sector(40, UNKNOWN, "block_status"),
    ["refuse", "writer"],
    *advance_time(6),
]
OUTAGE = [
    ["outage", ["writer", "reader"]],
    *begin_request(2, "write"),
    *advance_time(60),
    ["outage", []],
]
# The reader stays on the old volume.
RECOVERY = [["recover", "v", "w"], ["open", "new", "w"]]
# The snapshot holds write 1, and the parent has write 2 before the clone exists.
CLONING = [
    ["snapshot", "v", "v/golden"],
    *write_sector(2),
    ["clone", "v/golden", "w"],
    ["open", "new", "w"],
]
DELETION = [["delete", "v"], ["deleted", "v"]]


def read_back_copy(value):
    return [
        ["read_back", "w"],
        *begin_request(50, "read", "new"),
        *end_request(50, 0, value),
        *write_sector(51, client="new"),
    ]


# Name: (steps, final value).
LEGAL_HISTORIES = {
    "overwrite": (write_sector(2), 2),
    "clone with its snapshot's write": (CLONING + read_back_copy(1), 2),
    "discard": (write_sector(2, "trim"), ZERO),
    "old value during a write": (
        begin_request(2, "write") + read_sector(3, 1) + read_sector(4, 2),
        2,
    ),
    "slow read of an old value": (
        begin_request(2, "read", "reader") + write_sector(3) + end_request(2, 0, 1),
        3,
    ),
    "unanswered write that is lost": (LOST_CONNECTION, 1),
    "unanswered write that takes effect": (LOST_CONNECTION + read_sector(3, 1), 2),
    "zeros from the older of two discards": (
        write_sector(2, "zero")
        + begin_request(3, "read", "reader")
        + write_sector(4)
        + write_sector(5, "zero", errno.ENOTCONN)
        + end_request(3, 0, ZERO),
        4,
    ),
    "block status reports data": (read_sector(2, UNKNOWN, "block_status"), 1),
    "standby client waits": (
        [
            ["standby", ["writer"]],
            *begin_request(2, "write"),
            ["standby", []],
            *end_request(2),
        ],
        2,
    ),
    "refused zombie": (DISPLACEMENT + write_sector(4, error=errno.EPERM), 3),
    "zombie whose handshakes are refused": (
        DISPLACEMENT + [["close", "new"]] + REFUSALS,
        3,
    ),
    "write after the fence was lifted": (
        DISPLACEMENT + [["unfence", "writer"]] + write_sector(4),
        4,
    ),
    "two volumes after a recovery": (
        RECOVERY + write_sector(2) + read_back_copy(1),
        2,
    ),
    "errors from a deleted volume": (DELETION + write_sector(2, error=errno.EIO), None),
    "reply 9 s after an outage": (OUTAGE + advance_time(9) + end_request(2), 2),
    "reply after the majority returns": (
        [
            ["no_majority", ["v"]],
            *begin_request(2, "write"),
            ["no_majority", []],
            *end_request(2),
        ],
        2,
    ),
}

# Name: (steps, final value, violated rule).
ILLEGAL_HISTORIES = {
    "clone without its snapshot's write": (CLONING + read_back_copy(ZERO), 2, "data"),
    "clone with its parent's later write": (CLONING + read_back_copy(2), 2, "data"),
    "image that shows through a discard": (
        CLONING + write_sector(3, "trim", client="new") + read_back_copy(1),
        2,
        "data",
    ),
    "clone that is not read back": (CLONING, 2, "incomplete"),
    "lost write": (write_sector(2), 1, "data"),
    "lost discard": (write_sector(2, "zero"), 1, "data"),
    "zeros from an empty replica": ([], ZERO, "data"),
    "zeros from an old discard": (
        write_sector(2, "trim") + write_sector(3),
        ZERO,
        "data",
    ),
    "corrupt sector": ([], CORRUPT, "data"),
    "value from the future": (read_sector(2, 3) + write_sector(3), 3, "data"),
    "new value, then old": (LOST_CONNECTION + read_sector(3, 2), 1, "data"),
    "unanswered write after its successor": (
        LOST_CONNECTION + write_sector(3),
        2,
        "data",
    ),
    "zombie's write in flight is applied late": (
        begin_request(2, "write") + DISPLACEMENT,
        2,
        "data",
    ),
    "refused write is applied": (
        DISPLACEMENT + write_sector(4, error=errno.EPERM),
        4,
        "data",
    ),
    "zombie is acknowledged": (DISPLACEMENT + write_sector(4), 3, "fencing"),
    "EPERM after the fence was lifted": (
        DISPLACEMENT + [["unfence", "writer"]] + write_sector(4, error=errno.EPERM),
        3,
        "error",
    ),
    "recovery loses a write": (
        write_sector(2) + RECOVERY + read_back_copy(1),
        2,
        "data",
    ),
    "old volume's write reaches the recovered one": (
        RECOVERY + write_sector(2) + read_back_copy(2),
        2,
        "data",
    ),
    "recovered volume is not read back": (
        RECOVERY + write_sector(2, client="new"),
        1,
        "incomplete",
    ),
    "read from a deleted volume": (DELETION + read_sector(2, 1), None, "deletion"),
    "write to a deleted volume": (DELETION + write_sector(2), None, "deletion"),
    "write without a majority": (
        [["no_majority", ["v"]], *write_sector(2), ["no_majority", []]],
        2,
        "majority",
    ),
    "block status reports a false hole": (
        read_sector(2, ZERO, "block_status"),
        1,
        "data",
    ),
    "block status instead of a read-back": (
        [["read_back"], *read_sector(2, UNKNOWN, "block_status")],
        None,
        "incomplete",
    ),
    "second writer": ([["standby", ["writer"]], *write_sector(2)], 2, "writer"),
    "scenario's check": ([["violation", "wrong size"]], 1, "scenario"),
    "EIO": (write_sector(2, error=errno.EIO), 1, "error"),
    "EPERM for the only writer": (write_sector(2, error=errno.EPERM), 1, "error"),
    "reply 11 s after an outage": (
        OUTAGE + advance_time(11) + end_request(2),
        2,
        "stall",
    ),
    "no reconnection": (LOST_CONNECTION + advance_time(11), 1, "stall"),
    "refused handshakes of the writer": (REFUSALS, 1, "stall"),
    "stall before an outage": (advance_time(11) + OUTAGE, 1, "stall"),
    "one request is never answered": (
        begin_request(2, "write")
        + advance_time(6)
        + write_sector(3)
        + read_sector(4, 3)
        + advance_time(6),
        3,
        "stall",
    ),
    "no read-back": ([], None, "incomplete"),
}


class CheckerTest(unittest.TestCase):
    def test_legal_histories_pass(self):
        for name, (steps, final_value) in LEGAL_HISTORIES.items():
            with self.subTest(name):
                self.assertEqual(list_violations(steps, final_value), set())

    def test_illegal_histories_fail(self):
        for name, (steps, final_value, rule) in ILLEGAL_HISTORIES.items():
            with self.subTest(name):
                self.assertEqual(list_violations(steps, final_value), {rule})

    def test_requests_above_a_limit_fail(self):
        for iops, bytes_per_second, interval, expected in [
            (100, 0, 0.01, set()),
            (100, 0, 0.009, {"limit"}),
            (0, 51200, 0.01, set()),
            (0, 51200, 0.002, {"limit"}),
            (0, 0, 0, set()),
        ]:
            # The idle time saves no more than the burst.
            steps = [
                ["close", "reader"],
                ["limit", "v", iops, bytes_per_second],
                *advance_time(5),
            ]
            for request_id in range(100, 1100):
                steps += write_sector(request_id) + advance_time(interval)
            self.assertEqual(list_violations(steps, None) - {"incomplete"}, expected)

    def test_torn_misplaced_and_foreign_sectors_are_corrupt(self):
        data = encode_sectors(7, 5, range(2))
        self.assertEqual(
            decode_sectors(data + bytes(512), 5, range(3)), [(7, 2), (ZERO, 1)]
        )
        self.assertEqual(
            decode_sectors(data[:-16] + bytes(16), 5, range(2)), [(7, 1), (CORRUPT, 1)]
        )
        self.assertEqual(decode_sectors(data, 5, range(1, 3)), [(CORRUPT, 2)])
        self.assertEqual(decode_sectors(data, 6, range(2)), [(CORRUPT, 2)])

    def test_extents_are_padded_or_truncated_to_the_request(self):
        extents = [1024, 3, 512, 0]
        self.assertEqual(
            decode_extents(extents, range(8, 13)), [(ZERO, 2), (UNKNOWN, 3)]
        )
        self.assertEqual(decode_extents(extents, range(8, 9)), [(ZERO, 1)])

    def test_a_write_may_be_torn_only_between_blocks(self):
        for written_count, is_legal in [(3, False), (8, True), (9, False), (16, True)]:
            registers, sectors = Registers(16), range(16)
            registers.begin_write(1, sectors, is_discard=False)
            runs = [[1, written_count], [ZERO, 16 - written_count]]
            problem = registers.end_read(sectors, registers.begin_read(sectors), runs)
            self.assertEqual(problem is None, is_legal, written_count)
