"""The results file, from which every table and the chart are made."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from statistics import median

from processes import BenchmarkError
from real_size import THIN_WORKLOADS, ThinWorkload
from workloads import WORKLOADS, Metric, Workload


@dataclass(frozen=True)
class Run:
    #: The volumes and the file system. Only runs with the same setup are compared.
    setup: str
    system: str
    workload: str
    round: int
    figures: dict[str, float]

    def has_all_copies(self) -> bool:
        """Return false if a replica was skipped, which makes writes cheaper."""
        return self.figures["resynced_mib"] == 0


@dataclass(frozen=True)
class Row:
    workload: str
    metric: Metric
    #: By system name. A system without a valid run is absent.
    values: dict[str, list[float]]

    def get_ratio(self, subject: str, rivals: list[str]) -> tuple[float, str] | None:
        """Return the ratio of the medians of `subject` and the best rival, and its name."""
        medians = {name: median(values) for name, values in self.values.items()}
        names = [name for name in rivals if medians.get(name)]
        if subject not in medians or not names:
            return None
        choose = max if self.metric.is_higher_better else min
        best = choose(names, key=medians.__getitem__)
        return medians[subject] / medians[best], best


@dataclass
class Results:
    commands: list[str] = field(default_factory=list)
    #: Of the systems and tools, by name.
    versions: dict[str, str] = field(default_factory=dict)
    #: `System.role` by name.
    roles: dict[str, str] = field(default_factory=dict)
    failures: list[str] = field(default_factory=list)
    runs: list[Run] = field(default_factory=list)

    @staticmethod
    def load(path: Path) -> "Results":
        try:
            document = json.loads(path.read_text())
            runs = [Run(**run) for run in document["runs"]]
            return Results(**document | {"runs": runs})
        except (ValueError, KeyError, TypeError) as error:
            raise BenchmarkError(f"{path} is not a results file: {error}") from error

    def save(self, path: Path) -> None:
        temporary_path = path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(asdict(self), indent=1))
        temporary_path.replace(path)

    def merge(self, other: "Results") -> None:
        for name, version in other.versions.items():
            if self.versions.setdefault(name, version) != version:
                raise BenchmarkError(
                    f"cannot merge results of {name} '{version}' "
                    f"with those of '{self.versions[name]}'"
                )
        self.commands += other.commands
        self.roles |= other.roles
        self.failures += other.failures
        self.runs += [run for run in other.runs if run not in self.runs]

    def list_setups(self) -> list[str]:
        return list(dict.fromkeys(run.setup for run in self.runs))

    def select_setup(self, setup: str) -> "Results":
        """Return the runs with `setup`, and the systems that have such a run."""
        runs = [run for run in self.runs if run.setup == setup]
        names = {run.system for run in runs}
        roles = {name: role for name, role in self.roles.items() if name in names}
        return Results(roles=roles, runs=runs)

    def list_systems(self, *roles: str) -> list[str]:
        """Return the names with `roles`, in that order. By default, qvol's come first."""
        return [
            name
            for role in roles or ("qvol", "peer", "reference")
            for name in self.roles
            if self.roles[name] == role
        ]

    def list_values(self, workload: str, key: str) -> dict[str, list[float]]:
        values: dict[str, list[float]] = {}
        for run in self.runs:
            if run.workload == workload and run.has_all_copies() and key in run.figures:
                values.setdefault(run.system, []).append(run.figures[key])
        return values

    def list_rows(self) -> list[Row]:
        workloads: list[Workload | ThinWorkload] = [*WORKLOADS, *THIN_WORKLOADS]
        return [
            Row(workload.name, metric, self.list_values(workload.name, metric.key))
            for workload in workloads
            if any(run.workload == workload.name for run in self.runs)
            for metric in workload.metrics
        ]
