#!/usr/bin/env python3
"""Show what the machines did during one load of fleet.sh, or during the restart (`boot`)."""

import argparse
import json
import statistics
from collections import Counter, defaultdict
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from results import Host, Report, format_distribution
from usage import COLUMNS

Figures = dict[str, float]

SLOWEST_HOST_COUNT = 6


def measure_usage(host: Host, start: float, end: float) -> Figures:
    """Return each counter's increase for each second of the period."""
    rows = [list(map(float, line.split(","))) for line in host.read_lines("usage")]
    totals: Counter[str] = Counter()
    seconds = 0.0
    for before, after in pairwise(rows):
        if start <= (before[0] + after[0]) / 2 <= end:
            seconds += after[0] - before[0]
            for column, old, new in zip(COLUMNS, before[1:], after[1:]):
                totals[column] += max(0, round(new - old))
    return {f"{column}/s": total / seconds for column, total in totals.items()}


def measure_probes(host: Host, start: float, end: float) -> Figures:
    """Return the median of each probe's medians. One is printed every 2 s."""
    medians = defaultdict(list)
    for record in map(json.loads, host.read_lines("stalls")):
        if start + 1 <= record.pop("time", 0) <= max(end, start + 3):
            for kind, milliseconds in record.items():
                medians[f"probe_{kind}_ms"].append(milliseconds)
    return {kind: statistics.median(values) for kind, values in medians.items()}


def measure_load(host: Host, report: Report) -> Figures:
    start = report["timeline"][0]["unix_time"]
    end = start + report["duration_s"]
    return {
        "writes/s": report["writes_per_second"],
        "p50_ms": report["write_latency"]["p50_ms"],
        "p99_ms": report["write_latency"]["p99_ms"],
        **measure_usage(host, start, end),
        **measure_probes(host, start, end),
    }


def measure_restart(host: Host, report: Report, start: float) -> Figures:
    """Count from `start` until each phase ends, and the usage until the last one does."""
    ready_times = [
        datetime.fromisoformat(line.split()[0]).timestamp()
        for line in host.read_lines("node.log")
        if "the node is ready" in line
    ]
    write_times = [volume["first_write_unix_time"] for volume in report["volumes"]]
    return {
        "process_started_s": host.list_event_times("start")[-1] - start,
        "disk_open_s": min(time for time in ready_times if time > start) - start,
        "first_volume_s": min(write_times) - start,
        "last_volume_s": max(write_times) - start,
        **measure_usage(host, start, max(write_times)),
        **measure_probes(host, start, max(write_times)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("label", help="such as control, saturated or boot")
    parser.add_argument("directories", nargs="+", type=Path, metavar="RESULTS")
    arguments = parser.parse_args()
    hosts = [Host(directory) for directory in arguments.directories]
    reports = {host: it for host in hosts if (it := host.load_report(arguments.label))}
    if arguments.label == "boot":
        start = min(host.list_event_times("start")[-1] for host in reports)
        rows = {host: measure_restart(host, it, start) for host, it in reports.items()}
        order = "last_volume_s"
    else:
        rows = {host: measure_load(host, it) for host, it in reports.items()}
        order = "p99_ms"
    slowest = sorted(rows, key=lambda host: -rows[host][order])[:SLOWEST_HOST_COUNT]
    print(f"{len(rows)} hosts; the slowest:", *(it.directory.name for it in slowest))
    for name in dict.fromkeys(name for row in rows.values() for name in row):
        values = [row[name] for row in rows.values() if name in row]
        tail = " ".join(f"{rows[it].get(name, float('nan')):.1f}" for it in slowest)
        print(f"{name}: {format_distribution(values)}; the slowest: {tail}")


if __name__ == "__main__":
    main()
