"""Samples each process's memory, descriptors and disk use, as lines of JSON."""

import json
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from cluster import NODES, Cluster, CommandError
from leaks import Sample

INTERVAL_SECONDS = 10


def list_thread_names(pid: int) -> list[str]:
    """Leaves out io_uring's workers, which the kernel starts and ends with the load."""
    names = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            names.append((path / "comm").read_text().strip())
    return [name for name in names if not name.startswith("iou-")]


def measure_process(cluster: Cluster, name: str, pid: int) -> Sample:
    resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    files = cluster.list_files(name) if name in NODES else []
    thread_names = list_thread_names(pid)
    worker_count = thread_names.count("qvol-disk")
    return {
        "time": round(time.time()),
        "name": name,
        "pid": pid,
        "memory_kib": resident_pages * os.sysconf("SC_PAGE_SIZE") // 1024,
        "descriptor_count": len(os.listdir(f"/proc/{pid}/fd")),
        "thread_count": len(thread_names) - worker_count,
        "worker_count": worker_count,
        "replica_count": sum(file.suffix == ".table" for file in files),
        "file_count": len(files),
        "disk_kib": sum(file.stat().st_blocks for file in files) // 2,
    }


def measure_processes(cluster: Cluster) -> list[Sample]:
    return [measure_process(cluster, *item) for item in cluster.get_pids().items()]


def sample_resources(cluster: Cluster, path: Path, stop: threading.Event) -> None:
    with path.open("w", buffering=1) as file:
        while not stop.wait(INTERVAL_SECONDS):
            # A fault may remove a process or its files during the sample.
            with suppress(OSError, CommandError):
                for sample in measure_processes(cluster):
                    print(json.dumps(sample), file=file)


def read_samples(path: Path) -> list[Sample]:
    return [json.loads(line) for line in path.read_text().splitlines()]
