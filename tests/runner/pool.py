"""Gives jobs their cores, longest first, and runs each in namespaces of its own."""

import dataclasses
import itertools
import math
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from .costs import Cost
from .jobs import Job, Kind

CORES_PER_CPU_SET = 4
MIN_SHARED_CORES = 1 / 3
# A shared job reserves this multiple of its mean CPU use, for its bursts.
CPU_HEADROOM = 2
CLEANUP_SECONDS = 60
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
# The kernel shares CPU time among sessions first, so SCHED_IDLE alone does not yield to daemons.
IDLE_PRIORITY = [
    *["setsid", "chrt", "--idle", "0", "sh", "-c"],
    *['[ ! -e /proc/self/autogroup ] || echo 19 >/proc/self/autogroup; exec "$@"', "-"],
]


@dataclasses.dataclass
class Result:
    job: Job
    exit_code: int
    cost: Cost
    log_directory: Path


@dataclasses.dataclass(eq=False)
class CpuSet:
    cores: list[int]
    # The kind of job that has priority here. Mixing kinds would keep a set from ever being empty.
    preferred_kind: Kind = Kind.EXCLUSIVE
    reservations: dict[str, float] = dataclasses.field(default_factory=dict)

    def get_free_cores(self) -> float:
        return len(self.cores) - sum(self.reservations.values())


def run_job(job: Job, prefix: list[str], log_root: Path) -> Result:
    log_directory = log_root / job.name.replace("::", ".")
    shutil.rmtree(log_directory, ignore_errors=True)
    log_directory.mkdir(parents=True)
    cpu_seconds_path = log_directory / "cpu_seconds"
    cpu_seconds_path.write_text("0")
    command = [*prefix, sys.executable, str(Path(__file__).with_name("supervise.py"))]
    command += [str(cpu_seconds_path), str(job.timeout + CLEANUP_SECONDS), *job.command]
    start_time = time.monotonic()
    # The name is short, because it starts the paths of Unix sockets.
    temporary_directory = tempfile.mkdtemp(prefix="q")
    # Some jobs run processes as other users.
    os.chmod(temporary_directory, 0o1777)
    environment = {"TMPDIR": temporary_directory, "QVOL_TEST_HAS_CORES": "1"}
    with open(log_directory / "output", "w") as output:
        exit_code = subprocess.call(
            command,
            cwd=job.directory or log_directory,
            env=os.environ | environment | job.environment,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    # The files of a pinned data directory cannot be deleted.
    subprocess.call(["chattr", "-R", "-f", "-i", temporary_directory])
    if not (exit_code and job.keeps_files_on_failure):
        shutil.rmtree(temporary_directory, ignore_errors=True)
    cost = Cost(time.monotonic() - start_time, float(cpu_seconds_path.read_text()))
    return Result(job, exit_code, cost, log_directory)


class Pool:
    def __init__(self, jobs: list[Job], costs: dict[str, Cost], cores: list[int]):
        self.costs = {job.name: costs.get(job.name, Cost()) for job in jobs}
        set_count = max(1, len(cores) // CORES_PER_CPU_SET)
        bounds = [index * len(cores) // set_count for index in range(set_count + 1)]
        self.cpu_sets = [CpuSet(cores[a:b]) for a, b in itertools.pairwise(bounds)]
        self.free_idle_count = len(cores)
        # Jobs that need several sets start first, while those are empty.
        jobs = sorted(
            jobs, key=lambda it: (-self.count_sets(it), -self.costs[it.name].seconds)
        )
        self.queues = {kind: [it for it in jobs if it.kind == kind] for kind in Kind}
        shared, exclusive = map(self.sum_work, [Kind.SHARED, Kind.EXCLUSIVE])
        shared_count = round(set_count * shared / max(shared + exclusive, 1))
        for cpu_set in self.cpu_sets[:shared_count]:
            cpu_set.preferred_kind = Kind.SHARED

    def count_sets(self, job: Job) -> int:
        return min(math.ceil(job.core_count / CORES_PER_CPU_SET), len(self.cpu_sets))

    def get_reserved_cores(self, job: Job) -> float:
        if job.kind == Kind.EXCLUSIVE:
            return self.count_sets(job) * CORES_PER_CPU_SET
        cost = self.costs[job.name]
        min_cores = job.core_count if job.core_count > 1 else MIN_SHARED_CORES
        return max(min_cores, CPU_HEADROOM * cost.cpu_seconds / cost.seconds)

    def sum_work(self, kind: Kind) -> float:
        return sum(
            self.get_reserved_cores(job) * self.costs[job.name].seconds
            for job in self.queues[kind]
        )

    def reserve_cores(self, job: Job) -> list[str] | None:
        """Returns the command prefix that puts `job` on its cores, or None if it must wait."""
        if job.kind == Kind.DETERMINISTIC:
            if not self.free_idle_count:
                return None
            self.free_idle_count -= 1
            return IDLE_PRIORITY
        set_count = self.count_sets(job)
        cores = math.inf if job.kind == Kind.EXCLUSIVE else self.get_reserved_cores(job)
        candidates = [
            it
            for it in self.cpu_sets
            if not it.reservations or it.get_free_cores() >= cores
            if it.preferred_kind == job.kind
            or set_count > 1
            or not self.queues[it.preferred_kind]
        ]
        if len(candidates) < set_count:
            return None
        chosen = sorted(candidates, key=CpuSet.get_free_cores)[-set_count:]
        for cpu_set in chosen:
            cpu_set.reservations[job.name] = cores
        core_list = ",".join(str(core) for it in chosen for core in it.cores)
        return ["taskset", "--cpu-list", core_list, *UNSHARE]

    def release_cores(self, job: Job) -> None:
        self.free_idle_count += job.kind == Kind.DETERMINISTIC
        for cpu_set in self.cpu_sets:
            cpu_set.reservations.pop(job.name, None)

    def run_jobs(self, log_root: Path) -> Iterator[Result]:
        running: set[Future[Result]] = set()
        with ThreadPoolExecutor(len(self.costs)) as executor:
            while running or any(self.queues.values()):
                for kind in [Kind.EXCLUSIVE, Kind.SHARED, Kind.DETERMINISTIC]:
                    queue = self.queues[kind]
                    while queue and (prefix := self.reserve_cores(queue[0])):
                        job = queue.pop(0)
                        running.add(executor.submit(run_job, job, prefix, log_root))
                finished, running = wait(running, return_when=FIRST_COMPLETED)
                for result in map(Future.result, finished):
                    self.release_cores(result.job)
                    yield result
