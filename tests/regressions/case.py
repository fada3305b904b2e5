"""Describes the cases of cases/ to tests/run.py, or runs one in the namespaces that it has made."""

import argparse
import importlib
import json
import os
import resource
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from harness.disks import RUNTIME_DIRECTORY
from harness.processes import cleanup_stack, run_command
from harness.verdicts import CASES, BugShown, Skipped

DIRECTORY = Path(__file__).resolve().parent
# Python exits with neither of the last two.
EXIT_PASSED, EXIT_ERROR, EXIT_BUG, EXIT_SKIPPED = 0, 1, 70, 77


def run_case(case):
    """Runs `case` in this process. The namespaces' end removes its processes and mounts."""

    def raise_timeout(number, _frame):
        raise RuntimeError(f"signal {number} ended the case; timeout={case.timeout} s")

    sys.stdout.reconfigure(line_buffering=True)
    for number in (signal.SIGALRM, signal.SIGTERM, signal.SIGINT):
        signal.signal(number, raise_timeout)
    signal.alarm(case.timeout)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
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
    os._exit(exit_code)


def describe_cases():
    paths = DIRECTORY.glob("cases/*/expected_failures.txt")
    expected_failures = {name for path in paths for name in path.read_text().split()}
    if unknown_names := expected_failures - CASES.keys():
        sys.exit(f"expected_failures.txt lists unknown cases: {unknown_names}")
    return [
        vars(case)
        | {"function": None, "is_expected_failure": name in expected_failures}
        for name, case in CASES.items()
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", nargs="?", help="default: print all cases as JSON")
    name = parser.parse_args().name
    for path in sorted(DIRECTORY.glob("cases/*/*.py")):
        importlib.import_module(f"cases.{path.parent.name}.{path.stem}")
    if name is None:
        print(json.dumps(describe_cases()))
    elif os.getppid() == 1:
        run_case(CASES[name])
    else:
        parser.error(f"a case needs namespaces; run `scripts/test {name}`")


if __name__ == "__main__":
    main()
