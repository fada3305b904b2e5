#!/usr/bin/python3
"""Checks a record against the promises in docs/guarantees.md."""

import argparse
import copy
import errno
import heapq
import sys
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from history import READ_KINDS, Event, read_events
from rate_limits import RateLimit
from registers import Registers
from stalls import StallTracker

STALL_LIMIT_SECONDS = 10.0


@dataclass
class Request:
    client: str
    kind: str
    sectors: range
    is_fenced: bool
    is_read_back: bool
    lacks_majority: bool
    is_after_delete: bool
    floors: list[int] = field(default_factory=list)


class Checker:
    """Has one `handle_` method for each event of the record."""

    def __init__(self, stall_limit_seconds: float) -> None:
        self.stall_limit_seconds = stall_limit_seconds
        self.now = 0.0
        self.violations: list[tuple[str, str]] = []
        self.counts: Counter[str] = Counter()
        self.stalls = StallTracker()
        self.volumes: dict[str, Registers] = {}
        self.snapshots: dict[str, Registers] = {}
        self.client_volumes: dict[str, str] = {}
        self.requests: dict[int, Request] = {}
        self.displaced_clients: set[str] = set()
        self.fenced_clients: set[str] = set()
        self.standby_clients: set[str] = set()
        self.volumes_without_majority: set[str] = set()
        self.deleting_volumes: set[str] = set()
        self.deleted_volumes: set[str] = set()
        self.read_back_volumes: set[str] = set()
        self.unread_sectors: dict[str, set[int]] = {}
        self.unwritten_volumes: set[str] = set()
        self.rate_limits: dict[str, RateLimit] = {}

    def check_events(self, events: Iterable[Event]) -> None:
        for self.now, name, *arguments in events:
            getattr(self, f"handle_{name}")(*arguments)
        self.stalls.finish(self.now)
        for seconds, client, end_time in self.stalls.list_longest():
            if seconds > self.stall_limit_seconds:
                self.report(
                    "stall", f"{client} waited {seconds:.1f} s, until {end_time:.1f}"
                )
        for volume, sectors in self.unread_sectors.items():
            if sectors:
                self.report(
                    "incomplete",
                    f"{len(sectors)} sectors of {volume} were not read back",
                )
        if self.unwritten_volumes or not self.volumes:
            self.report(
                "incomplete",
                f"no acknowledged write to {sorted(self.unwritten_volumes)}",
            )

    def report(self, rule: str, text: str) -> None:
        self.violations.append((rule, f"at {self.now:.3f}: {text}"))

    def handle_volume(self, name: str, sector_count: int) -> None:
        self.volumes[name] = Registers(sector_count)
        self.unread_sectors[name] = set(range(sector_count))
        self.unwritten_volumes.add(name)

    def handle_limit(self, volume: str, iops: int, bytes_per_second: int) -> None:
        self.rate_limits.pop(volume, None)
        if iops or bytes_per_second:
            self.rate_limits[volume] = RateLimit(iops, bytes_per_second, self.now)

    def handle_open(self, client: str, volume: str) -> None:
        self.client_volumes[client] = volume
        self.stalls.open_client(client, self.now)

    def handle_close(self, client: str) -> None:
        self.stalls.close_client(client, self.now)

    def handle_refuse(self, client: str) -> None:
        """Any other client's refusals count as a stall."""
        self.counts["refused handshakes"] += 1
        if client in self.displaced_clients:
            self.stalls.record_answer(client, self.now)

    def handle_outage(self, clients: list[str]) -> None:
        self.stalls.set_blocked_clients(set(clients), self.now)

    def handle_no_majority(self, volumes: list[str]) -> None:
        self.volumes_without_majority = set(volumes)
        self.counts["majority losses"] += len(volumes)
        for request in self.requests.values():
            request.lacks_majority &= self.client_volumes[request.client] in volumes

    def handle_standby(self, clients: list[str]) -> None:
        self.standby_clients = set(clients)

    def handle_displace(self, client: str) -> None:
        self.displaced_clients.add(client)

    def handle_fence(self, client: str) -> None:
        self.fenced_clients.add(client)

    def handle_unfence(self, client: str) -> None:
        self.displaced_clients.remove(client)
        self.fenced_clients.remove(client)

    def handle_recover(self, volume: str, new_volume: str) -> None:
        self.handle_volume(new_volume, len(self.volumes[volume].floors))
        self.volumes[new_volume] = copy.deepcopy(self.volumes[volume])

    def handle_snapshot(self, volume: str, snapshot: str) -> None:
        self.snapshots[snapshot] = copy.deepcopy(self.volumes[volume])

    def handle_clone(self, snapshot: str, volume: str) -> None:
        self.volumes[volume] = copy.deepcopy(self.snapshots[snapshot])
        self.unread_sectors[volume] = set(range(len(self.volumes[volume].floors)))

    def handle_delete(self, volume: str) -> None:
        self.deleting_volumes.add(volume)

    def handle_deleted(self, volume: str) -> None:
        self.deleted_volumes.add(volume)
        self.unread_sectors[volume].clear()

    def handle_read_back(self, *volumes: str) -> None:
        self.read_back_volumes.update(volumes or self.volumes)

    def handle_violation(self, text: str) -> None:
        self.report("scenario", text)

    def handle_note(self, text: str) -> None:
        pass

    def handle_begin(
        self, request_id: int, client: str, kind: str, first: int, count: int
    ) -> None:
        volume = self.client_volumes[client]
        request = Request(
            client,
            kind,
            range(first, first + count),
            is_fenced=kind not in READ_KINDS and client in self.fenced_clients,
            is_read_back=volume in self.read_back_volumes and kind == "read",
            lacks_majority=volume in self.volumes_without_majority,
            is_after_delete=volume in self.deleted_volumes,
        )
        self.requests[request_id] = request
        self.stalls.begin_request(client, request_id, self.now)
        if limit := self.rate_limits.get(volume):
            limit.begin_request(request_id, kind, count, self.now)
        if kind in READ_KINDS:
            request.floors = self.volumes[volume].begin_read(request.sectors)
        elif not request.is_fenced:
            self.volumes[volume].begin_write(
                request_id, request.sectors, kind != "write"
            )

    def handle_end(
        self, request_id: int, error: int, runs: list[list[int]] | None
    ) -> None:
        request = self.requests.pop(request_id)
        volume = self.client_volumes[request.client]
        label = f"{request.kind} {request_id} of {request.client}"
        is_refused = error == errno.EPERM and request.client in self.displaced_clients
        if volume in self.deleting_volumes:
            is_refused = error in (errno.EPERM, errno.EIO)
        self.stalls.end_request(
            request.client, request_id, error == 0 or is_refused, self.now
        )
        limit = self.rate_limits.get(volume)
        if limit and (problem := limit.end_request(request_id, error == 0, self.now)):
            self.report("limit", f"{label}: {problem}")
        if error:
            self.counts[errno.errorcode[error]] += 1
            if error != errno.ENOTCONN and not is_refused:
                self.report("error", f"{label} failed with {errno.errorcode[error]}")
            return
        self.counts[request.kind] += 1
        if request.lacks_majority:
            self.report("majority", f"{label} succeeded without a majority")
        if request.is_after_delete:
            self.report("deletion", f"{label} succeeded after its volume's deletion")
        elif request.is_fenced:
            self.report("fencing", f"{label} succeeded although its client is fenced")
        elif request.kind not in READ_KINDS:
            self.volumes[volume].acknowledge_write(request_id, request.sectors)
            self.unwritten_volumes.discard(volume)
            if request.client in self.standby_clients:
                self.report("writer", f"{label} succeeded beside a live writer")
        else:
            if problem := self.volumes[volume].end_read(
                request.sectors, request.floors, runs or []
            ):
                self.report("data", f"{label}: {problem}")
            if request.is_read_back:
                self.unread_sectors[volume].difference_update(request.sectors)


def check_record(
    path: Path,
    stall_limit_seconds: float = STALL_LIMIT_SECONDS,
    outages: Iterable[list[float]] = (),
    violations: Iterable[tuple[str, str]] = (),
) -> bool:
    """Prints the verdict. Every client may block in each (start, end) of `outages`.

    `violations` are the (rule, text) of checks outside the record.
    """
    clients = (
        [event[2] for event in read_events(path) if event[1] == "open"]
        if outages
        else []
    )
    outage_events: list[Event] = []
    for start_time, end_time in sorted(outages):
        outage_events += [[start_time, "outage", clients], [end_time, "outage", []]]
    checker = Checker(stall_limit_seconds)
    checker.violations += violations
    checker.check_events(
        heapq.merge(read_events(path), outage_events, key=lambda event: event[0])
    )
    print(
        ", ".join(f"{name}: {count}" for name, count in sorted(checker.counts.items()))
    )
    for seconds, client, end_time in checker.stalls.list_longest()[:3]:
        print(f"longest stall of {client}: {seconds:.2f} s, until {end_time:.1f}")
    for rule, text in checker.violations[:20]:
        print(f"VIOLATION ({rule}) {text}")
    print(
        f"FAILED: {len(checker.violations)} violations"
        if checker.violations
        else "PASSED"
    )
    return not checker.violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "--stall-limit", type=float, default=STALL_LIMIT_SECONDS, metavar="SECONDS"
    )
    parser.add_argument(
        "--outage",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("START", "END"),
        help="Unix times between which a majority or a frontend was down; may be repeated",
    )
    arguments = parser.parse_args()
    sys.exit(
        not check_record(arguments.record, arguments.stall_limit, arguments.outage)
    )


if __name__ == "__main__":
    main()
