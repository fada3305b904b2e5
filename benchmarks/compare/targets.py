"""The speed targets, and whether a comparison's medians meet them."""

from dataclasses import dataclass
from typing import Literal

from real_size import LIFE_CYCLES
from results import Results

#: A sustained figure needs this many laps of the WAL, and this many WALs of volumes.
MIN_WRAP_COUNT = 5
MIN_WORKING_SET_FACTOR = 10


@dataclass(frozen=True)
class Target:
    title: str
    workload: str
    key: str
    limit: float
    #: What the figure is divided by: the best peer's, or that of one system.
    reference: Literal["peer", "ceph", "disk"] = "peer"
    #: Multiplies the result.
    factor: float = 1

    def evaluate(self, results: Results, subject: str) -> tuple[str, str, bool] | None:
        """Return the result, the limit and whether it is met, if it was measured."""
        rows = {(row.workload, row.metric.key): row for row in results.list_rows()}
        row = rows.get((self.workload, self.key))
        if row is None or subject not in row.values:
            return None
        is_peer = self.reference == "peer"
        rivals = results.list_systems("peer") if is_peer else [str(self.reference)]
        ratio = row.get_ratio(subject, rivals)
        if ratio is None:
            return None
        value = ratio[0] * self.factor
        result, limit = f"{value:.2f}x {ratio[1]}", f"{self.limit:g}x"
        if row.metric.is_higher_better:
            return result, f"at least {limit}", value >= self.limit
        return result, f"at most {limit}", value <= self.limit


TARGETS = [
    Target("CPU per write at 2,000 a second", "fixed-rate", "server_cpu_us", 0.5),
    Target("Zipf writes a second", "zipf-write", "iops", 5),
    Target("Uniform writes a second", "uniform-write", "iops", 3),
    Target("CPU per uniform write", "uniform-write", "server_cpu_us", 0.35),
    Target("Zipf reads a second", "zipf-read", "iops", 2.5),
    Target("One volume at depth 16", "one-volume", "iops", 2),
    Target("Latency at depth 1", "latency", "period_us", 0.6),
    Target("Uniform reads, against the disk", "uniform-read", "iops", 0.9, "disk"),
    Target(
        "Sequential writes, against a third of the disk",
        "sequential-write",
        "mib_per_second",
        0.8,
        "disk",
        factor=3,
    ),
    *(
        target
        for row in LIFE_CYCLES
        for target in (
            Target(
                f"{row.metrics[0].title}, against a third of the disk",
                row.name,
                "cycle_mib_per_second",
                0.9,
                "disk",
                factor=3,
            ),
            Target("Its CPU", row.name, "server_cpu_us", 0.4),
        )
    ),
    Target("First writes a second", "first-write", "iops", 5),
    Target("A clone's first writes a second", "clones", "iops", 3, "ceph"),
    Target("Reads of its image a second", "clones", "read_iops", 3, "ceph"),
]
