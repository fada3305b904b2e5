"""Samples each process's memory, descriptors and disk use, as lines of JSON."""

import json
import re
import threading
import time
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path

from cluster import NODES, CommandError
from files import measure_files
from leaks import Sample
from mapped_files import read_roots
from nemesis import Nemesis

INTERVAL_SECONDS = 10
METRICS_TIMEOUT_SECONDS = 2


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


def read_occupied_kib(status_address: str) -> int:
    """Only a node with a `capacity` does not count other programs' files."""
    connection = HTTPConnection(status_address, timeout=METRICS_TIMEOUT_SECONDS)
    with closing(connection):
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    values = dict(re.findall(r"(?m)^qvol_disk_(capacity|free)_bytes (\S+)$", text))
    if len(values) < 2:
        raise TimeoutError(f"the event loop of {status_address} did not answer")
    return int(float(values["capacity"]) - float(values["free"])) // 1024


def measure_process(
    nemesis: Nemesis, name: str, pid: int, has_capacity: bool
) -> Sample:
    status = Path(f"/proc/{pid}/status").read_text()
    resident_kib = {
        kind: int(it) for kind, it in re.findall(r"Rss(\w+):\s+(\d+)", status)
    }
    files, roots, occupied_kib = [], [], None
    if name in NODES:
        if has_capacity:
            occupied_kib = read_occupied_kib(
                nemesis.cluster.nodes[name]["status_address"]
            )
        files = nemesis.cluster.list_files(name)
        roots = read_roots(nemesis.cluster.get_data_directory(name))
    thread_names = list_thread_names(pid)
    worker_count = thread_names.count("qvol-disk")
    return {
        "time": round(time.time()),
        "name": name,
        "pid": pid,
        "memory_kib": sum(resident_kib.values()),
        "anonymous_kib": sum(resident_kib.values()) - resident_kib.get("File", 0),
        "thread_count": len(thread_names) - worker_count,
        "worker_count": worker_count,
        **measure_files(
            files,
            list_open_paths(pid),
            [root.data_block_count for root in roots],
            nemesis.count_assigned_replicas(name),
            occupied_kib,
        ),
    }


def measure_processes(nemesis: Nemesis, has_capacity: bool) -> list[Sample]:
    pids = nemesis.cluster.get_pids()
    return [measure_process(nemesis, *item, has_capacity) for item in pids.items()]


def sample_resources(
    nemesis: Nemesis, has_capacity: bool, path: Path, stop: threading.Event
) -> None:
    with path.open("w", buffering=1) as file:
        while not stop.wait(INTERVAL_SECONDS):
            pids = {}
            with suppress(OSError, CommandError):
                pids = nemesis.cluster.get_pids()
            for name, pid in pids.items():
                # A fault may pause a process, or remove it or its files, during the sample.
                with suppress(OSError, HTTPException):
                    sample = measure_process(nemesis, name, pid, has_capacity)
                    print(json.dumps(sample), file=file)


def read_samples(path: Path) -> list[Sample]:
    return [json.loads(line) for line in path.read_text().splitlines()]
