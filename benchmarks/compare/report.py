"""Turns the runs into a Markdown table and an SVG chart."""

from collections.abc import Iterator
from dataclasses import dataclass
from html import escape
from statistics import median

from systems import Qvol, System
from workloads import Metric, Workload


@dataclass(frozen=True)
class Run:
    system: str
    workload: str
    round: int
    figures: dict[str, float]

    def has_all_copies(self) -> bool:
        """Return false if a replica was skipped, which makes writes cheaper."""
        return self.figures["resynced_mib"] == 0


@dataclass(frozen=True)
class Row:
    metric: Metric
    #: By system name. A system without a valid run is absent.
    values: dict[str, list[float]]

    def format_ratio(self, subject: System, rivals: list[System]) -> str:
        """Return the ratio of the medians of `subject` and the best of `rivals`."""
        medians = {name: median(values) for name, values in self.values.items()}
        names = [rival.name for rival in rivals if medians.get(rival.name)]
        if subject.name not in medians or not names:
            return ""
        choose = max if self.metric.is_higher_better else min
        best = choose(names, key=medians.__getitem__)
        return f"{medians[subject.name] / medians[best]:.2f}x {best}"


def list_rows(workloads: list[Workload], runs: list[Run]) -> Iterator[Row]:
    for workload in workloads:
        for metric in workload.metrics:
            values: dict[str, list[float]] = {}
            for run in runs:
                if run.workload == workload.name and run.has_all_copies():
                    values.setdefault(run.system, []).append(run.figures[metric.key])
            yield Row(metric, values)


def format_number(value: float) -> str:
    return f"{value / 1000:.1f}k" if value >= 10_000 else f"{value:,.0f}"


def format_table(systems: list[System], rows: list[Row]) -> str:
    subject, *others = systems
    peers = [s for s in others if s.is_replicated and not isinstance(s, Qvol)]
    comparisons = {"best replicated peer": peers} if peers else {}
    comparisons |= {s.name: [s] for s in others if isinstance(s, Qvol)}
    header = ["Median (range)", *(system.name for system in systems)]
    header += [f"{subject.name} / {name}" for name in comparisons]
    lines = [header, ["---"] * len(header)]
    for row in rows:
        cells = [f"{row.metric.title} ({row.metric.unit})"]
        for system in systems:
            values = row.values.get(system.name)
            numbers = [format_number(f(values)) for f in (median, min, max) if values]
            cells.append("{} ({} to {})".format(*numbers) if numbers else "")
        cells += [row.format_ratio(subject, rivals) for rivals in comparisons.values()]
        lines.append(cells)
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)


def format_resync_notes(runs: list[Run]) -> str:
    return "".join(
        f"\nLEFT OUT: {run.system}, {run.workload}, round {run.round}: "
        f"{run.figures['iops']:,.0f} requests/s, but a replica was skipped and resynced "
        f"{run.figures['resynced_mib']:.1f} of {run.figures['total_mib']:.0f} MiB.\n"
        for run in runs
        if not run.has_all_copies()
    )


def draw_chart(systems: list[System], rows: list[Row], caption: str) -> str:
    """Draw a panel for each row, with bars for medians and whiskers for ranges."""
    panel_width, label_width, bar_width, line_height = 440, 90, 260, 18
    panel_height = line_height * len(systems) + 52
    height = panel_height * ((len(rows) + 1) // 2) + 36
    elements = [
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="12" y="{height - 12}" fill="#555">{escape(caption)}</text>',
    ]
    for index, row in enumerate(rows):
        x, y = 12 + panel_width * (index % 2), 24 + panel_height * (index // 2)
        direction = "higher" if row.metric.is_higher_better else "lower"
        elements += [
            f'<g transform="translate({x} {y})">',
            f'<text font-weight="bold">{escape(row.metric.title)}</text>',
            f'<text y="15" fill="#555">{row.metric.unit}, {direction} is better</text>',
        ]
        largest = max((max(values) for values in row.values.values()), default=0)
        scale = bar_width / (largest or 1)
        present = [system for system in systems if system.name in row.values]
        for position, system in enumerate(present):
            values, top = row.values[system.name], 23 + line_height * position
            low, high = (label_width + scale * f(values) for f in (min, max))
            color = "#8a94a0" if system.is_replicated else "#d5d9de"
            if isinstance(system, Qvol):
                color = "#1f6feb" if system is systems[0] else "#9cc2fa"
            elements += [
                f'<text y="{top + 11}">{escape(system.name)}</text>',
                f'<rect x="{label_width}" y="{top}" height="14" fill="{color}" '
                + f'width="{scale * median(values):.1f}"/>',
                f'<path d="M{low:.1f} {top + 7}H{high:.1f}" stroke="black"/>',
                f'<text x="{high + 5:.1f}" y="{top + 11}">'
                + f"{format_number(median(values))}</text>",
            ]
        elements.append("</g>")
    size = f'width="{2 * panel_width}" height="{height}"'
    font = 'font-family="sans-serif" font-size="12"'
    opening = f'<svg xmlns="http://www.w3.org/2000/svg" {size} {font}>'
    return "\n".join([opening, *elements, "</svg>\n"])
