"""The fio workloads, and the figures taken from each."""

import json
import os
import random
import resource
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from processes import (
    COMMAND_TIMEOUT_SECONDS,
    BenchmarkError,
    read_cpu_seconds,
    read_machine_cpu_seconds,
    run_command,
    wait_for_idle,
)
from systems import FioOptions, System, Volume
from wal_monitor import WalMonitor

VOLUME_COUNT = 8
HOST_VOLUME_COUNT = 15
HOST_VOLUME_MAX_MIB = 32
HOST_WRITES_PER_SECOND = 2000
#: Ends a run that is waiting for the WAL to wrap.
MAX_SUSTAINED_SECONDS = 120

#: Every 4 KiB that is written holds new data, its offset and a checksum.
COMMON_OPTIONS: FioOptions = {
    "thread": 1,
    "direct": 1,
    "randrepeat": 0,
    "group_reporting": 1,
    "bs": "4k",
}
CHECKSUM_OPTIONS: FioOptions = {
    "verify": "crc32c",
    "verify_interval": "4k",
    # Otherwise fio 3.33 exits with 0 unless a bad checksum is the last in its request.
    "verify_fatal": 1,
}
ZIPF: FioOptions = {"random_distribution": "zipf:1.1"}

Job = tuple[Volume, FioOptions]


@dataclass(frozen=True)
class Metric:
    #: A key of the dictionary that `run_workload` returns.
    key: str
    title: str
    unit: str
    is_higher_better: bool


@dataclass(frozen=True)
class Workload:
    name: str
    options: FioOptions
    metrics: list[Metric]
    volume_count: int = VOLUME_COUNT
    #: The load on the remaining volumes.
    neighbour_options: FioOptions = field(default_factory=dict)
    #: Uses one host's many small volumes.
    is_host_shape: bool = False
    #: Left out of the figures, so that connecting does not set a high percentile.
    ramp_seconds: int = 0
    #: Whether plain files give a meaningful limit.
    has_disk_limit: bool = False
    #: Whether it can outrun the applying of a WAL, so that a short run overstates the rate.
    is_sustained: bool = False

    def is_write(self) -> bool:
        return "write" in str(self.options["rw"])

    def is_paced(self) -> bool:
        return "rate_iops" in self.options | self.neighbour_options

    def list_volumes(self, size_mib: int) -> list[Volume]:
        if self.is_host_shape:
            indexes = range(self.volume_count)
            size_mib = min(size_mib // 8, HOST_VOLUME_MAX_MIB)
            return [Volume(f"small{index}", size_mib, 0) for index in indexes]
        count = VOLUME_COUNT if self.neighbour_options else self.volume_count
        return [Volume(f"volume{index}", size_mib, index) for index in range(count)]


def build_rate_metric(title: str) -> Metric:
    return Metric("iops", title, "1/s", is_higher_better=True)


def build_time_metric(key: str, title: str) -> Metric:
    return Metric(key, title, "µs", is_higher_better=False)


def build_paced_options(writes_per_second: int) -> FioOptions:
    pace = {"rate_iops": writes_per_second, "rate_process": "poisson"}
    return {"rw": "randwrite", "iodepth": 4, **pace}


def build_isolation_row(name: str, title: str, options: FioOptions) -> Workload:
    """Four heavy guests, beside four light ones."""
    return Workload(
        name,
        options,
        [
            build_time_metric("neighbour_p99_us", f"Light guests' p99 beside {title}"),
            Metric("mib_per_second", "Those heavy guests", "MiB/s", True),
        ],
        volume_count=VOLUME_COUNT // 2,
        neighbour_options=build_paced_options(100) | {"iodepth": 1},
        ramp_seconds=1,
    )


WORKLOADS = [
    Workload(
        "zipf-write",
        {"rw": "randwrite", "iodepth": 32, **ZIPF},
        [
            build_rate_metric("4 KiB writes, zipf 1.1, 8 volumes, depth 32"),
            build_time_metric("server_cpu_us", "Server CPU per write, zipf"),
        ],
        is_sustained=True,
    ),
    Workload(
        "uniform-write",
        {"rw": "randwrite", "iodepth": 32},
        [
            build_rate_metric("4 KiB writes, uniform, 8 volumes, depth 32"),
            build_time_metric("server_cpu_us", "Server CPU per write, uniform"),
        ],
        is_sustained=True,
    ),
    Workload(
        "latency",
        {"rw": "randwrite", "iodepth": 1},
        [build_time_metric("period_us", "4 KiB write latency, depth 1")],
        volume_count=1,
    ),
    Workload(
        "uniform-read",
        {"rw": "randread", "iodepth": 32},
        [build_rate_metric("4 KiB reads, uniform, cold page cache")],
        has_disk_limit=True,
    ),
    Workload(
        "zipf-read",
        {"rw": "randread", "iodepth": 32, **ZIPF},
        [build_rate_metric("4 KiB reads, zipf 1.1")],
    ),
    Workload(
        "one-volume",
        {"rw": "randwrite", "iodepth": 16},
        [
            build_rate_metric("4 KiB writes, one volume, depth 16"),
            build_time_metric("neighbour_p99_us", "p99 of its 7 neighbours"),
        ],
        volume_count=1,
        neighbour_options=build_paced_options(100),
        ramp_seconds=1,
    ),
    Workload(
        "fixed-rate",
        build_paced_options(HOST_WRITES_PER_SECOND // HOST_VOLUME_COUNT),
        [
            build_rate_metric("Rate reached of 2,000 writes/s over 15 volumes"),
            build_time_metric("server_cpu_us", "Server CPU per write at that rate"),
            build_time_metric("p99.9_us", "p99.9 at that rate"),
        ],
        volume_count=HOST_VOLUME_COUNT,
        is_host_shape=True,
        ramp_seconds=1,
    ),
    build_isolation_row(
        "beside-small-writes",
        "4 KiB writes at depth 128",
        {"rw": "randwrite", "iodepth": 128},
    ),
    # These two are last, because qvol frees the overwritten space for seconds afterwards.
    Workload(
        "sequential-write",
        {"rw": "write", "bs": "1M", "iodepth": 8},
        [Metric("mib_per_second", "1 MiB sequential writes, depth 8", "MiB/s", True)],
        volume_count=1,
        has_disk_limit=True,
    ),
    build_isolation_row(
        "beside-large-writes",
        "1 MiB writes at depth 16",
        {"rw": "write", "bs": "1M", "iodepth": 16},
    ),
]


def run_fio(
    system: System,
    jobs: list[Job],
    extra_seconds: int = 0,
    should_stop: Callable[[], bool] = lambda: False,
) -> list[Any]:
    """Return fio's report of each group of `jobs`."""
    report_path = system.directory / "fio.json"
    report_path.unlink(missing_ok=True)
    arguments = ["--output-format=json", f"--output={report_path}"]
    for volume, job_options in jobs:
        options = {
            "name": volume.name,
            **system.get_fio_options(volume),
            "size": f"{volume.size_mib}M",
            "verify_state_save": 0,
            **COMMON_OPTIONS,
            **job_options,
        }
        arguments += [f"--{key}={value}" for key, value in options.items()]
    run_command(
        "fio",
        f"--aux-path={system.directory}",
        *arguments,
        environment=system.environment | system.fio_environment,
        timeout_seconds=COMMAND_TIMEOUT_SECONDS + extra_seconds,
        should_stop=should_stop,
    )
    # Engines print notices before the JSON.
    report = report_path.read_text()
    groups = list(json.loads(report[report.index("{") :])["jobs"])
    if any(group["error"] for group in groups):
        raise BenchmarkError(f"fio reported an I/O error: {report[:500]}")
    return groups


def fill_volumes(system: System, volumes: list[Volume]) -> None:
    options = {"rw": "write", "bs": "1M", "iodepth": 2, "do_verify": 0}
    run_fio(system, [(volume, options | CHECKSUM_OPTIONS) for volume in volumes])
    wait_for_idle(system.server_pids)


def verify_volumes(system: System, volumes: list[Volume], is_filled: bool) -> float:
    """Check that new writes read back, and every block's checksum and offset.

    Return the time of the last write.
    """

    def run_pass(options: FioOptions) -> None:
        jobs = [(volume, options | CHECKSUM_OPTIONS) for volume in volumes]
        if run_fio(system, jobs)[0]["read"]["io_bytes"] == 0:
            raise BenchmarkError("fio's verification read nothing")

    run_pass({"rw": "randwrite", "iodepth": 32, "io_size": "1M"})
    last_write_time = time.monotonic()
    if is_filled:
        run_pass({"rw": "read", "bs": "1M", "iodepth": 4})
    return last_write_time


def log_requests(system: System, jobs: list[Job]) -> list[Job]:
    """Return `jobs` with the seed and the log that `verify_requests` needs."""
    seed = random.randrange(1, 1 << 24)
    options: FioOptions = {"randseed": seed, "per_job_logs": 0}
    return [
        (volume, job | options | {"write_bw_log": system.directory / volume.name})
        for volume, job in jobs
    ]


def verify_requests(system: System, jobs: list[Job]) -> None:
    """Read the blocks that `jobs` wrote, in volumes whose other blocks have no checksum."""
    read_jobs: list[Job] = []
    for volume, options in jobs:
        log = Path(f"{options['write_bw_log']}_bw.log").read_text()
        keys = ["bs", "norandommap", "random_distribution", "randseed"]
        read_options = {key: options[key] for key in keys if key in options} | {
            "rw": str(options["rw"]).replace("write", "read"),
            "iodepth": 32,
            "number_ios": max(1, log.count("\n")),
        }
        read_jobs.append((volume, read_options | CHECKSUM_OPTIONS))
    run_fio(system, read_jobs)


def evict_page_cache(system: System) -> None:
    for path in system.directory.rglob("*"):
        try:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except OSError:
            pass  # A directory, a socket, or a file that the server has just removed.


def read_cpu_times(system: System) -> dict[str, float]:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {
        "server_cpu_us": read_cpu_seconds(system.server_pids),
        "client_cpu_us": children.ru_utime + children.ru_stime,
        "machine_cpu_us": read_machine_cpu_seconds(),
    }


def run_workload(
    system: System,
    workload: Workload,
    size_mib: int,
    seconds: int,
    wrap_count: int = 0,
    has_holes: bool = False,
) -> dict[str, float]:
    """Return the figures of one run. CPU times are per request.

    A sustained workload on qvol goes on until each WAL has wrapped `wrap_count` times.
    """
    monitor = None
    if workload.is_sustained and system.data_directories:
        monitor = WalMonitor(system.data_directories)
    is_extended = monitor is not None and wrap_count > 0
    runtime_seconds = max(seconds, MAX_SUSTAINED_SECONDS) if is_extended else seconds
    end_time = time.monotonic() + seconds

    def should_stop() -> bool:
        if monitor is None:
            return False
        monitor.take_sample()
        has_wrapped = is_extended and monitor.count_wraps() >= wrap_count
        return has_wrapped and time.monotonic() >= end_time

    direction = "write" if workload.is_write() else "read"
    timed: FioOptions = {
        "time_based": 1,
        "runtime": runtime_seconds,
        "ramp_time": workload.ramp_seconds,
        "norandommap": 1,
    }
    if workload.is_write():
        timed |= CHECKSUM_OPTIONS | {"do_verify": 0}
    else:
        evict_page_cache(system)
    volumes = workload.list_volumes(size_mib)
    jobs = [(v, timed | workload.options) for v in volumes[: workload.volume_count]]
    for index, volume in enumerate(volumes[workload.volume_count :]):
        group = {"new_group": 1} if index == 0 else {}
        jobs.append((volume, timed | workload.neighbour_options | group))
    if has_holes:
        jobs = log_requests(system, jobs)

    start_times = read_cpu_times(system)
    reports = run_fio(system, jobs, runtime_seconds, should_stop)
    groups = [group[direction] for group in reports]
    wait_for_idle(system.server_pids)
    end_times = read_cpu_times(system)
    if has_holes:
        verify_requests(system, jobs)

    main = groups[0]
    if main["total_ios"] == 0:
        raise BenchmarkError(f"{workload.name} completed no request")
    request_count = sum(
        group["total_ios"] + group["iops"] * workload.ramp_seconds for group in groups
    )
    figures = {
        "seconds": main["runtime"] / 1e3,
        "iops": main["iops"],
        "mib_per_second": main["bw_bytes"] / (1 << 20),
        "total_mib": main["io_bytes"] / (1 << 20),
        # Unlike fio's latency, this includes a sync that follows the write.
        "period_us": 1e6 / main["iops"],
        "p99_us": main["clat_ns"]["percentile"]["99.000000"] / 1e3,
        "p99.9_us": main["clat_ns"]["percentile"]["99.900000"] / 1e3,
        "max_us": main["clat_ns"]["max"] / 1e3,
    }
    for neighbours in groups[1:]:
        percentiles = neighbours["clat_ns"]["percentile"]
        figures["neighbour_p99_us"] = percentiles["99.000000"] / 1e3
    for key, cpu_seconds in end_times.items():
        figures[key] = (cpu_seconds - start_times[key]) * 1e6 / request_count
    if monitor:
        figures |= monitor.get_figures()
        figures["working_set_factor"] = len(volumes) * size_mib / figures["wal_mib"]
    return figures
