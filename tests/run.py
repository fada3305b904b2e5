#!/usr/bin/python3
"""Runs the tests of all suites in one pool. scripts/test prepares what they need."""

import argparse
import collections
import os
import sys
import time
from collections.abc import Iterator

from runner.costs import Cost, read_costs, write_costs
from runner.jobs import (
    TARGET,
    Job,
    Kind,
    list_regression_jobs,
    list_rust_jobs,
    list_tool_jobs,
)
from runner.pool import Pool, Result

# The exit codes of a regression case that has shown its bug, and that has missed its fault's window.
EXIT_BUG, EXIT_SKIPPED = 70, 77
MEMORY_BYTES_PER_CORE = 3 << 30
FAILURE_LINE_COUNT = 80
# A case that misses its fault's window this often has tested nothing, and fails.
MAX_ATTEMPT_COUNT = 5


def get_outcome(result: Result) -> str:
    if result.exit_code == 0:
        return "not shown" if result.job.is_expected_failure else "passed"
    if result.exit_code == EXIT_BUG and result.job.is_expected_failure:
        return "expected failure"
    is_case = result.job.name.startswith("regressions/")
    return "skipped" if is_case and result.exit_code == EXIT_SKIPPED else "FAILED"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("filters", nargs="*", help="parts of names; default: all tests")
    parser.add_argument("--list", action="store_true", help="print the tests' names")
    parser.add_argument(
        "--deterministic",
        action="store_true",
        help="run only the tests that need no clock, no other program and no root",
    )
    parser.add_argument(
        "--record", action="store_true", help="update tests/runner/costs.tsv"
    )
    return parser.parse_args()


def list_usable_cores() -> list[int]:
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    core_limit = max(1, memory_bytes // MEMORY_BYTES_PER_CORE)
    return sorted(os.sched_getaffinity(0))[:core_limit]


def run_until_decided(
    jobs: list[Job], costs: dict[str, Cost]
) -> Iterator[tuple[Result, str]]:
    """Yields each job's outcome. Skipped cases run again after all others, on idle cores."""
    for attempt_number in range(1, MAX_ATTEMPT_COUNT + 1):
        pool, jobs = Pool(jobs, costs, list_usable_cores()), []
        for result in pool.run_jobs(TARGET / "test-logs"):
            if (outcome := get_outcome(result)) != "skipped":
                yield result, outcome
            elif attempt_number == MAX_ATTEMPT_COUNT:
                yield result, "FAILED"
            else:
                print(f"missed its fault: {result.job.name}", flush=True)
                jobs.append(result.job)
        if not jobs:
            return


def main() -> None:
    options = parse_arguments()
    all_jobs = [*list_regression_jobs(), *list_tool_jobs()]
    # Listing the Rust tests builds them all.
    script_suites = ("regressions/", "audit/", "benchmarks/")
    if options.record or not all(
        it.startswith(script_suites) for it in options.filters or [""]
    ):
        all_jobs[:0] = list_rust_jobs()
    jobs = [
        job
        for job in all_jobs
        if any(it in job.name for it in options.filters or [""])
        and (job.kind == Kind.DETERMINISTIC or not options.deterministic)
    ]
    if not jobs:
        sys.exit(f"no test matches {options.filters}")
    if options.list:
        print(*(job.name for job in jobs), sep="\n")
        return
    if os.geteuid() and any(job.kind != Kind.DETERMINISTIC for job in jobs):
        sys.exit("tests of real processes need root, for namespaces and loop devices")

    costs, start_time = read_costs(), time.monotonic()
    names: dict[str, list[str]] = collections.defaultdict(list)
    end_times = {}
    for result, outcome in run_until_decided(jobs, costs):
        name = result.job.name
        names[outcome].append(name)
        costs[name] = result.cost
        end_times[result.job.kind.name.lower()] = round(time.monotonic() - start_time)
        print(f"{outcome}: {name} ({result.cost.seconds:.0f} s)", flush=True)
        if outcome == "FAILED":
            output = (result.log_directory / "output").read_text(errors="replace")
            for line in output.splitlines()[-FAILURE_LINE_COUNT:]:
                print(f"    {line[:300]}")
    if options.record:
        write_costs({it.name: costs[it.name] for it in all_jobs if it.name in costs})

    print(f"The logs are in {TARGET / 'test-logs'}.")
    print(f"Seconds until the last test of each kind ended: {end_times}")
    print("Outcomes:", {outcome: len(it) for outcome, it in names.items()})
    for outcome in ["not shown", "FAILED"]:
        for name in sorted(names[outcome]):
            print(f"{outcome}: {name}")
    passed_count, failed_count = len(names["passed"]), len(names["FAILED"])
    other_count = len(jobs) - passed_count - failed_count
    print(f"{passed_count} passed, {failed_count} failed, {other_count} skipped")
    sys.exit(failed_count > 0)


if __name__ == "__main__":
    main()
