#!/usr/bin/python3
"""Runs the cases of cases/ on real processes, each in its own network, mount and pid namespaces.

The run fails if a case shows its bug and expected_failures.txt does not list it, or if any case
fails for another reason than its bug.
"""

import argparse
import collections
import importlib
import json
import os
import resource
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

from harness.disks import RUNTIME_DIRECTORY
from harness.processes import cleanup_stack, run_command
from harness.verdicts import CASES, BugShown, Skipped

DIRECTORY = Path(__file__).resolve().parent
# Neither Python nor `timeout` exits with the last two.
EXIT_PASSED, EXIT_ERROR, EXIT_BUG, EXIT_SKIPPED = 0, 1, 70, 77
MEMORY_BYTES_PER_CORE = 2 << 30
CLEANUP_SECONDS = 60


def run_in_namespaces(case):
    """Runs `case` in this process. The namespaces' end removes its processes and mounts."""

    def raise_timeout(number, _frame):
        raise RuntimeError(f"signal {number} ended the case; timeout={case.timeout} s")

    sys.stdout.reconfigure(line_buffering=True)
    for number in (signal.SIGALRM, signal.SIGTERM, signal.SIGINT):
        signal.signal(number, raise_timeout)
    signal.alarm(case.timeout)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    run_command("ip", "link", "set", "lo", "up")
    run_command("mount", "--mkdir=700", "-t", "tmpfs", "tmpfs", RUNTIME_DIRECTORY)
    if not case.needs_disk:
        run_command("mount", "-t", "tmpfs", "tmpfs", tempfile.gettempdir())
    try:
        with cleanup_stack:
            case.function()
        exit_code, message = EXIT_PASSED, ""
    except BugShown as error:
        exit_code, message = EXIT_BUG, str(error)
    except Skipped as error:
        exit_code, message = EXIT_SKIPPED, str(error)
    except Exception as error:  # noqa: BLE001
        traceback.print_exc(file=sys.stdout)
        exit_code, message = EXIT_ERROR, repr(error)
    print(message)
    Path("message").write_text(" ".join(message.split()))
    os._exit(exit_code)


def run_case(case, log_directory):
    """Returns the exit code, the message and the duration in seconds."""
    shutil.rmtree(log_directory, ignore_errors=True)
    log_directory.mkdir(parents=True)
    (log_directory / "message").write_text("the case was killed, or did not start")
    command = shlex.split(
        "unshare --net --mount --pid --fork --mount-proc timeout -s KILL"
    )
    command += [str(case.timeout + CLEANUP_SECONDS), sys.executable, "-B"]
    command += [DIRECTORY / "run.py", "--in-namespaces", case.name]
    start_time = time.monotonic()
    with (
        tempfile.TemporaryDirectory(prefix="qvol-") as directory,
        open(log_directory / "output", "w") as output,
    ):
        exit_code = subprocess.call(
            command,
            cwd=log_directory,
            env={**os.environ, "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
        # Nobody can delete the files of a pinned data directory.
        subprocess.call(["chattr", "-R", "-f", "-i", directory])
    message = (log_directory / "message").read_text()
    return exit_code, message, time.monotonic() - start_time


def run_cases(cases, core_count, log_directory):
    """Yields each case and its result. Long and large cases start first."""
    waiting = sorted(cases, key=lambda case: (-case.timeout, -case.core_count))
    running = {}
    with ThreadPoolExecutor(core_count) as executor:
        while waiting or running:
            for case in list(waiting):
                used_count = sum(it.core_count for it in running.values())
                if not running or used_count + case.core_count <= core_count:
                    waiting.remove(case)
                    directory = log_directory / case.name
                    running[executor.submit(run_case, case, directory)] = case
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                yield running.pop(future), future.result()


def get_verdict(exit_code, is_expected_failure):
    if exit_code == EXIT_PASSED:
        return "not shown" if is_expected_failure else "passed"
    if exit_code == EXIT_BUG and is_expected_failure:
        return "expected failure"
    return "skipped" if exit_code == EXIT_SKIPPED else "FAILED"


def main():
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    core_count = min(
        len(os.sched_getaffinity(0)), memory_bytes // MEMORY_BYTES_PER_CORE
    )
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "filters", nargs="*", help="parts of SUBSYSTEM/NAME; default: all cases"
    )
    parser.add_argument("--cores", type=int, default=max(1, core_count))
    parser.add_argument(
        "--log-directory", type=Path, default=DIRECTORY / "../../target/regressions"
    )
    parser.add_argument("--list", action="store_true", help="print the cases' names")
    parser.add_argument(
        "--describe", action="store_true", help="print the cases as JSON"
    )
    parser.add_argument("--in-namespaces", help=argparse.SUPPRESS)
    options = parser.parse_args()
    for path in sorted(DIRECTORY.glob("cases/*/*.py")):
        importlib.import_module(f"cases.{path.parent.name}.{path.stem}")
    if options.in_namespaces:
        if os.getppid() != 1:
            parser.error("--in-namespaces is only for the processes that run.py starts")
        run_in_namespaces(CASES[options.in_namespaces])

    expected_failures = {
        name
        for path in DIRECTORY.glob("cases/*/expected_failures.txt")
        for name in path.read_text().split()
    }
    if unknown_names := expected_failures - CASES.keys():
        parser.error(f"expected_failures.txt lists unknown cases: {unknown_names}")
    if options.describe:
        print(
            json.dumps(
                [
                    vars(case)
                    | {
                        "function": None,
                        "is_expected_failure": name in expected_failures,
                    }
                    for name, case in CASES.items()
                ]
            )
        )
        return
    filters = options.filters or [""]
    cases = [
        case
        for case in CASES.values()
        if any(it in f"{case.subsystem}/{case.name}" for it in filters)
    ]
    if not cases:
        parser.error(f"no case matches {filters}")
    if options.list:
        print(*(case.name for case in cases), sep="\n")
        return
    if not os.path.isabs(os.environ.get("QVOL", "")):
        parser.error("QVOL must be the absolute path of the qvol program")
    if os.geteuid():
        print(f"SKIPPED: {len(cases)} regression cases need root")
        return

    counts = collections.Counter()
    log_directory = options.log_directory.resolve()
    for case, (exit_code, message, seconds) in run_cases(
        cases, options.cores, log_directory
    ):
        verdict = get_verdict(exit_code, case.name in expected_failures)
        counts[verdict] += 1
        print(f"{verdict}: {case.name} ({seconds:.0f} s) {message[:300]}", flush=True)
        if verdict == "FAILED":
            lines = (
                (log_directory / case.name / "output")
                .read_text(errors="replace")
                .splitlines()
            )
            print(*(f"    {line[:300]}" for line in lines[-20:]), sep="\n")
    print(f"The logs are in {log_directory}. Verdicts: {dict(counts)}")
    other_count = len(cases) - counts["passed"] - counts["FAILED"]
    print(
        f"{counts['passed']} passed, {counts['FAILED']} failed, {other_count} skipped"
    )
    sys.exit(counts["FAILED"] > 0)


if __name__ == "__main__":
    main()
