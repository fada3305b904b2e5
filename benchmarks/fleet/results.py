"""What the steps of fleet.sh leave in a host's RESULTS directory."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

# The clocks of two machines may differ by this many seconds.
CLOCK_TOLERANCE = 0.05


@dataclass(frozen=True)
class Host:
    """One host's RESULTS directory, which is named after it."""

    directory: Path

    def read_lines(self, name: str) -> list[str]:
        path = self.directory / name
        return path.read_text().splitlines() if path.exists() else []

    def load_report(self, label: str) -> Report | None:
        return next(map(json.loads, self.read_lines(f"{label}.json")), None)

    def list_event_times(self, *names: str) -> list[float]:
        events = (line.split(maxsplit=1) for line in self.read_lines("events"))
        return [float(time) for time, name in events if name in names]

    def list_stalls(self, start: float, end: float) -> list[Report]:
        """Return the probe's stalls that overlap the period."""
        stalls = (
            it for it in map(json.loads, self.read_lines("stalls")) if "kind" in it
        )
        start, end = start - CLOCK_TOLERANCE, end + CLOCK_TOLERANCE
        return [it for it in stalls if it["start"] < end and it["end"] > start]


def format_distribution(values: list[float]) -> str:
    if not values:
        return "none"
    ordered = sorted(values)
    median, p90, p99 = (
        ordered[int(fraction * (len(ordered) - 1))] for fraction in (0.5, 0.9, 0.99)
    )
    return f"min {ordered[0]:.2f}, median {median:.2f}, p90 {p90:.2f}, p99 {p99:.2f}, max {ordered[-1]:.2f}"
