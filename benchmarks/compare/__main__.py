"""Compare qvol with Ceph RBD, Vitastor, nbdkit and the bare disk, using stock fio.

The systems take turns, each on a new cluster on loopback, so only one has data on the
disk at a time. A turn counts only if its data verifies and its replicas end complete,
and for qvol identical on the disk. The results are saved after each turn.
Needs the Debian packages fio, nbdkit, ceph-mon, ceph-osd and ceph-common, and for
Vitastor etcd-server, etcd-client, nodejs and lp-solve.
"""

import argparse
import fnmatch
import os
import platform
import shlex
import shutil
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from chart import draw_chart
from disks import (
    MKFS_COMMANDS,
    add_data_directory_option,
    create_turn_directory,
    describe_file_system,
    mount_loop_file_system,
)
from processes import MIB, BenchmarkError, run_command, run_main, wait_until
from real_size import (
    CLONE_ROW,
    THIN_WORKLOADS,
    Figures,
    ThinWorkload,
    Turn,
    group_thin_workloads,
    list_thin_volumes,
)
from report import format_report
from results import Results, Run
from systems import (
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
#: For the logs of Ceph's monitor and etcd, and the space that qvol keeps free.
SPARE_MIB = 2048
START_TIME = time.monotonic()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("benchmarks/compare", description=__doc__)
    add = parser.add_argument
    add(
        "--qvol",
        nargs="+",
        default=["target/release/qvol"],
        metavar="[NAME=]PATH[,KEY=VALUE...]",
        help="qvol binaries, each with its own node settings; ratios are for the first "
        "(default: target/release/qvol)",
    )
    add(
        "--ceph",
        type=Path,
        metavar="DIRECTORY",
        help="holds Ceph's programs and a fio for them, to use before those on PATH",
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
        metavar="PATTERN",
        help=f"of {', '.join(w.name for w in WORKLOADS)} (default: all but fixed-rate); "
        f"with --thin, of {', '.join(w.name for w in THIN_WORKLOADS)} (default: all)",
    )
    add("--rounds", type=int, default=3, help="turns of each system (default: 3)")
    add("--seconds", type=int, default=4, help="of each row (default: 4)")
    add(
        "--wraps",
        type=int,
        default=0,
        help="extend the zipf and uniform writes until qvol's WALs wrap this often, "
        "and run the replicated peers as long",
    )
    add("--volume-mib", type=int, default=256, help="of 8 volumes (default: 256)")
    volume_kind = parser.add_mutually_exclusive_group()
    volume_kind.add_argument(
        "--holes", action="store_true", help="run each write row on empty volumes"
    )
    volume_kind.add_argument(
        "--thin",
        action="store_true",
        help="run the rows on thin volumes of 200 GB, with --volume-mib of data in each",
    )
    add("--nodes", type=int, default=REPLICA_COUNT, help="qvol nodes (default: 3)")
    add("--set", nargs="+", default=[], metavar="KEY=VALUE", help="qvol node settings")
    add_data_directory_option(parser)
    add(
        "--loop",
        choices=MKFS_COMMANDS,
        help="run on this new file system, on a loop device with direct I/O (needs root)",
    )
    add(
        "--skip-replica-check",
        action="store_true",
        help="read none of qvol's files, to compare replicas or follow WALs; the tables then say so",
    )
    add(
        "--output-directory",
        type=Path,
        default=Path("target/compare"),
        help="for results.json, results.md and results.svg (default: target/compare)",
    )
    add("--append", action="store_true", help="add to the output directory's results")
    add(
        "--report",
        nargs="+",
        type=Path,
        metavar="RESULTS_JSON",
        help="run nothing; merge these results into the output directory, and print them",
    )
    arguments = parser.parse_args()
    if min(arguments.rounds, arguments.seconds) < 1 or arguments.volume_mib < 16:
        parser.error("--rounds and --seconds must be at least 1, and --volume-mib 16")
    if "vitastor" in (arguments.systems or []) and not arguments.vitastor:
        parser.error("--systems vitastor needs --vitastor DIRECTORY")
    names = [w.name for w in (THIN_WORKLOADS if arguments.thin else WORKLOADS)]
    matches = {
        pattern: fnmatch.filter(names, pattern) for pattern in arguments.rows or []
    }
    for pattern in (pattern for pattern in matches if not matches[pattern]):
        parser.error(f"--rows {pattern} matches none of {', '.join(names)}")
    arguments.rows = {name for one in matches.values() for name in one} or set(
        names
    ) - {"fixed-rate"}
    # The check would read the whole block table of each replica.
    arguments.skip_replica_check |= arguments.thin
    return arguments


def build_systems(arguments: argparse.Namespace) -> list[System]:
    kinds = arguments.systems or SYSTEM_KINDS
    systems: list[System] = []
    for binary in arguments.qvol if "qvol" in kinds else []:
        binary, *settings = binary.split(",")
        name, path = binary.split("=", 1) if "=" in binary else ("qvol", binary)
        systems.append(
            Qvol(name, Path(path), arguments.nodes, arguments.set + settings)
        )
    if "ceph" in kinds:
        systems.append(Ceph("ceph", arguments.ceph))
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


def log_progress(text: str) -> None:
    print(f"[{time.monotonic() - START_TIME:3.0f} s] {text}", file=sys.stderr)


def get_seconds(
    system: System, workload: Workload, results: Results, arguments: argparse.Namespace
) -> int:
    """Return a row's duration. Peers get that of qvol's last run, if it was extended."""
    durations = [arguments.seconds]
    if arguments.wraps and workload.is_sustained and system.role == "peer":
        values = results.list_values(workload.name, "seconds")
        for subject in results.list_systems("qvol")[:1]:
            durations += values.get(subject, [])[-1:]
    return round(float(max(durations)))


@contextmanager
def start_cluster(
    system: System, volumes: list[Volume], parent_directory: Path
) -> Iterator[None]:
    with ExitStack() as cleanup:
        system.directory = cleanup.enter_context(
            create_turn_directory(parent_directory)
        )
        system.server_pids = []
        system.start(cleanup, volumes)
        log_progress("  started")
        yield
    log_progress("  done")


def measure_row(
    system: System,
    volumes: list[Volume],
    workload: Workload | ThinWorkload,
    run: Callable[[], Figures],
) -> Figures:
    """Return the figures of `run`, with the resyncs that it caused."""
    wait_until("all copies are complete", lambda: system.is_healthy(volumes))
    start_bytes = system.count_resynced_bytes()
    figures = run()
    wait_until("all copies are complete", lambda: system.is_healthy(volumes))
    values = [f"{figures[m.key]:,.0f} {m.unit}" for m in workload.metrics]
    log_progress(f"  {workload.name}: {', '.join(values)}")
    # qvol counts the copies of an image as resyncs.
    expected_bytes = start_bytes + figures.get("image_bytes", 0)
    return figures | {
        "resynced_mib": (system.count_resynced_bytes() - expected_bytes) / MIB
    }


def run_turn(
    system: System,
    workloads: list[Workload],
    earlier_results: Results,
    parent_directory: Path,
    arguments: argparse.Namespace,
) -> dict[str, Figures]:
    """Run `workloads` on a new cluster, and return their figures by name."""
    size_mib, is_filled = arguments.volume_mib, not arguments.holes
    volumes = list_volumes(workloads, size_mib)
    results = {}
    with start_cluster(system, volumes, parent_directory):
        if arguments.skip_replica_check:
            system.data_directories = []
        if is_filled:
            fill_volumes(system, volumes)
        for workload in workloads:
            seconds = get_seconds(system, workload, earlier_results, arguments)
            options = (size_mib, seconds, arguments.wraps, arguments.holes)
            run = partial(run_workload, system, workload, *options)
            results[workload.name] = measure_row(system, volumes, workload, run)
        last_write_time = verify_volumes(system, volumes, is_filled)
        log_progress("  verified")
        if not arguments.skip_replica_check:
            system.check_replicas(volumes, is_filled, last_write_time)
    return results


def run_thin_turn(
    system: System,
    workloads: list[ThinWorkload],
    parent_directory: Path,
    arguments: argparse.Namespace,
) -> dict[str, Figures]:
    volumes = list_thin_volumes(arguments.volume_mib)
    with start_cluster(system, volumes, parent_directory):
        turn = Turn(system, volumes, arguments.volume_mib, arguments.seconds)
        if extent_bytes := workloads[0].extent_bytes:
            turn.fill_extents(extent_bytes)
        results = {
            one.name: measure_row(system, volumes, one, partial(one.run, turn))
            for one in workloads
        }
        turn.replay_extents("read")
    return results


def select_workloads(arguments: argparse.Namespace) -> list[Workload]:
    selected = (one for one in WORKLOADS if one.name in arguments.rows)
    return [one for one in selected if one.is_write() or not arguments.holes]


def list_turns(
    system: System,
    earlier_results: Results,
    directory: Path,
    arguments: argparse.Namespace,
) -> list[Callable[[], dict[str, Figures]]]:
    if arguments.thin:
        rows = [one for one in THIN_WORKLOADS if one.name in arguments.rows]
        rows = [one for one in rows if one is not CLONE_ROW or system.can_clone()]
        return [
            partial(run_thin_turn, system, group, directory, arguments)
            for group in group_thin_workloads(rows)
        ]
    workloads = select_workloads(arguments)
    if type(system) is Files:
        workloads = [workload for workload in workloads if workload.has_disk_limit]
    if system.needs_client_sync:
        workloads = [workload for workload in workloads if not workload.is_paced()]
    groups = [[one] for one in workloads] if arguments.holes else [workloads]
    return [
        partial(run_turn, system, group, earlier_results, directory, arguments)
        for group in groups
        if group
    ]


def prepare_disk(
    cleanup: ExitStack,
    systems: list[System],
    volumes: list[Volume],
    arguments: argparse.Namespace,
) -> Path:
    """Return the directory in which to run the turns."""
    directory: Path = arguments.data_directory.resolve()
    devices_mib = REPLICA_COUNT * get_device_mib(volumes)
    turn_mib = devices_mib + SPARE_MIB
    peers = [system for system in systems if system.role == "peer"]
    both_mib = turn_mib + (devices_mib if len(peers) < len(systems) else 0)
    free_mib = shutil.disk_usage(directory).free // MIB
    if free_mib < turn_mib:
        raise BenchmarkError(
            f"{directory} has {free_mib} MiB free but needs {turn_mib}; "
            "lower --volume-mib or change --data-directory"
        )
    # Writing the OSDs' device files takes as long as filling the volumes. Keeping them
    # between turns saves that, but needs room for qvol's turn beside them.
    keeps_devices = len(peers) * arguments.rounds > (0 if arguments.thin else 1)
    if keeps_devices and free_mib < both_mib:
        log_progress(f"turns would be shorter with {both_mib} MiB free, not {free_mib}")
        keeps_devices = False
    if arguments.loop:
        size_mib = both_mib if keeps_devices else turn_mib
        file_system = mount_loop_file_system(directory, arguments.loop, size_mib)
        directory = cleanup.enter_context(file_system)
    if keeps_devices:
        name = cleanup.enter_context(tempfile.TemporaryDirectory(dir=directory))
        for peer in peers:
            peer.device_directory = Path(name)
    return directory


def describe_setup(directory: Path, arguments: argparse.Namespace) -> str:
    kind = f"{'Empty' if arguments.holes else 'Prefilled'} volumes of"
    return (
        f"{'Thin volumes of 200 GB that hold' if arguments.thin else kind} "
        f"{arguments.volume_mib:,} MiB, {describe_file_system(directory)}"
        + (", replicas not compared" if arguments.skip_replica_check else "")
    )


def write_outputs(results: Results, directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    results.save(directory / "results.json")
    (directory / "results.md").write_text(format_report(results))
    for setup in results.list_setups()[:1]:
        caption = f"{setup}. Medians and ranges; all copies on one disk."
        chart = draw_chart(results.select_setup(setup), caption)
        (directory / "results.svg").write_text(chart)


def run_rounds(results: Results, arguments: argparse.Namespace) -> None:
    systems = build_systems(arguments)
    versions = {system.name: system.get_version() for system in systems} | {
        "fio": run_command("fio", "-v").strip(),
        "linux": f"{platform.release()}, {os.cpu_count()} cores",
    }
    roles = {system.name: system.role for system in systems}
    results.merge(Results([shlex.join(sys.argv)], versions, roles))
    with ExitStack() as cleanup:
        if arguments.thin:
            volumes = list_thin_volumes(arguments.volume_mib)
        else:
            volumes = list_volumes(select_workloads(arguments), arguments.volume_mib)
        directory = prepare_disk(cleanup, systems, volumes, arguments)
        setup = describe_setup(directory, arguments)
        for system in systems * arguments.rounds:
            earlier = results.select_setup(setup)
            rounds = (run.round for run in earlier.runs if run.system == system.name)
            number = max(rounds, default=0) + 1
            for take_turn in list_turns(system, earlier, directory, arguments):
                title = f"{system.name}, round {number}"
                log_progress(title)
                try:
                    figures = take_turn()
                    results.runs += [
                        Run(setup, system.name, workload, number, values)
                        for workload, values in figures.items()
                    ]
                except BenchmarkError as error:
                    results.failures.append(f"{title} ({setup}): {error}")
                    log_progress(f"FAILED: {results.failures[-1]}")
                write_outputs(results, arguments.output_directory)


def main() -> int:
    arguments = parse_arguments()
    results, paths = Results(), list(arguments.report or [])
    results_path = arguments.output_directory / "results.json"
    if arguments.append and results_path.exists():
        paths.insert(0, results_path)
    for path in paths:
        results.merge(Results.load(path))
    if arguments.report:
        write_outputs(results, arguments.output_directory)
    else:
        run_rounds(results, arguments)
    print(format_report(results), end="")
    return 1 if results.failures else 0


if __name__ == "__main__":
    run_main(main)
