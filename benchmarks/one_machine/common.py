"""What the storm and the herd share: options, the qvol command and its reports."""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from processes import BenchmarkError, run_command
from results import Report


@dataclass(frozen=True)
class Cluster:
    directory: Path
    # The words that run qvol.
    program: tuple[object, ...]

    def build_command(self, *words: object) -> list[str]:
        config = ("--config", self.directory / "qvol.toml")
        return [str(word) for word in (*self.program, *config, *words)]

    def run(self, *words: object) -> str:
        return run_command(*self.build_command(*words))

    def get_report(self, *words: object) -> Any:
        return json.loads(self.run(*words, "--json"))

    def write_uri_file(self, name: str, sockets: Iterable[tuple[str, object]]) -> Path:
        """Write a file for `bench --uri-file` from pairs of volume name and socket."""
        path = self.directory / f"{name}.uris"
        lines = (f"nbd+unix:///{name}?socket={socket}\n" for name, socket in sockets)
        path.write_text("".join(lines))
        return path

    def run_bench(self, *options: object) -> Report:
        """Raise BenchmarkError on a failed request or wrong data."""
        report: Report = self.get_report("bench", "--overwrite", *options)
        return report

    def is_healthy(self) -> bool:
        status = self.get_report("status")
        volumes = status["volumes"]
        is_up = all(host["state"] == "up" for host in status["hosts"])
        return is_up and bool(volumes["healthy"] == volumes["total"])


def parse_metrics(text: str) -> dict[str, float]:
    samples = (line.rpartition(" ") for line in text.splitlines() if line[0] != "#")
    return {name: float(value) for name, _, value in samples}


def read_start_ticks(pid: int) -> int:
    """Return the clock ticks from the boot until the process was forked."""
    return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])


def read_start_time(pid: int) -> float:
    """Return the Unix time at which the process was forked."""
    boot_time = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return boot_time + read_start_ticks(pid) / os.sysconf("SC_CLK_TCK")


def build_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "--qvol", type=Path, default="target/release/qvol", help="the binary"
    )
    parser.add_argument(
        "--directory",
        type=Path,
        default=tempfile.gettempdir(),
        help="where to create the cluster's temporary directory",
    )
    return parser


def run_scenario(parent_directory: Path, scenario: Callable[[Path], None]) -> int:
    """Run `scenario` in a temporary directory, and return the exit code."""
    # SIGTERM unwinds as SIGINT does, so that no node outlives the command.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"{os.cpu_count()} cores, load average {os.getloadavg()[0]:.0f} at the start")
    try:
        with tempfile.TemporaryDirectory(prefix="qvol-", dir=parent_directory) as path:
            scenario(Path(path).resolve())
    except BenchmarkError as error:
        print(f"failed: {error}", file=sys.stderr)
        return 1
    print("passed")
    return 0
