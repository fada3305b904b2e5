#!/usr/bin/env python3
"""Sums up the `qvol bench --json` reports of many machines. Fails unless every one passed."""

import argparse
import json
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

Report = dict[str, Any]


def format_distribution(values: list[float]) -> str:
    if not values:
        return "none"
    ordered = sorted(values)
    median, p99 = (
        ordered[int(fraction * (len(ordered) - 1))] for fraction in (0.5, 0.99)
    )
    return f"min {ordered[0]:.2f}, median {median:.2f}, p99 {p99:.2f}, max {ordered[-1]:.2f}"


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
        print(
            unix_time,
            writes,
            reads,
            round(max(stalls)),
            sum(stall > 100 for stall in stalls),
        )


def print_summary(reports: list[Report], since: float | None) -> None:
    volumes = [volume for report in reports for volume in report["volumes"]]
    print(f"hosts: {len(reports)}, volumes: {len(volumes)}")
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
    stalls = [volume["longest_stall_ms"] for volume in volumes]
    print(f"longest stall in ms by volume: {format_distribution(stalls)}")
    if since is not None:
        times = [volume["first_write_unix_time"] for volume in volumes]
        delays = [time - since for time in times if time is not None]
        print(
            f"seconds to the first write, {len(delays)} volumes: {format_distribution(delays)}"
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, metavar="REPORT")
    parser.add_argument(
        "--timeline", action="store_true", help="also print each second"
    )
    parser.add_argument(
        "--since", type=float, metavar="UNIX_TIME", help="when the nodes were started"
    )
    arguments = parser.parse_args()
    texts = {path: path.read_text() for path in arguments.paths}
    reports = {path: json.loads(text) for path, text in texts.items() if text}
    print_summary(list(reports.values()), arguments.since)
    if arguments.timeline:
        print_timeline(list(reports.values()))
    failed = [
        path for path in texts if path not in reports or not reports[path]["passed"]
    ]
    for path in failed:
        print(f"failed or unfinished: {path}", file=sys.stderr)
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
