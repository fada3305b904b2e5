"""Turns the results into the Markdown tables of docs/performance.md."""

from collections import Counter
from statistics import median

from results import Results
from tables import format_number, format_table
from targets import MIN_WORKING_SET_FACTOR, MIN_WRAP_COUNT, TARGETS
from wal_monitor import MAX_FLAT_GROWTH_PERCENT
from workloads import WORKLOADS


def format_range(values: list[float], format_spec: str) -> str:
    low, high = (format(choose(values), format_spec) for choose in (min, max))
    return low if low == high else f"{low} to {high}"


def format_verdict(is_met: bool) -> str:
    return "yes" if is_met else "**no**"


def format_figures(results: Results) -> str:
    systems = results.list_systems()
    subject = systems[0]
    peers = [name for name in results.list_systems("peer") if name != subject]
    comparisons = {"best replicated peer": peers} if peers else {}
    comparisons |= {name: [name] for name in results.list_systems("qvol")[1:]}
    lines = []
    for row in results.list_rows():
        cells = [f"{row.metric.title} ({row.metric.unit})"]
        for values in map(row.values.get, systems):
            numbers = [format_number(f(values)) for f in (median, min, max) if values]
            cells.append("{} ({} to {})".format(*numbers) if numbers else "")
        ratios = [row.get_ratio(subject, rivals) for rivals in comparisons.values()]
        cells += ["{:.2f}x {}".format(*ratio) if ratio else "" for ratio in ratios]
        lines.append(cells)
    ratio_titles = [f"{subject} / {name}" for name in comparisons]
    return format_table(["Median (range)", *systems, *ratio_titles], lines)


def format_run_counts(results: Results) -> str:
    descriptions = []
    for system in results.list_systems():
        runs = [r for r in results.runs if r.system == system and r.has_all_copies()]
        if runs:
            counts = Counter(run.workload for run in runs).values()
            seconds = [run.figures["seconds"] for run in runs]
            descriptions.append(
                f"{system} {format_range(list(counts), 'd')} "
                f"of {format_range(seconds, '.0f')} s"
            )
    text = f"Runs of each row: {', '.join(descriptions)}.\n"
    if references := results.list_systems("reference"):
        text += f"One copy only: {', '.join(references)}.\n"
    return text


def format_targets(results: Results) -> str:
    lines = []
    for subject in results.list_systems("qvol")[:1]:
        for target in TARGETS:
            if outcome := target.evaluate(results, subject):
                result, limit, is_met = outcome
                lines.append([target.title, result, limit, format_verdict(is_met)])
    title = "Against the best replicated peer, unless stated"
    return format_table([title, "Result", "Target", "Met"], lines)


def format_wal_figures(results: Results) -> str:
    columns = {
        "seconds": ("Seconds", ".0f"),
        "wal_wraps": ("WAL wraps", ".1f"),
        "working_set_factor": ("Volumes / WAL", ".0f"),
        "peak_backlog_mib": ("Peak backlog, MiB", ".0f"),
        "backlog_growth_percent": ("Backlog growth, % of bytes logged", ".1f"),
        "p99.9_us": ("p99.9, µs", ",.0f"),
    }
    lines = []
    for system in results.list_systems("qvol"):
        for name in (workload.name for workload in WORKLOADS if workload.is_sustained):
            values = {k: results.list_values(name, k).get(system, []) for k in columns}
            if not values["wal_wraps"]:
                continue
            is_sustained = (
                min(values["wal_wraps"]) >= MIN_WRAP_COUNT
                and min(values["working_set_factor"]) >= MIN_WORKING_SET_FACTOR
                and max(values["backlog_growth_percent"]) < MAX_FLAT_GROWTH_PERCENT
            )
            cells = [format_range(values[k], spec) for k, (_, spec) in columns.items()]
            lines.append([f"{system}, {name}", *cells, format_verdict(is_sustained)])
    titles = [title for title, _ in columns.values()]
    table = format_table(["Range of the runs, worst node", *titles, "Sustained"], lines)
    return table and (
        f"{table}\nSustained: in every run, at least {MIN_WRAP_COUNT} wraps, volumes of "
        f"{MIN_WORKING_SET_FACTOR} times the WAL, and a backlog growth under "
        f"{MAX_FLAT_GROWTH_PERCENT}%.\n"
    )


def format_resync_notes(results: Results) -> list[str]:
    return [
        f"LEFT OUT: {run.system}, {run.workload}, round {run.round}: "
        f"{run.figures['iops']:,.0f} requests/s, but a replica was skipped and resynced "
        f"{run.figures['resynced_mib']:.1f} of {run.figures['total_mib']:.0f} MiB.\n"
        for run in results.runs
        if not run.has_all_copies()
    ]


def format_report(results: Results) -> str:
    paragraphs = []
    for setup in results.list_setups():
        selected = results.select_setup(setup)
        paragraphs += [
            f"## {setup}\n",
            format_figures(selected),
            format_run_counts(selected),
            format_targets(selected),
            format_wal_figures(selected),
            *format_resync_notes(selected),
        ]
    paragraphs += [f"FAILED: {text.splitlines()[0]}\n" for text in results.failures]
    return "\n".join(filter(None, paragraphs))
