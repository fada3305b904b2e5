"""Samples each process's memory, descriptors and disk use, as lines of JSON."""

import json
import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from cluster import NODES, CommandError
from files import measure_files
from leaks import Sample
from mapped_files import read_roots
from nemesis import Nemesis

INTERVAL_SECONDS = 10


def list_thread_names(pid: int) -> list[str]:
    """Leaves out io_uring's workers, which the kernel starts and ends with the load."""
    names = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            names.append((path / "comm").read_text().strip())
    return [name for name in names if not name.startswith("iou-")]


def list_open_paths(pid: int) -> list[Path]:
    paths = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            paths.append(path.readlink())
    return paths


def measure_process(nemesis: Nemesis, name: str, pid: int) -> Sample:
    resident_pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    files, roots = [], []
    if name in NODES:
        files = nemesis.cluster.list_files(name)
        roots = read_roots(nemesis.cluster.get_data_directory(name))
    thread_names = list_thread_names(pid)
    worker_count = thread_names.count("qvol-disk")
    return {
        "time": round(time.time()),
        "name": name,
        "pid": pid,
        "memory_kib": resident_pages * os.sysconf("SC_PAGE_SIZE") // 1024,
        "thread_count": len(thread_names) - worker_count,
        "worker_count": worker_count,
        **measure_files(
            files,
            list_open_paths(pid),
            [root.data_block_count for root in roots],
            nemesis.count_assigned_replicas(name),
        ),
    }


def measure_processes(nemesis: Nemesis) -> list[Sample]:
    pids = nemesis.cluster.get_pids()
    return [measure_process(nemesis, *item) for item in pids.items()]


def sample_resources(nemesis: Nemesis, path: Path, stop: threading.Event) -> None:
    with path.open("w", buffering=1) as file:
        while not stop.wait(INTERVAL_SECONDS):
            # A fault may remove a process or its files during the sample.
            with suppress(OSError, CommandError):
                for sample in measure_processes(nemesis):
                    print(json.dumps(sample), file=file)


def read_samples(path: Path) -> list[Sample]:
    return [json.loads(line) for line in path.read_text().splitlines()]
