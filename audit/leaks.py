"""Checks a soak's resource samples for growth, and for what an idle cluster still holds."""

from itertools import accumulate
from statistics import median_high
from typing import Any

Sample = dict[str, Any]

# The largest allowed rise of a median, from the second quarter of the run to the last.
# Moves change a node's share of the replicas, so the limits are on what those do not explain.
# Memory under load varies by 25 MiB between quarters, so the idle limit is the sharper check.
GROWTH_LIMITS = {
    "memory_kib": 32 * 1024,
    "other_descriptor_count": 10,
    "thread_count": 4,
    "surplus_replica_count": 2,
    "other_file_count": 3,
    "unreferenced_kib": 16 * 1024,
    "excess_file_kib": 40 * 1024,
}
# With their slack, the data files may have this multiple of their data: docs/storage.md#free-space.
MAX_FILE_FACTOR = 4
# The pool of disk workers follows the load, so only its idle size shows a leak.
# The program's own pages are left out: 32 MiB of a release build, and more of a debug build.
IDLE_LIMITS = {"anonymous_kib": 24 * 1024, "worker_count": 8}
MIN_SAMPLE_COUNT = 8
MAX_SAMPLE_AGE_SECONDS = 60


def add_excess_file_size(samples: list[Sample]) -> list[Sample]:
    """The bound follows the peak of one process's data so far, since files can shrink much later."""
    peaks = accumulate((sample["live_kib"] for sample in samples), max)
    return [
        sample
        | {"excess_file_kib": max(0, sample["disk_kib"] - MAX_FILE_FACTOR * peak)}
        for sample, peak in zip(samples, peaks)
    ]


def group_by_name(samples: list[Sample]) -> dict[str, list[Sample]]:
    names = sorted({sample["name"] for sample in samples})
    return {
        name: add_excess_file_size([s for s in samples if s["name"] == name])
        for name in names
    }


def compute_quarter_medians(samples: list[Sample], key: str) -> list[int]:
    count = len(samples)
    quarters = (samples[count * i // 4 : count * (i + 1) // 4] for i in range(4))
    return [median_high(s[key] for s in quarter) for quarter in quarters if quarter]


def format_samples(samples: list[Sample]) -> str:
    """Shows each process's median in each quarter of the run."""
    lines = []
    for name, own in group_by_name(samples).items():
        columns = [
            f"{key} " + "/".join(map(str, compute_quarter_medians(own, key)))
            for key in GROWTH_LIMITS
        ]
        pid_count = len({sample["pid"] for sample in own})
        lines.append(f"{name}: {pid_count} pids, {', '.join(columns)}")
    return "\n".join(lines)


def list_growth_violations(samples: list[Sample], names: list[str]) -> list[str]:
    """The processes in `names` must have run throughout, since a restart hides a leak."""
    violations = []
    for name in names:
        own = group_by_name(samples).get(name, [])
        pid_count = len({sample["pid"] for sample in own})
        if len(own) < MIN_SAMPLE_COUNT or pid_count != 1:
            violations.append(f"{name} has {len(own)} samples of {pid_count} pids")
            continue
        for key, limit in GROWTH_LIMITS.items():
            _, second, _, last = compute_quarter_medians(own, key)
            if last - second > limit:
                violations.append(f"{key} of {name} rose from {second} to {last}")
    return violations


def list_sampling_violations(
    samples: list[Sample], names: list[str], end_time: float
) -> list[str]:
    """If a process's sampling stopped early, its quarters would cover only the start of the run."""
    last_times = {sample["name"]: sample["time"] for sample in samples}
    return [
        f"the last sample of {name} was taken {age:.0f} s before the end of the load"
        for name in names
        if (age := end_time - last_times.get(name, 0)) > MAX_SAMPLE_AGE_SECONDS
    ]


def list_idle_violations(samples: list[Sample], replica_count: int) -> list[str]:
    """Takes one sample of each process of a healthy cluster with no client."""
    violations = [
        f"idle {sample['name']} has {key} {sample[key]}"
        for sample in samples
        for key, limit in IDLE_LIMITS.items()
        if sample[key] > limit
    ]
    stored_count = sum(sample["replica_count"] for sample in samples)
    if stored_count != replica_count:
        violations.append(
            f"the disks hold {stored_count} replicas, expected {replica_count}"
        )
    return violations
