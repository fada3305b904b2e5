#!/usr/bin/env python3
"""Record this machine's own stalls, so that summarize.py can tell them from qvol's.

Prints a JSON line for each late wake-up, slow disk write and slow or lost UDP echo, and each
kind's median every 2 s. Each peer must run this too. Ends after --seconds.
"""

import argparse
import itertools
import json
import os
import socket
import statistics
import struct
import time
from collections import defaultdict
from pathlib import Path
from threading import Thread

INTERVAL_SECONDS = 0.02
MIN_STALL_SECONDS = 0.03
ECHO_TIMEOUT_SECONDS = 3
MEDIAN_INTERVAL_SECONDS = 2
# Whether the datagram is a reply, and its request's number.
ECHO_FORMAT = struct.Struct("?Q")

durations: dict[str, list[float]] = defaultdict(list)


def print_record(record: dict[str, str | float | None]) -> None:
    os.write(1, f"{json.dumps(record)}\n".encode())


def report_medians() -> None:
    record: dict[str, str | float | None] = {"time": round(time.time(), 1)}
    for kind in list(durations):
        record[kind] = round(statistics.median(durations.pop(kind)) * 1000, 2)
    print_record(record)


def record_duration(kind: str, start: float, peer: str | None = None) -> None:
    end = time.time()
    durations[kind].append(end - start)
    if end - start >= MIN_STALL_SECONDS:
        start, end = round(start, 3), round(end, 3)
        print_record({"kind": kind, "start": start, "end": end, "peer": peer})


def sleep_one_interval() -> None:
    due_time = time.time() + INTERVAL_SECONDS
    time.sleep(INTERVAL_SECONDS)
    record_duration("scheduler", due_time)


def probe_disk(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o600)
    while True:
        start = time.time()
        os.pwrite(descriptor, bytes(4096), 0)
        record_duration("disk", start)
        sleep_one_interval()


class NetworkProbe:
    def __init__(self, port: int) -> None:
        self.port = port
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind(("", port))
        self.pending: dict[int, tuple[float, str]] = {}

    def send_requests(self, peers: list[str]) -> None:
        addresses = {peer: socket.gethostbyname(peer) for peer in peers}
        expired_offset = round(ECHO_TIMEOUT_SECONDS / INTERVAL_SECONDS)
        for number, peer in enumerate(itertools.cycle(peers)):
            self.pending[number] = (time.time(), peer)
            request = ECHO_FORMAT.pack(False, number)
            self.socket.sendto(request, (addresses[peer], self.port))
            if lost := self.pending.pop(number - expired_offset, None):
                record_duration("loss", *lost)
            sleep_one_interval()

    def receive_datagrams(self) -> None:
        while True:
            datagram, address = self.socket.recvfrom(ECHO_FORMAT.size)
            if len(datagram) != ECHO_FORMAT.size:
                continue
            is_reply, number = ECHO_FORMAT.unpack(datagram)
            if not is_reply:
                self.socket.sendto(ECHO_FORMAT.pack(True, number), address)
            elif request := self.pending.pop(number, None):
                record_duration("network", *request)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk under test")
    parser.add_argument("peers", nargs="+", metavar="PEER")
    parser.add_argument("--port", type=int, default=7410)
    parser.add_argument("--seconds", type=float, default=300)
    arguments = parser.parse_args()
    network = NetworkProbe(arguments.port)
    Thread(target=probe_disk, args=[arguments.directory / "probe"], daemon=True).start()
    Thread(target=network.receive_datagrams, daemon=True).start()
    Thread(target=network.send_requests, args=[arguments.peers], daemon=True).start()
    for _ in range(round(arguments.seconds / MEDIAN_INTERVAL_SECONDS)):
        time.sleep(MEDIAN_INTERVAL_SECONDS)
        report_medians()


if __name__ == "__main__":
    main()
