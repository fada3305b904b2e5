"""A row's figures, and the table that judges them against the targets."""

from dataclasses import dataclass
from statistics import mean
from typing import Any

from processes import MIB
from results import Report
from tables import format_number, format_table

MAX_WAIT_MS = 100
#: A factor for the quiet p99, and milliseconds to add.
P99_LIMIT, BUSY_CORES_P99_LIMIT = (2, 2), (1.5, 0.5)
MAX_SHARE_DEVIATION = 0.2
MAX_MEMORY_MIB = 1024
#: Load alone must cause none of these.
EVENT_COUNTERS = (
    "qvol_takeovers_total",
    "qvol_members_skipped_total",
    "qvol_resyncs_completed_total",
)


@dataclass(frozen=True)
class Figures:
    """On separate machines, each latency is that of the worst machine."""

    quiet_p99_ms: float
    p50_ms: float
    p99_ms: float
    longest_wait_ms: float
    #: Of one light guest. Below its offered rate, it falls ever further behind.
    light_writes_per_second: float
    heavy_mib_per_second: float
    heavy_requests_per_second: float
    heavy_longest_wait_ms: float
    #: Each heavy volume's requests, over their mean.
    shares: list[float]
    #: In the order of EVENT_COUNTERS.
    event_counts: list[int]
    peak_mib: dict[str, float]
    p99_limit: tuple[float, float] = P99_LIMIT

    def list_missed_targets(self, has_failed_host: bool) -> list[str]:
        factor, margin_ms = self.p99_limit
        outcomes = {
            "p99": self.p99_ms <= factor * self.quiet_p99_ms + margin_ms,
            "wait": self.longest_wait_ms < MAX_WAIT_MS,
            "shares": all(abs(one - 1) <= MAX_SHARE_DEVIATION for one in self.shares),
            "events": has_failed_host or not any(self.event_counts),
            "memory": max(self.peak_mib.values()) <= MAX_MEMORY_MIB,
        }
        return [name for name, is_met in outcomes.items() if not is_met]


def sum_rates(reports: list[Report], key: str) -> float:
    """Return the rate over the period of all loads, which may start at different times."""
    starts = [report["timeline"][0]["unix_time"] for report in reports]
    ends = [start + report["duration_s"] for start, report in zip(starts, reports)]
    total = sum(report[key] * report["duration_s"] for report in reports)
    return float(total / (max(ends) - min(starts))) if reports else 0


def get_light_rate(report: Report, seconds: float) -> float:
    """Return a guest's mean rate in the first `seconds`, before it could catch up."""
    timeline = report["timeline"][: max(1, int(seconds))]
    return float(mean(one["write_count"] for one in timeline) / len(report["volumes"]))


def compute_figures(
    machines: list[dict[str, Any]], work_counter: str | None
) -> Figures:
    """Combine what `measure_row` recorded on each machine."""

    def list_reports(kind: str) -> list[Report]:
        return [report for machine in machines for report in machine[kind]]

    def get_latency(kind: str, key: str) -> float:
        return float(max(one["write_latency"][key] for one in list_reports(kind)))

    nodes = {
        name: one for machine in machines for name, one in machine["nodes"].items()
    }
    heavy = list_reports("heavy")
    seconds = machines[0]["seconds"]
    bytes_per_second = sum_rates(heavy, "bytes_per_second")
    if work_counter:
        work_bytes = sum(node[work_counter] for node in nodes.values())
        bytes_per_second = work_bytes / seconds
    request_counts: dict[str, int] = {}
    for volume in (volume for report in heavy for volume in report["volumes"]):
        count = volume["read_count"] + volume["write_count"]
        request_counts[volume["uri"]] = request_counts.get(volume["uri"], 0) + count
    return Figures(
        get_latency("quiet", "p99_ms"),
        get_latency("light", "p50_ms"),
        get_latency("light", "p99_ms"),
        get_latency("light", "max_ms"),
        min(get_light_rate(report, seconds) for report in list_reports("light")),
        bytes_per_second / MIB,
        sum_rates(heavy, "reads_per_second") + sum_rates(heavy, "writes_per_second"),
        max((report["longest_stall_ms"] for report in heavy), default=0),
        [count / mean(request_counts.values()) for count in request_counts.values()],
        [int(sum(node[name] for node in nodes.values())) for name in EVENT_COUNTERS],
        {name: node["peak_mib"] for name, node in sorted(nodes.items())},
    )


@dataclass(frozen=True)
class Result:
    title: str
    has_failed_host: bool
    #: None if a request failed, or data was wrong.
    figures: Figures | None
    error: str | None = None


HEADER = [
    "Beside",
    "Quiet p99, ms",
    "p50",
    "p99",
    "Longest",
    "Writes/s",
    "Heavy MiB/s",
    "Requests/s",
    "Their longest, ms",
    "Shares",
    "Takeovers, skips, resyncs",
    "Peak MiB",
    "Missed targets",
]


def format_cells(result: Result) -> list[str]:
    figures = result.figures
    if figures is None:
        return [result.title, *[""] * (len(HEADER) - 2), "**FAILED**"]
    latencies = (figures.quiet_p99_ms, figures.p50_ms, figures.p99_ms)
    heavy_figures = (
        figures.heavy_mib_per_second,
        figures.heavy_requests_per_second,
        figures.heavy_longest_wait_ms,
    )
    shares = figures.shares
    return [
        result.title,
        *(f"{value:,.1f}" for value in latencies),
        f"{figures.longest_wait_ms:,.0f}",
        f"{figures.light_writes_per_second:.0f}",
        *(format_number(value) if value else "" for value in heavy_figures),
        f"{min(shares):.2f} to {max(shares):.2f}" if len(shares) > 1 else "",
        ", ".join(map(str, figures.event_counts)),
        ", ".join(f"{value:.0f}" for value in figures.peak_mib.values()),
        ", ".join(figures.list_missed_targets(result.has_failed_host)) or "none",
    ]


def format_results(results: list[Result]) -> str:
    failures = [
        f"\nFAILED: {result.title}: {result.error.strip().splitlines()[-1]}\n"
        for result in results
        if result.error
    ]
    return format_table(HEADER, list(map(format_cells, results))) + "".join(failures)
