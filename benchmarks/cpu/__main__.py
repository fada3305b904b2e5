"""Measure what a request costs on three local qvol nodes, in about 3 s for each load.

All variants stay up, and take turns on each load. Cells are medians, with the range in
parentheses. CPU is in µs for each request, over all nodes, until they are idle again.
`[KIND]` sums the threads of a kind. `[max:KIND]` is the busiest, which bounds the rate.
`kernel` is the CPU of all kernel threads, so it needs an idle machine. Each variant takes
about 3 GB.
"""

import argparse
import re
import signal
import statistics
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from disks import add_data_directory_option, create_turn_directory
from processes import BenchmarkError, read_cpu_seconds, run_main, wait_until
from systems import FioOptions, Qvol, Volume, run_in_parallel
from workloads import (
    CHECKSUM_OPTIONS,
    HOST_VOLUME_COUNT,
    HOST_WRITES_PER_SECOND,
    VOLUME_COUNT,
    ZIPF,
    build_paced_options,
    fill_volumes,
    run_fio,
    verify_volumes,
)

NODE_COUNT = 3
THREAD_PREFIX = "thread "
Figures = dict[str, float]


@dataclass(frozen=True)
class Load:
    volume_count: int
    options: FioOptions
    #: Whether all guests run on one host. Otherwise they are spread over the hosts.
    is_on_one_host: bool = False


WRITES: FioOptions = {"rw": "randwrite", "iodepth": 32}
READS: FioOptions = {"rw": "randread", "iodepth": 32, **ZIPF}
LARGE_WRITES: FioOptions = {"rw": "write", "bs": "1M", "iodepth": 8}
PACED_WRITES = build_paced_options(HOST_WRITES_PER_SECOND // HOST_VOLUME_COUNT)
LOADS = {
    "rate": Load(HOST_VOLUME_COUNT, PACED_WRITES, is_on_one_host=True),
    "rate-spread": Load(HOST_VOLUME_COUNT, PACED_WRITES),
    "write-1": Load(1, WRITES | {"iodepth": 1}),
    "read-1": Load(1, READS | {"iodepth": 1}),
    "write-16": Load(1, WRITES | {"iodepth": 16}),
    "read-16": Load(1, READS | {"iodepth": 16}),
    "uniform-write": Load(VOLUME_COUNT, WRITES),
    # Enough volumes to load each of four disks alike.
    "many-write": Load(24, WRITES),
    "zipf-write": Load(VOLUME_COUNT, WRITES | ZIPF),
    "zipf-read": Load(VOLUME_COUNT, READS),
    "large-write": Load(1, LARGE_WRITES),
    "host-write": Load(VOLUME_COUNT, WRITES, is_on_one_host=True),
    "host-read": Load(VOLUME_COUNT, READS, is_on_one_host=True),
    "host-large-write": Load(VOLUME_COUNT, LARGE_WRITES, is_on_one_host=True),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/cpu", description=__doc__)
    add = parser.add_argument
    add(
        "variants",
        nargs="+",
        metavar="[NAME=]BINARY[,KEY=VALUE...]",
        help="a KEY is a node setting, `disks`, or in capitals an environment variable",
    )
    add_data_directory_option(parser)
    add(
        "--loads",
        nargs="+",
        choices=LOADS,
        default=list(LOADS),
        metavar="LOAD",
        help=f"default: {' '.join(LOADS)}",
    )
    add("--disks", default="1", help="for each node (default: 1)")
    add("--rounds", type=int, default=3, help="default: 3")
    add("--seconds", type=float, default=2, help="of each run (default: 2)")
    add("--volume-mib", type=int, default=16, help="default: 16")
    add(
        "--attach",
        metavar="COMMAND",
        help="runs during each load, with {pids}, {name} and {load}, until SIGINT",
    )
    return parser.parse_args()


def parse_variant(text: str, disk_count: str) -> Qvol:
    program, *pairs = text.split(",")
    name, _, binary = program.rpartition("=")
    values = {key: value for key, _, value in (it.partition("=") for it in pairs)}
    disk_count = values.pop("disks", disk_count)
    settings = [f"{key}={value}" for key, value in values.items() if key.islower()]
    system = Qvol(name or text, Path(binary), NODE_COUNT, settings)
    system.environment = {key: value for key, value in values.items() if key.isupper()}
    if disk_count != "1":  # Version 0.2.0 lacks the option.
        system.up_options.append(f"--disks={disk_count}")
    return system


def read_thread_counters(pid: int | str, thread_id: str) -> tuple[float, int]:
    """Return a thread's CPU time in µs, and how often it was scheduled."""
    text = Path(f"/proc/{pid}/task/{thread_id}/schedstat").read_text()
    nanoseconds, _, switch_count = map(int, text.split())
    return nanoseconds / 1e3, switch_count


def read_process_cpu_us(pids: list[int]) -> float:
    """Unlike /proc/PID/stat, a process's CPU clock is exact. See MAKE_PROCESS_CPUCLOCK."""
    return sum(time.clock_gettime_ns(~pid << 3 | 2) for pid in pids) / 1e3


def read_counters(pids: list[int]) -> Figures:
    total_seconds = read_cpu_seconds(pids)
    counters: Figures = defaultdict(float, cpu=read_process_cpu_us(pids))
    for pid in pids:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        counters["user"] += int(fields[11]) * 1e4
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):  # The thread has exited.
                kind = re.sub(r"[-\d]+$", "", (task / "comm").read_text().strip())
                kind = "main" if task.name == str(pid) else kind
                cpu_us, switch_count = read_thread_counters(pid, task.name)
                counters[f"[{kind}]"] += cpu_us
                counters[f"{THREAD_PREFIX}{kind} {task.name}"] = cpu_us
                counters["switches"] += switch_count
    counters["system"] = total_seconds * 1e6 - counters["user"]
    with suppress(OSError):  # A container does not show kernel threads.
        for thread_id in Path("/proc/2/task/2/children").read_text().split():
            with suppress(OSError):
                counters["kernel"] += read_thread_counters(thread_id, thread_id)[0]
    return counters


def wait_for_deferred_work(pids: list[int]) -> None:
    interval_seconds, idle_cpu_us = 0.05, 5000
    for _ in range(60):
        start_us = read_process_cpu_us(pids)
        time.sleep(interval_seconds)
        if read_process_cpu_us(pids) - start_us < idle_cpu_us:
            return


@contextmanager
def attach_command(template: str | None, system: Qvol, load: str) -> Iterator[None]:
    if template is None:
        yield
        return
    pids = ",".join(map(str, system.server_pids))
    command = template.format(pids=pids, name=system.name, load=load)
    with subprocess.Popen(f"exec {command}", shell=True) as process:
        try:
            time.sleep(0.7)
            yield
        finally:
            process.send_signal(signal.SIGINT)


def place_guests(load: Load, volumes: list[Volume]) -> list[Volume]:
    volumes = volumes[: load.volume_count]
    return [replace(it, host_index=0) if load.is_on_one_host else it for it in volumes]


def measure_load(
    system: Qvol, load: Load, volumes: list[Volume], seconds: float
) -> Figures:
    is_write = "write" in str(load.options["rw"])
    options = load.options | {"time_based": 1, "norandommap": 1}
    options["runtime"] = f"{seconds * 1000:.0f}ms"
    if is_write:
        options |= CHECKSUM_OPTIONS | {"do_verify": 0}
    start = read_counters(system.server_pids)
    [report] = run_fio(system, [(volume, options) for volume in volumes])
    wait_for_deferred_work(system.server_pids)
    end = read_counters(system.server_pids)
    result = report["write" if is_write else "read"]
    if result["total_ios"] == 0:
        raise BenchmarkError(f"{system.name} completed no request")
    costs: Figures = defaultdict(float)
    for key in end:
        cost = (end[key] - start[key]) / result["total_ios"]
        if key.startswith(THREAD_PREFIX):
            key = f"[max:{key.split()[1]}]"
        costs[key] = max(costs[key], cost)
    percentiles = result["clat_ns"]["percentile"]
    return {
        "rate": result["iops"],
        "p50": percentiles["50.000000"] / 1e3,
        "p99": percentiles["99.000000"] / 1e3,
    } | costs


def format_value(value: float) -> str:
    if value >= 10_000:
        return f"{value / 1000:.1f}k"
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_runs(runs: list[Figures]) -> str:
    cpu_us = statistics.median(run["cpu"] for run in runs)
    cells = []
    for key in sorted(runs[0], key=lambda key: key.startswith("[")):
        values = [run.get(key, 0) for run in runs]
        median = statistics.median(values)
        if key.startswith("[") and median < cpu_us / (20 if "max:" in key else 100):
            continue
        cells.append(f"{key}={format_value(median)}")
        if key in ("rate", "p50", "cpu") and len(runs) > 1:
            cells[-1] += f"({format_value(min(values))}-{format_value(max(values))})"
    return " ".join(cells)


def main() -> int:
    options = parse_arguments()
    systems = [parse_variant(text, options.disks) for text in options.variants]
    volume_count = max(LOADS[name].volume_count for name in options.loads)
    volumes = [Volume(f"v{it}", options.volume_mib, it) for it in range(volume_count)]
    name_width = max(len(system.name) for system in systems)
    with ExitStack() as cleanup:
        for system in systems:
            turn_directory = create_turn_directory(options.data_directory)
            system.directory = cleanup.enter_context(turn_directory)
            system.start(cleanup, volumes)
        guests: list[Volume] = []
        for name in options.loads:
            load, runs = LOADS[name], defaultdict(list)
            previous_guests, guests = guests, place_guests(load, volumes)
            if guests != previous_guests:
                # This also moves each volume's controller to its guest's host.
                run_in_parallel(partial(fill_volumes, volumes=guests), systems)
            for _ in range(options.rounds):
                for system in systems:
                    with attach_command(options.attach, system, name):
                        figures = measure_load(system, load, guests, options.seconds)
                    runs[system].append(figures)
            for system in systems:
                verify_volumes(system, guests, is_filled=True)
                cells = format_runs(runs[system])
                print(name, system.name.ljust(name_width), cells, flush=True)
        for system in systems:
            wait_until("all copies are complete", partial(system.is_healthy, volumes))
            if byte_count := system.count_resynced_bytes():
                print(f"{system.name}: lagging copies were sent {byte_count} bytes")
    return 0


run_main(main)
