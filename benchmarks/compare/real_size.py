"""Rows on thin volumes of 200 GB, with the request sizes of traced guests.

fio replays lists of requests, so a volume can be written anywhere and still be verified.
"""

import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from statistics import median

from processes import MIB, BenchmarkError, read_cpu_seconds, wait_for_idle
from systems import IDLE_CHECKPOINT_SECONDS, FioOptions, System, Volume, run_in_parallel
from workloads import (
    CHECKSUM_OPTIONS,
    VOLUME_COUNT,
    Metric,
    build_rate_metric,
    build_time_metric,
    evict_page_cache,
    run_fio,
)

KIB = 1 << 10
BLOCK_BYTES = 4 * KIB
#: 200 GB, in whole objects of Ceph.
THIN_VOLUME_MIB = 190_732
LARGE_EXTENT_BYTES = 4 * MIB
#: What Vitastor allocates for any first write, which bounds the scattered ones.
SMALL_EXTENT_BYTES = 128 * KIB
#: The most that QEMU keeps in flight on a disk.
GUEST_DEPTH = 16
#: Percent of the writes by size in KiB. As traced, 4 KiB is 38% of them and 1% of the
#: bytes. Writes under 4 KiB are left out, since they would break the blocks' checksums.
TRACED_SIZES = {4: 38, 8: 10, 16: 10, 32: 8, 64: 6, 124: 4, 160: 10, 512: 10}
TRACED_SIZES |= {1024: 2, 2560: 2}
#: 4 KiB overwrites run this many times as long as other rows, to outlast qvol's WAL.
SUSTAINED_FACTOR = 3
#: A timed row ends early if a volume is faster than this.
MAX_REQUESTS_PER_SECOND = 40_000

#: An offset and a length.
Request = tuple[int, int]
Requests = dict[Volume, list[Request]]
Figures = dict[str, float]


def list_thin_volumes(data_mib: int) -> list[Volume]:
    # With room for the scattered writes before a life cycle.
    return [
        Volume(f"thin{index}", THIN_VOLUME_MIB, index, data_mib * 3 // 2)
        for index in range(VOLUME_COUNT)
    ]


def get_extent_stride(data_mib: int, extent_bytes: int) -> int:
    extent_count = data_mib * MIB // extent_bytes
    return THIN_VOLUME_MIB * MIB // extent_count // extent_bytes * extent_bytes


def list_extents(data_mib: int, extent_bytes: int) -> list[Request]:
    """Spread `data_mib` evenly over a volume."""
    stride = get_extent_stride(data_mib, extent_bytes)
    return [(i * stride, extent_bytes) for i in range(data_mib * MIB // extent_bytes)]


def list_scattered_blocks(count: int) -> list[Request]:
    blocks = random.sample(range(THIN_VOLUME_MIB * MIB // BLOCK_BYTES), count)
    return [(block * BLOCK_BYTES, BLOCK_BYTES) for block in blocks]


def split_extents(extents: list[Request], size_bytes: int) -> list[Request]:
    return [
        (offset + start, size_bytes)
        for offset, length in extents
        for start in range(0, length - size_bytes + 1, size_bytes)
    ]


def list_traced_writes(extents: list[Request]) -> list[Request]:
    """Cover `extents` in order."""
    requests = []
    for offset, length in extents:
        end = offset + length
        while offset < end:
            [size_kib] = random.choices(list(TRACED_SIZES), list(TRACED_SIZES.values()))
            requests.append((offset, min(size_kib * KIB, end - offset)))
            offset += requests[-1][1]
    return requests


def replay_requests(
    system: System, direction: str, requests: Requests, options: FioOptions
) -> Figures:
    """Writes carry checksums, and reads check them unless `options` say otherwise."""
    jobs = []
    for volume, volume_requests in requests.items():
        path = system.directory / f"{volume.name}.iolog"
        # The name matters only to engines that open a file.
        name = system.get_fio_options(volume).get("filename", volume.name)
        with path.open("w") as log:
            log.write("fio version 2 iolog\nf add\nf open\n")
            log.writelines(f"f {direction} {a} {b}\n" for a, b in volume_requests)
        replay: FioOptions = {
            "rw": direction,
            "read_iolog": path,
            "replay_redirect": name,
            "bs": max(length for _, length in volume_requests),
            # Otherwise fio abandons the requests in flight at the end of the list.
            "io_size": sum(length for _, length in volume_requests),
            "iodepth": GUEST_DEPTH,
            "do_verify": int(direction == "read"),
        }
        jobs.append((volume, CHECKSUM_OPTIONS | replay | options))
    report = run_fio(system, jobs)[0][direction]
    expected_bytes = sum(length for one in requests.values() for _, length in one)
    if report["io_bytes"] < (1 if "runtime" in options else expected_bytes):
        raise BenchmarkError(
            f"fio replayed {report['io_bytes']} of {expected_bytes} bytes ({direction})"
        )
    return {
        "seconds": report["runtime"] / 1e3,
        "iops": report["iops"],
        "request_count": report["total_ios"],
        "mib_per_second": report["bw_bytes"] / MIB,
        "total_mib": report["io_bytes"] / MIB,
        "p99_us": report["clat_ns"]["percentile"]["99.000000"] / 1e3,
    }


@dataclass
class CpuMeter:
    """Sums the servers' CPU time over some steps, with the work that each defers."""

    system: System
    seconds: float = 0

    @contextmanager
    def measure(self, is_write: bool = False) -> Iterator[None]:
        start_seconds = read_cpu_seconds(self.system.server_pids)
        yield
        if is_write and self.system.role == "qvol":
            time.sleep(IDLE_CHECKPOINT_SECONDS)
        wait_for_idle(self.system.server_pids)
        self.seconds += read_cpu_seconds(self.system.server_pids) - start_seconds


def measure_requests(
    system: System, direction: str, requests: Requests, options: FioOptions
) -> Figures:
    meter = CpuMeter(system)
    with meter.measure(is_write=direction == "write"):
        figures = replay_requests(system, direction, requests, options)
    return figures | {"server_cpu_us": meter.seconds * 1e6 / figures["request_count"]}


@dataclass(frozen=True)
class Turn:
    system: System
    volumes: list[Volume]
    #: Of each volume.
    data_mib: int
    seconds: int
    #: What `fill_extents` wrote, the same on every volume.
    extents: list[Request] = field(default_factory=list)

    def count_scattered_writes(self) -> int:
        """Vitastor has room for few. qvol gets more, since its WAL would absorb those."""
        is_qvol = self.system.role == "qvol"
        return (
            self.data_mib * MIB // (2 * BLOCK_BYTES if is_qvol else SMALL_EXTENT_BYTES)
        )

    def fill_extents(self, extent_bytes: int) -> None:
        self.extents.extend(list_extents(self.data_mib, extent_bytes))
        self.replay_extents("write")
        wait_for_idle(self.system.server_pids)

    def replay_extents(self, direction: str) -> None:
        if self.extents:
            requests = dict.fromkeys(self.volumes, self.extents)
            replay_requests(self.system, direction, requests, {"iodepth": 4})


def run_first_writes(turn: Turn) -> Figures:
    count = turn.count_scattered_writes()
    requests = {volume: list_scattered_blocks(count) for volume in turn.volumes}
    figures = measure_requests(turn.system, "write", requests, {})
    replay_requests(turn.system, "read", requests, {})
    return figures


def create_clones(turn: Turn) -> tuple[Turn, Figures]:
    """Return a turn on clones of the first volume, and what it took to create them."""
    parent = replace(turn, volumes=turn.volumes[:1], extents=[])
    parent.fill_extents(SMALL_EXTENT_BYTES)
    turn.system.create_snapshot(parent.volumes[0])
    clones = [
        replace(volume, name=f"clone{volume.host_index}", is_short_lived=True)
        for volume in turn.volumes
    ]
    durations, start_bytes = [], turn.system.count_resynced_bytes()
    for clone in clones:
        start_time = time.monotonic()
        turn.system.clone_snapshot(parent.volumes[0], clone)
        durations.append(time.monotonic() - start_time)
    return replace(parent, volumes=clones), {
        "first_clone_ms": durations[0] * 1e3,
        "clone_ms": median(durations[1:]) * 1e3,
        "image_bytes": turn.system.count_resynced_bytes() - start_bytes,
    }


def run_clone_requests(turn: Turn) -> Figures:
    """Read the image through its clones, and then write over its data for the first time."""
    turn, creation = create_clones(turn)
    reads = run_timed_requests(turn, "read", BLOCK_BYTES, GUEST_DEPTH)
    blocks = split_extents(turn.extents, BLOCK_BYTES)
    count = turn.count_scattered_writes()
    orders = {volume: random.sample(blocks, len(blocks)) for volume in turn.volumes}
    writes = {volume: order[:count] for volume, order in orders.items()}
    # With the image's kind of checksum, a lost write would read back as valid.
    options: FioOptions = {"verify": "xxhash"}
    figures = measure_requests(turn.system, "write", writes, options)
    replay_requests(turn.system, "read", writes, options)
    unwritten = {volume: order[count:][:count] for volume, order in orders.items()}
    replay_requests(turn.system, "read", unwritten, {})
    return figures | creation | {"read_iops": reads["iops"]}


def run_timed_requests(
    turn: Turn, direction: str, size_bytes: int, depth: int, skew: float = 0
) -> Figures:
    """Send requests at random within the filled extents. `skew` is a zipf exponent."""
    slots = split_extents(turn.extents, size_bytes)
    weights = [rank**-skew for rank in range(1, len(slots) + 1)] if skew else None
    count = turn.seconds * min(MAX_REQUESTS_PER_SECOND, 2048 * MIB // size_bytes)
    requests = {
        volume: random.choices(random.sample(slots, len(slots)), weights, k=count)
        for volume in turn.volumes
    }
    if direction == "read":
        evict_page_cache(turn.system)
    options: FioOptions = {"iodepth": depth, "runtime": turn.seconds}
    return measure_requests(turn.system, direction, requests, options)


def trim_extents(turn: Turn, volumes: list[Volume], meter: CpuMeter) -> float:
    """Trim the large extents, check that they read as zeroes, and return the seconds."""
    stride = get_extent_stride(turn.data_mib, LARGE_EXTENT_BYTES)
    extents = list_extents(turn.data_mib, LARGE_EXTENT_BYTES)
    options: FioOptions = {
        "rw": f"trim:{stride - LARGE_EXTENT_BYTES}",
        "bs": LARGE_EXTENT_BYTES,
        "io_size": len(extents) * LARGE_EXTENT_BYTES,
        "iodepth": GUEST_DEPTH,
    }
    with meter.measure():
        report = run_fio(turn.system, [(volume, options) for volume in volumes])
    zeroes: FioOptions = {"verify": "pattern", "verify_pattern": "0x00", "iodepth": 4}
    replay_requests(turn.system, "read", dict.fromkeys(volumes, extents), zeroes)
    return float(report[0]["trim"]["runtime"] / 1e3)


def run_life_cycle(turn: Turn, is_random: bool, is_fragmented: bool) -> Figures:
    """Create, write, trim and delete volumes. The checks between the steps are untimed."""
    system, meter = turn.system, CpuMeter(turn.system)
    volumes = [
        replace(volume, name=f"build{volume.host_index}", is_short_lived=True)
        for volume in turn.volumes
    ]

    def time_command(command: Callable[[Volume], object]) -> float:
        with meter.measure():
            start_time = time.monotonic()
            run_in_parallel(command, volumes)
            return time.monotonic() - start_time

    step_seconds = {"create_seconds": time_command(system.create_volume)}
    extents = list_extents(turn.data_mib, LARGE_EXTENT_BYTES)
    if is_fragmented:
        # Half of them anywhere, and half where the life cycle will write.
        count = turn.count_scattered_writes() // 2
        blocks = list_scattered_blocks(count)
        blocks += random.sample(split_extents(extents, BLOCK_BYTES), count)
        scattered = {volume: random.sample(blocks, len(blocks)) for volume in volumes}
        replay_requests(system, "write", scattered, {})
        wait_for_idle(system.server_pids)
    writes = {volume: list_traced_writes(extents) for volume in volumes}
    for requests in writes.values() if is_random else []:
        random.shuffle(requests)
    with meter.measure(is_write=True):
        figures = replay_requests(system, "write", writes, {})
    replay_requests(system, "read", dict.fromkeys(volumes, extents), {"iodepth": 4})
    if system.can_trim:
        step_seconds["trim_seconds"] = trim_extents(turn, volumes, meter)
    step_seconds["delete_seconds"] = time_command(system.delete_volume)
    cycle_seconds = figures["seconds"] + sum(step_seconds.values())
    return {
        **figures,
        **step_seconds,
        "cycle_mib_per_second": figures["total_mib"] / cycle_seconds,
        "server_cpu_us": meter.seconds * 1e6 / figures["total_mib"],
    }


@dataclass(frozen=True)
class ThinWorkload:
    name: str
    metrics: list[Metric]
    run: Callable[[Turn], Figures]
    #: Rows that need extents of one size share a cluster. Any other has its own.
    extent_bytes: int | None = None


def build_bandwidth_metric(title: str, key: str = "mib_per_second") -> Metric:
    return Metric(key, title, "MiB/s", is_higher_better=True)


def build_life_cycle(
    name: str, title: str, is_random: bool = False, is_fragmented: bool = False
) -> ThinWorkload:
    metrics = [
        build_bandwidth_metric(f"Life cycle, {title}", "cycle_mib_per_second"),
        build_bandwidth_metric("Its writes alone"),
        build_time_metric("server_cpu_us", "Its server CPU per MiB"),
    ]
    run = partial(run_life_cycle, is_random=is_random, is_fragmented=is_fragmented)
    return ThinWorkload(name, metrics, run)


def build_small_write_metrics(title: str) -> list[Metric]:
    cpu = build_time_metric("server_cpu_us", "Server CPU for each")
    return [build_rate_metric(title), cpu]


def build_overwrites(name: str, title: str, skew: float) -> ThinWorkload:
    metrics = build_small_write_metrics(f"4 KiB overwrites, {title}")
    shape = (BLOCK_BYTES, GUEST_DEPTH, skew)
    return ThinWorkload(
        name,
        metrics,
        lambda turn: run_timed_requests(
            replace(turn, seconds=SUSTAINED_FACTOR * turn.seconds), "write", *shape
        ),
        SMALL_EXTENT_BYTES,
    )


def build_size_row(direction: str, size_kib: int, depth: int) -> ThinWorkload:
    return ThinWorkload(
        f"{direction}-{size_kib}k-depth-{depth}",
        [build_bandwidth_metric(f"{size_kib:,} KiB {direction}s, depth {depth}")],
        lambda turn: run_timed_requests(turn, direction, size_kib * KIB, depth),
        SMALL_EXTENT_BYTES if direction == "read" else LARGE_EXTENT_BYTES,
    )


LIFE_CYCLES = [
    build_life_cycle("life-cycle", "in order"),
    build_life_cycle("life-cycle-random", "at random", is_random=True),
    build_life_cycle(
        "life-cycle-fragmented", "after scattered writes", is_fragmented=True
    ),
]
SIZE_ROWS = [
    build_size_row(direction, size_kib, depth)
    for direction, sizes_kib in [
        ("read", (4, 32, 128)),
        ("write", (8, 32, 124, 128, 512, 2560)),
    ]
    for depth in (1, GUEST_DEPTH)
    for size_kib in sizes_kib
]
CLONE_ROW = ThinWorkload(
    "clones",
    [
        *build_small_write_metrics("A clone's 4 KiB first writes"),
        Metric("read_iops", "4 KiB reads of its image", "1/s", True),
        Metric("first_clone_ms", "The first clone", "ms", False),
        Metric("clone_ms", "Each further clone", "ms", False),
    ],
    run_clone_requests,
)
THIN_WORKLOADS = [
    *LIFE_CYCLES,
    ThinWorkload(
        "first-write",
        build_small_write_metrics("4 KiB first writes, uniform"),
        run_first_writes,
    ),
    CLONE_ROW,
    build_overwrites("zipf-overwrite", "zipf 1.1", 1.1),
    build_overwrites("uniform-overwrite", "uniform", 0),
    *SIZE_ROWS,
]


def group_thin_workloads(workloads: list[ThinWorkload]) -> list[list[ThinWorkload]]:
    """Return the rows of each cluster."""
    groups: dict[object, list[ThinWorkload]] = {}
    for workload in workloads:
        groups.setdefault(workload.extent_bytes or workload.name, []).append(workload)
    return list(groups.values())
