#!/usr/bin/env python3
"""Record what this machine's cores, disk and network do, as cumulative counters in CSV."""

import argparse
import csv
import os
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 0.5
MILLISECONDS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
# The node's counters restart with its process.
COLUMNS = (
    "busy_ms",
    "idle_ms",
    "stolen_ms",
    "node_user_ms",
    "node_kernel_ms",
    "node_runnable_ms",
    "load_ms",
    "disk_busy_ms",
    "sent_kib",
)


def add_machine(counters: Counter[str], device_directory: Path, interface: str) -> None:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, idle, io_wait, irq, soft_irq, stolen = (
        count * MILLISECONDS_PER_TICK for count in ticks
    )
    counters["busy_ms"] = user + nice + system + irq + soft_irq
    counters["idle_ms"] = idle + io_wait
    counters["stolen_ms"] = stolen
    counters["disk_busy_ms"] = int((device_directory / "stat").read_text().split()[9])
    sent_path = Path("/sys/class/net", interface, "statistics/tx_bytes")
    counters["sent_kib"] = int(sent_path.read_text()) // 1024


def add_process(counters: Counter[str], directory: Path) -> None:
    fields = (directory / "stat").read_text().split()
    if fields[1] != "(qvol)":
        return
    user, kernel = (int(count) * MILLISECONDS_PER_TICK for count in fields[13:15])
    arguments = (directory / "cmdline").read_text().split("\0")
    if "node" in arguments:
        counters.update(node_user_ms=user, node_kernel_ms=kernel)
        for path in directory.glob("task/*/schedstat"):
            counters["node_runnable_ms"] += int(path.read_text().split()[1]) // 10**6
    elif "bench" in arguments:
        counters["load_ms"] += user + kernel


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk under test")
    parser.add_argument("interface", help="the network interface to the peers")
    parser.add_argument("--seconds", type=float, default=300)
    arguments = parser.parse_args()
    device = arguments.directory.stat().st_dev
    device_directory = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}")
    writer = csv.writer(sys.stdout)
    end = time.time() + arguments.seconds
    while (now := time.time()) < end:
        counters: Counter[str] = Counter()
        add_machine(counters, device_directory, arguments.interface)
        for name in os.listdir("/proc"):
            if name.isdigit():
                with suppress(FileNotFoundError, ProcessLookupError):
                    add_process(counters, Path("/proc", name))
        writer.writerow([f"{now:.2f}", *(counters[column] for column in COLUMNS)])
        sys.stdout.flush()
        time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
