"""Compare qvol with Ceph RBD, Vitastor, nbdkit and the bare disk, using stock fio.

The systems take turns, each on a new cluster on loopback, so only one has data on the
disk at a time. A turn counts only if its data verifies and its replicas end complete.
Needs the Debian packages fio, nbdkit, ceph-mon, ceph-osd and ceph-common, and for
Vitastor etcd-server, etcd-client, nodejs and lp-solve.
"""

import argparse
import json
import os
import platform
import shutil
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import asdict
from pathlib import Path

from processes import BenchmarkError, run_command, wait_until
from report import Run, draw_chart, format_resync_notes, format_table, list_rows
from systems import (
    MIB,
    REPLICA_COUNT,
    Ceph,
    Files,
    Nbdkit,
    Qvol,
    System,
    Vitastor,
    Volume,
    get_device_mib,
)
from workloads import WORKLOADS, Workload, fill_volumes, run_workload, verify_volumes

SYSTEM_KINDS = ["qvol", "ceph", "vitastor", "nbdkit", "disk"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("benchmarks/compare", description=__doc__)
    add = parser.add_argument
    add(
        "--qvol",
        nargs="+",
        default=["target/release/qvol"],
        metavar="[NAME=]PATH",
        help="qvol binaries; ratios are for the first (default: target/release/qvol)",
    )
    add(
        "--vitastor",
        type=Path,
        metavar="DIRECTORY",
        help="holds vitastor-osd, vitastor-cli, vitastor-disk, libfio_vitastor.so, mon/",
    )
    add(
        "--vitastor-modes",
        nargs="+",
        choices=["directsync", "fsync"],
        default=["directsync"],
        help="O_SYNC in the OSD (default), or a sync from the client after each write",
    )
    add("--systems", nargs="+", choices=SYSTEM_KINDS, help="default: all")
    add(
        "--rows",
        nargs="+",
        choices=[workload.name for workload in WORKLOADS],
        default=[workload.name for workload in WORKLOADS if not workload.is_host_shape],
        help="default: all but fixed-rate",
    )
    add("--rounds", type=int, default=3, help="turns of each system (default: 3)")
    add("--seconds", type=int, default=4, help="of each row (default: 4)")
    add("--volume-mib", type=int, default=256, help="of 8 volumes (default: 256)")
    add("--holes", action="store_true", help="run each write row on empty volumes")
    add("--nodes", type=int, default=REPLICA_COUNT, help="qvol nodes (default: 3)")
    add("--set", nargs="+", default=[], metavar="KEY=VALUE", help="qvol node settings")
    add(
        "--data-directory",
        type=Path,
        default=Path("/var/tmp"),
        help="on the disk to measure (default: /var/tmp)",
    )
    add(
        "--output-directory",
        type=Path,
        default=Path("target/compare"),
        help="for results.json, results.md and results.svg (default: target/compare)",
    )
    arguments = parser.parse_args()
    if min(arguments.rounds, arguments.seconds) < 1 or arguments.volume_mib < 16:
        parser.error("--rounds and --seconds must be at least 1, and --volume-mib 16")
    if "vitastor" in (arguments.systems or []) and not arguments.vitastor:
        parser.error("--systems vitastor needs --vitastor DIRECTORY")
    return arguments


def build_systems(arguments: argparse.Namespace) -> list[System]:
    kinds = arguments.systems or SYSTEM_KINDS
    systems: list[System] = []
    for binary in arguments.qvol if "qvol" in kinds else []:
        name, path = binary.split("=", 1) if "=" in binary else ("qvol", binary)
        systems.append(Qvol(name, Path(path), arguments.nodes, arguments.set))
    if "ceph" in kinds:
        systems.append(Ceph("ceph"))
    if "vitastor" in kinds and arguments.vitastor:
        for mode in arguments.vitastor_modes:
            name = "vitastor" if mode == "directsync" else "vitastor-fsync"
            systems.append(Vitastor(name, arguments.vitastor, mode))
    systems += [one for one in (Nbdkit("nbdkit"), Files("disk")) if one.name in kinds]
    if len({system.name for system in systems}) < len(systems):
        raise BenchmarkError("two systems have one name; pass --qvol NAME=PATH")
    return systems


def list_volumes(workloads: list[Workload], size_mib: int) -> list[Volume]:
    return list(dict.fromkeys(v for w in workloads for v in w.list_volumes(size_mib)))


def run_turn(
    system: System, workloads: list[Workload], arguments: argparse.Namespace
) -> dict[str, dict[str, float]]:
    """Run `workloads` on a new cluster, and return their figures by name."""
    volumes = list_volumes(workloads, arguments.volume_mib)
    results = {}
    with ExitStack() as cleanup:
        directory = tempfile.TemporaryDirectory(dir=arguments.data_directory.resolve())
        system.directory, system.server_pids = (
            Path(cleanup.enter_context(directory)),
            [],
        )
        system.start(cleanup, volumes)
        if not arguments.holes:
            fill_volumes(system, volumes)
        wait_until("all copies are complete", lambda: system.is_healthy(volumes))
        for workload in workloads:
            start_bytes = system.count_resynced_bytes()
            figures = run_workload(
                system, workload, arguments.volume_mib, arguments.seconds
            )
            wait_until("all copies are complete", lambda: system.is_healthy(volumes))
            figures["resynced_mib"] = (
                system.count_resynced_bytes() - start_bytes
            ) / MIB
            results[workload.name] = figures
            values = ", ".join(
                f"{figures[m.key]:,.0f} {m.unit}" for m in workload.metrics
            )
            print(f"  {workload.name}: {values}", file=sys.stderr)
        verify_volumes(system, volumes, is_filled=not arguments.holes)
    os.sync()  # So that freeing this turn's files does not slow the next.
    return results


def list_turns(
    system: System, workloads: list[Workload], has_holes: bool
) -> list[list[Workload]]:
    if type(system) is Files:
        workloads = [workload for workload in workloads if workload.has_disk_limit]
    if system.needs_client_sync:
        workloads = [workload for workload in workloads if not workload.is_paced()]
    if has_holes:
        return [[workload] for workload in workloads]
    return [workloads] if workloads else []


def check_free_space(arguments: argparse.Namespace, workloads: list[Workload]) -> None:
    volumes = list_volumes(workloads, arguments.volume_mib)
    required_mib = REPLICA_COUNT * get_device_mib(volumes)
    free_mib = shutil.disk_usage(arguments.data_directory).free // MIB
    if free_mib < required_mib:
        raise BenchmarkError(
            f"{arguments.data_directory} has {free_mib} MiB free but needs "
            f"{required_mib}; lower --volume-mib or change --data-directory"
        )


def main() -> int:
    arguments = parse_arguments()
    systems = build_systems(arguments)
    workloads = [
        workload
        for workload in WORKLOADS
        if workload.name in arguments.rows
        and (workload.is_write() or not arguments.holes)
    ]
    check_free_space(arguments, workloads)
    versions = {system.name: system.get_version() for system in systems}
    versions |= {"fio": run_command("fio", "-v").strip(), "linux": platform.release()}
    caption = (
        f"Median and range of {arguments.rounds} runs of {arguments.seconds} s, "
        f"{'empty' if arguments.holes else 'prefilled'} volumes of "
        f"{arguments.volume_mib} MiB, {os.cpu_count()} cores, all copies on one disk. "
        "nbdkit and disk keep one copy."
    )
    output = arguments.output_directory
    output.mkdir(parents=True, exist_ok=True)
    runs: list[Run] = []
    failures: list[str] = []
    start_time, table = time.monotonic(), ""
    for number in range(1, arguments.rounds + 1):
        for system in systems:
            for turn in list_turns(system, workloads, arguments.holes):
                title = f"{system.name}, round {number}"
                print(
                    f"[{time.monotonic() - start_time:.0f} s] {title}", file=sys.stderr
                )
                try:
                    results = run_turn(system, turn, arguments)
                except BenchmarkError as error:
                    failures.append(f"{title}: {error}")
                    print(f"FAILED: {failures[-1]}", file=sys.stderr)
                    continue
                runs += [Run(system.name, k, number, v) for k, v in results.items()]

            # Written after each turn, so that an interrupted comparison leaves its results.
            rows = list(list_rows(workloads, runs))
            table = f"{format_table(systems, rows)}\n{caption}\n"
            table += format_resync_notes(runs)
            table += "".join(f"\nFAILED: {f.splitlines()[0]}\n" for f in failures)
            document = {
                "command": sys.argv,
                "caption": caption,
                "versions": versions,
                "failures": failures,
                "runs": [asdict(run) for run in runs],
            }
            (output / "results.json").write_text(json.dumps(document, indent=1))
            (output / "results.md").write_text(table)
            (output / "results.svg").write_text(draw_chart(systems, rows, caption))
    print(table, end="")
    return 1 if failures else 0


if __name__ == "__main__":
    # SIGTERM, like Ctrl-C, must stop the servers and remove their data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")
