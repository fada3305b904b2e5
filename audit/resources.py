"""Samples each process's memory, descriptors and disk use, as lines of JSON."""

import json
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from cluster import NODES, Cluster, CommandError

INTERVAL_SECONDS = 10


def measure_process(cluster: Cluster, name: str, pid: int) -> dict[str, int]:
    resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    files = (
        list(Path(cluster.nodes[name]["data_dir"]).rglob("*")) if name in NODES else []
    )
    return {
        "memory_kib": resident_pages * os.sysconf("SC_PAGE_SIZE") // 1024,
        "descriptor_count": len(os.listdir(f"/proc/{pid}/fd")),
        "file_count": len(files),
        "disk_kib": sum(file.stat().st_blocks for file in files) // 2,
    }


def sample_resources(cluster: Cluster, path: Path, stop: threading.Event) -> None:
    with path.open("w", buffering=1) as file:
        while not stop.wait(INTERVAL_SECONDS):
            # A fault may remove a process or its files during the sample.
            with suppress(OSError, CommandError):
                for name, pid in cluster.get_pids().items():
                    sample = {"time": round(time.time()), "name": name, "pid": pid}
                    print(
                        json.dumps(sample | measure_process(cluster, name, pid)),
                        file=file,
                    )


def format_resources(path: Path) -> str:
    """Shows each process's maxima in each quarter of the run."""
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    lines = []
    for name in sorted({sample["name"] for sample in samples}):
        own = [sample for sample in samples if sample["name"] == name]
        quarters = [own[len(own) * i // 4 : len(own) * (i + 1) // 4] for i in range(4)]
        columns = [
            f"{key} " + "/".join(str(max(s[key] for s in q)) for q in quarters if q)
            for key in ("memory_kib", "descriptor_count", "file_count", "disk_kib")
        ]
        lines.append(
            f"{name}: {len({s['pid'] for s in own})} pids, {', '.join(columns)}"
        )
    return "\n".join(lines)
