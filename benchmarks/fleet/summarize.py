#!/usr/bin/env python3
"""Sum up one step's results from every host of fleet.sh. Fails unless every host passed."""

import argparse
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from urllib.parse import urlparse

from results import Host, Report, format_distribution

MAX_STALL_MS = 100


def get_volume_name(volume: Report) -> str:
    return str(urlparse(volume["uri"]).path.lstrip("/"))


def print_timeline(reports: list[Report]) -> None:
    seconds: dict[int, list[Report]] = defaultdict(list)
    for report in reports:
        for second in report["timeline"]:
            seconds[round(second["unix_time"])].append(second)
    print(
        "unix time, writes, reads, longest stall in ms, hosts with a stall over 100 ms"
    )
    for unix_time, entries in sorted(seconds.items()):
        stalls = [entry["longest_stall_ms"] for entry in entries]
        writes, reads = (
            sum(entry[key] for entry in entries)
            for key in ("write_count", "read_count")
        )
        slow_count = sum(stall > MAX_STALL_MS for stall in stalls)
        print(unix_time, writes, reads, round(max(stalls)), slow_count)


def print_totals(reports: list[Report]) -> None:
    print(f"hosts: {len(reports)}")
    for key in (
        "writes_per_second",
        "reads_per_second",
        "error_count",
        "verified_count",
        "mismatch_count",
    ):
        print(f"{key}: {sum(report[key] for report in reports):,.0f}")
    for percentile in ("p50_ms", "p99_ms"):
        latencies = [
            report["write_latency"][percentile]
            for report in reports
            if report["write_count"]
        ]
        print(f"write latency {percentile} by host: {format_distribution(latencies)}")


def print_stalls(reports: dict[Host, Report], replicas: dict[str, list[Host]]) -> None:
    """Leave out the volumes whose own host, with frontend and controller, had a fault."""
    stalls: list[float] = []
    causes: dict[str, list[float]] = defaultdict(list)
    for host, report in reports.items():
        start = report["start_unix_time"]
        times = host.list_event_times("STOP", "KILL")
        if any(start < time < start + report["duration_s"] for time in times):
            continue
        for volume in report["volumes"]:
            stall, end = (
                volume["longest_stall_ms"],
                volume["longest_stall_end_unix_time"],
            )
            stalls.append(stall)
            if stall > MAX_STALL_MS and replicas:
                hosts = [host, *replicas[get_volume_name(volume)]]
                causes[find_cause(hosts, end - stall / 1000, end)].append(stall)
    print(f"longest stall in ms, {len(stalls)} volumes: {format_distribution(stalls)}")
    for cause, values in sorted(causes.items()):
        print(f"  {len(values)} over 100 ms, {cause}: {format_distribution(values)}")


def find_cause(hosts: list[Host], start: float, end: float) -> str:
    """Name the kind of probe that was stalled on one of `hosts` for half of the period."""
    seconds: Counter[tuple[Host, str]] = Counter()
    for host in set(hosts):
        for stall in host.list_stalls(start, end):
            # A lost echo says only that one datagram was dropped.
            if stall["kind"] != "loss":
                seconds[host, stall["kind"]] += stall["end"] - stall["start"]
    kinds = {kind for (_, kind), total in seconds.items() if total >= (end - start) / 2}
    # A late wake-up also delays the other probes.
    for kind in ("scheduler", "disk", "network"):
        if kind in kinds:
            return f"beside a {kind} stall"
    return "unexplained"


def print_time_to_writable(
    reports: dict[Host, Report], replicas: dict[str, list[Host]]
) -> None:
    """Count from the later start of the guest's node and of the second replica's."""
    starts = {host: host.list_event_times("start")[-1] for host in reports}
    delays = []
    for host, report in reports.items():
        for volume in report["volumes"]:
            members = replicas[get_volume_name(volume)]
            majority_start = sorted(starts[it] for it in members if it in starts)[1]
            if time := volume["first_write_unix_time"]:
                delays.append(time - max(starts[host], majority_start))
    print(f"seconds to writable, {len(delays)} volumes: {format_distribution(delays)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("label", help="such as rate-2000, faults, boot or verify")
    parser.add_argument("directories", nargs="+", type=Path, metavar="RESULTS")
    parser.add_argument("--timeline", action="store_true", help="print each second")
    parser.add_argument(
        "--volumes",
        type=Path,
        help="the output of `volume list --json`, to explain stalls and time the boot",
    )
    arguments = parser.parse_args()
    hosts = {directory.name: Host(directory) for directory in arguments.directories}
    volumes = json.loads(arguments.volumes.read_text()) if arguments.volumes else []
    replicas = {
        volume["name"]: [
            hosts[replica["node"]]
            for replica in volume["replicas"]
            if replica["node"] in hosts
        ]
        for volume in volumes
    }
    reports = {
        host: report
        for host in hosts.values()
        if (report := host.load_report(arguments.label))
    }
    print_totals(list(reports.values()))
    print_stalls(reports, replicas)
    if arguments.label == "boot" and replicas:
        print_time_to_writable(reports, replicas)
    if arguments.timeline:
        print_timeline(list(reports.values()))
    failed = [it for it in hosts.values() if not reports.get(it, {}).get("passed")]
    for host in failed:
        print(f"failed or unfinished: {host.directory}", file=sys.stderr)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
