"""Lists the tests of every suite as jobs."""

import dataclasses
import enum
import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
CARGO_TEST = ["cargo", "test", "--workspace", "--all-features", "--locked"]
AUDIT_JOB_COUNT = 4
# As `scripts/test` builds it.
PREVIOUS_RELEASE_BINARY = TARGET / "releases/011c162/qvol"
# These depend on no clock, so they can run on the CPU time that other jobs leave idle.
DETERMINISTIC_TESTS = re.compile(
    r"qvol-(core|sim|nbd)/|qvol-catalog/agent/|qvol-storage/(?!storage/file(s|_systems)::)"
)
LATENCY_TESTS = re.compile(r"qvol/(faults|guest|limits|main_job)/")
# These compare the rates of network paths, which another job's writes to the disk would lower.
IN_MEMORY_TESTS = re.compile(r"qvol/faults/paths::")
MOUNT_TMPFS = ["sh", "-c", 'mount -t tmpfs tmpfs "$TMPDIR" && exec "$@"', "-"]


class Kind(enum.Enum):
    DETERMINISTIC = enum.auto()
    # Mostly sleeps, so it shares its cores with others of its kind.
    SHARED = enum.auto()
    # Asserts a latency or a rate, or saturates its cores, so it has them to itself.
    EXCLUSIVE = enum.auto()


@dataclasses.dataclass
class Job:
    name: str
    kind: Kind
    command: list[str]
    # The default is the job's log directory.
    directory: Path | None = None
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    core_count: int = 1
    timeout: int = 900
    is_expected_failure: bool = False
    keeps_files_on_failure: bool = False


def read_output(command: list[str]) -> str:
    return subprocess.check_output(command, cwd=ROOT, text=True)


def list_test_names(executable: str, *options: str) -> set[str]:
    lines = read_output([executable, "--list", "--format=terse", *options]).splitlines()
    return {line.removesuffix(": test") for line in lines}


def list_rust_jobs() -> Iterator[Job]:
    command = [*CARGO_TEST, "--no-run", "--quiet"]
    output = read_output([*command, "--message-format=json-render-diagnostics"])
    for artifact in map(json.loads, output.splitlines()):
        executable = artifact.get("executable")
        if not executable or not artifact["profile"]["test"]:
            continue
        directory = Path(artifact["manifest_path"]).parent
        target = artifact["target"]
        binary = target["name"] if target["kind"] == ["test"] else target["kind"][0]
        tests = list_test_names(executable) - list_test_names(executable, "--ignored")
        for test in sorted(tests):
            name = f"{directory.name}/{binary}/{test}"
            kind = Kind.EXCLUSIVE if LATENCY_TESTS.match(name) else Kind.SHARED
            timeout = Job.timeout
            if DETERMINISTIC_TESTS.match(name):
                # At idle priority, it waits for the other jobs.
                kind, timeout = Kind.DETERMINISTIC, 8 * Job.timeout
            prefix = MOUNT_TMPFS if IN_MEMORY_TESTS.match(name) else []
            command = [*prefix, executable, "--exact", test]
            yield Job(name, kind, command, directory, timeout=timeout)
    yield Job("doctests", Kind.DETERMINISTIC, [*CARGO_TEST, "--doc"], ROOT)


def list_regression_jobs() -> Iterator[Job]:
    command = [sys.executable, "-B", str(ROOT / "tests/regressions/case.py")]
    for case in json.loads(read_output(command)):
        yield Job(
            f"regressions/{case['subsystem']}/{case['name']}",
            Kind.EXCLUSIVE if case["core_count"] > 2 else Kind.SHARED,
            [*command, case["name"]],
            core_count=case["core_count"],
            timeout=case["timeout"],
            is_expected_failure=case["is_expected_failure"],
        )


def list_tool_jobs() -> Iterator[Job]:
    """Returns the audit, the small storm, and the tests of the audit and the benchmarks."""
    qvol = str(TARGET / "debug/qvol")
    audit_options = {
        str(index): [f"--jobs={AUDIT_JOB_COUNT}", f"--job-index={index}"]
        for index in range(AUDIT_JOB_COUNT)
    }
    audit_options["upgrade"] = [f"--upgrade-from={PREVIOUS_RELEASE_BINARY}"]
    for name, options in audit_options.items():
        yield Job(
            f"audit/{name}",
            Kind.EXCLUSIVE,
            ["audit/run.py", qvol, "--require-all", *options],
            ROOT,
            timeout=1800,
            keeps_files_on_failure=True,
        )
    storm = ["benchmarks/one_machine/storm.py", "--qvol", qvol]
    storm += ["--nodes", "50", "--volumes-per-node", "3"]
    yield Job("benchmarks/storm", Kind.EXCLUSIVE, storm, ROOT, core_count=16)
    for tests in [ROOT / "audit/tests", *sorted(ROOT.glob("benchmarks/*/tests"))]:
        yield Job(
            str(tests.relative_to(ROOT)),
            Kind.EXCLUSIVE,
            [sys.executable, "-B", "-m", "unittest", "discover", "-s", str(tests)],
            ROOT,
            {"QVOL": qvol, "PYTHONPATH": str(tests.parent)},
        )
