"""The recorded cost of each job. It orders and packs the pool, and decides no result."""

import dataclasses
from pathlib import Path

COSTS_PATH = Path(__file__).with_name("costs.tsv")
# Shorter jobs are not recorded, which keeps the file small.
MIN_RECORDED_SECONDS = 3


@dataclasses.dataclass
class Cost:
    seconds: float = MIN_RECORDED_SECONDS
    cpu_seconds: float = MIN_RECORDED_SECONDS / 2


def read_costs() -> dict[str, Cost]:
    rows = (line.split("\t") for line in COSTS_PATH.read_text().splitlines())
    return {name: Cost(float(seconds), float(cpu)) for name, seconds, cpu in rows}


def write_costs(costs: dict[str, Cost]) -> None:
    COSTS_PATH.write_text(
        "".join(
            f"{name}\t{cost.seconds:.0f}\t{cost.cpu_seconds:.0f}\n"
            for name, cost in sorted(costs.items())
            if cost.seconds >= MIN_RECORDED_SECONDS
        )
    )
