"""Measure light guests beside each kind of heavy neighbour.

Each row runs on a new cluster. The light guests write 4 KiB at depth 1, 100 times a
second each, and latency counts from when a write was due. They run alone first, as the
control. A row has figures only if all its data reads back. Needs etcd, and for some
rows fio and qemu-io.

For separate machines, run the same command on each, with --hosts and its own --index.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import socket
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import asdict, replace
from pathlib import Path
from threading import Timer

from disks import add_data_directory_option, create_turn_directory, describe_file_system
from figures import (
    EVENT_COUNTERS,
    Figures,
    Result,
    compute_figures,
    format_cells,
    format_results,
)
from hosts import (
    REPLICA_COUNT,
    Fleet,
    Host,
    Volume,
    get_listen_address,
    list_loopback_hosts,
)
from machines import connect_machines
from neighbours import NEIGHBOURS, Neighbour, Trial
from processes import BenchmarkError, run_main, wait_for_idle
from results import Report

LIGHT_GUESTS_PER_HOST = 2
LIGHT_WRITES_PER_SECOND = 100
LIGHT_SPAN_MIB = 16
#: Lets the light guests connect before the neighbours start, so that no stall is missed.
CONNECT_SECONDS = 0.3
#: The light guests go on for this part of the neighbours' time, to send the writes that
#: fell due during a stall. That is enough for all of them at a quiet latency of 1 ms.
CATCH_UP_FRACTION = 0.125
FAULTS = {"none": None, "kill": signal.SIGKILL, "freeze": signal.SIGSTOP}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "benchmarks/isolation",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add(
        "--qvol",
        nargs="+",
        type=Path,
        default=[Path("target/release/qvol")],
        help="binaries, which take turns in each row (default: target/release/qvol)",
    )
    add(
        "--rows", nargs="+", choices=NEIGHBOURS, default=NEIGHBOURS, help="default: all"
    )
    add(
        "--faults",
        nargs="+",
        choices=FAULTS,
        default=["none"],
        help="run each row with each: the store is paused, and the last host, which "
        "then has no guest, fails after a third of --seconds (default: none)",
    )
    add("--rounds", type=int, default=1, help="of each row (default: 1)")
    add("--seconds", type=int, default=8, help="of each neighbour (default: 8)")
    add("--discard-mib", type=int, default=1024, help="volume to trim (default: 1024)")
    add("--set", nargs="+", default=[], metavar="KEY=VALUE", help="node settings")
    add_data_directory_option(parser)
    add(
        "--output-directory",
        type=Path,
        default=Path("target/isolation"),
        help="for results.md, results.json and the nodes' logs (default: %(default)s)",
    )
    add("--nodes", type=int, default=4, help="on one machine (default: 4)")
    add("--hosts", nargs="+", metavar="ADDRESS", help="the separate machines")
    add("--index", type=int, help="of this machine in --hosts, from 0")
    add("--port", type=int, default=7500, help="the first of six (default: 7500)")
    arguments = parser.parse_args()
    if (
        arguments.nodes if not arguments.hosts else len(arguments.hosts)
    ) < REPLICA_COUNT:
        parser.error(f"a cluster needs at least {REPLICA_COUNT} hosts")
    if "rebuild" in arguments.rows and len(list_hosts(arguments)) == REPLICA_COUNT:
        parser.error(f"the row `rebuild` needs {REPLICA_COUNT + 1} hosts")
    if arguments.index not in (
        range(len(arguments.hosts)) if arguments.hosts else [None]
    ):
        parser.error("--hosts and --index go together, and --index counts from 0")
    if min(arguments.rounds, arguments.seconds, arguments.discard_mib // 2) < 1:
        parser.error("--rounds and --seconds must be at least 1, and --discard-mib 2")
    return arguments


def list_hosts(arguments: argparse.Namespace) -> list[Host]:
    if not arguments.hosts:
        return list_loopback_hosts(arguments.nodes)
    return [
        Host(f"host{index}", address, index == arguments.index)
        for index, address in enumerate(arguments.hosts)
    ]


def run_light_guests(
    trial: Trial, volumes: list[Volume], *options: object, is_verified: bool
) -> list[Report]:
    rate = LIGHT_WRITES_PER_SECOND * len(trial.fleet.list_local_uris(volumes))
    load = (f"--rate={rate}", "--depth=1", f"--span={LIGHT_SPAN_MIB}MiB")
    options += (*load, "--block-skew=0", "--threads=1")
    return trial.run_bench(volumes, *options, is_verified=is_verified)


def measure_row(
    fleet: Fleet,
    neighbour: Neighbour,
    fault: signal.Signals | None,
    arguments: argparse.Namespace,
) -> Figures:
    machines, last_host = fleet.machines, fleet.hosts[-1]
    guest_hosts = fleet.hosts[:-1] if fault or neighbour.stops_host else fleet.hosts
    if neighbour.doubles_cluster:
        fleet.drain_second_half()
        guest_hosts = fleet.hosts[: -len(fleet.spare_hosts)]
    trial = Trial(fleet, guest_hosts, arguments.seconds, arguments.discard_mib)
    light = trial.create_volumes("light", LIGHT_GUESTS_PER_HOST * len(fleet.hosts))
    trial.fill_volumes(light, LIGHT_SPAN_MIB)
    wait_for_idle(list(fleet.node_pids.values()))
    fleet.wait_until_healthy()
    control_duration = f"--duration={500 * arguments.seconds}ms"
    quiet = run_light_guests(trial, light, control_duration, is_verified=False)
    machines.gather()

    run_neighbours = neighbour.prepare(trial)
    wait_for_idle(list(fleet.node_pids.values()))
    if not neighbour.stops_host:
        fleet.wait_until_healthy()
    start_metrics = {host: fleet.read_metrics(host) for host in fleet.node_pids}
    if fault and not neighbour.needs_store:
        fleet.pause_store()
    machines.gather()

    stop_path = fleet.directory / "light.stop"
    timing = ("--duration=1h", "--stop-file", stop_path)
    with ThreadPoolExecutor() as executor, ExitStack() as cleanup:
        cleanup.callback(stop_path.touch)
        guests = executor.submit(
            run_light_guests, trial, light, *timing, is_verified=True
        )
        time.sleep(CONNECT_SECONDS)
        if fault and last_host.is_local:
            timer = Timer(arguments.seconds / 3, fleet.signal_node, (last_host, fault))
            cleanup.callback(timer.cancel)
            timer.start()
        start_time = time.monotonic()
        run_neighbours()
        if not neighbour.stops_host:
            time.sleep(max(0, start_time + arguments.seconds - time.monotonic()))
        machines.gather()
        seconds = time.monotonic() - start_time
        time.sleep(CATCH_UP_FRACTION * seconds)
    record = {"quiet": quiet, "light": guests.result(), "heavy": trial.reports}

    nodes = {}
    for host in fleet.node_pids:
        start, end = start_metrics.get(host, {}), fleet.read_metrics(host)
        names = filter(None, (*EVENT_COUNTERS, neighbour.work_counter))
        counts = {name: end[name] - start.get(name, 0) for name in names}
        nodes[host.name] = counts | {"peak_mib": end["peak_mib"]}
    machines.gather()
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda check: check(), trial.checks))
    records = machines.gather(
        {fleet.local_hosts[0].name: record | {"nodes": nodes, "seconds": seconds}}
    )
    figures = compute_figures(list(records.values()), neighbour.work_counter)
    if neighbour.work_counter and not figures.heavy_mib_per_second:
        raise BenchmarkError(f"{neighbour.work_counter} did not rise")
    return replace(figures, p99_limit=neighbour.p99_limit)


def run_row(
    binary: Path,
    hosts: list[Host],
    listener: socket.socket | None,
    row: tuple[str, str],
    log_directory: Path,
    arguments: argparse.Namespace,
) -> Figures:
    neighbour, settings = NEIGHBOURS[row[0]], arguments.set
    if neighbour.doubles_cluster:
        hosts = hosts if arguments.hosts else list_loopback_hosts(2 * len(hosts))
        # The rebalancer acts on differences in fill.
        settings = [*settings, "capacity=2GiB"]
    other_count = sum(not host.is_local for host in hosts)
    with ExitStack() as cleanup:
        enter = cleanup.enter_context
        data_directory = enter(
            create_turn_directory(arguments.data_directory.resolve())
        )
        # In memory, so that etcd and the guests' logs add nothing to the disk's load.
        directory = Path(enter(tempfile.TemporaryDirectory(dir="/dev/shm")))
        cleanup.callback(save_logs, directory, log_directory)
        processes = enter(ExitStack())
        first_address = (hosts[0].address, arguments.port)
        machines = enter(connect_machines(listener, first_address, other_count))
        fleet = Fleet(binary, hosts, arguments.port, machines, directory, processes)
        fleet.start(data_directory, settings)
        return measure_row(fleet, neighbour, FAULTS[row[1]], arguments)


def save_logs(source_directory: Path, log_directory: Path) -> None:
    log_directory.mkdir(parents=True, exist_ok=True)
    for path in source_directory.glob("host*.log"):
        shutil.copy(path, log_directory)


def main() -> int:
    arguments = parse_arguments()
    hosts, listener = list_hosts(arguments), None
    if arguments.index == 0:
        address = get_listen_address(hosts[0].address)
        listener = socket.create_server((address, arguments.port), backlog=len(hosts))
    layout = "separate machines" if arguments.hosts else "one machine"
    heading = (
        f"{len(hosts)} hosts on {layout} with {os.cpu_count()} cores, "
        f"{describe_file_system(arguments.data_directory)}\n\n"
    )
    output_directory: Path = arguments.output_directory
    results: list[Result] = []
    for name, fault, _, binary in itertools.product(
        arguments.rows, arguments.faults, range(arguments.rounds), arguments.qvol
    ):
        neighbour, start_time = NEIGHBOURS[name], time.monotonic()
        changes_hosts = neighbour.stops_host or neighbour.doubles_cluster
        if changes_hosts and fault != "none":
            continue
        title = neighbour.title + ("" if fault == "none" else f", {fault}")
        title += f" ({binary.name})" if len(arguments.qvol) > 1 else ""
        has_failed_host = fault != "none" or changes_hosts
        log_directory = output_directory / f"{len(results) + 1}-{name}"
        try:
            figures = run_row(
                binary.resolve(),
                hosts,
                listener,
                (name, fault),
                log_directory,
                arguments,
            )
            results.append(Result(title, has_failed_host, figures))
        except BenchmarkError as error:
            results.append(Result(title, has_failed_host, None, str(error)))
        progress = results[-1].error or " | ".join(format_cells(results[-1])[1:])
        print(
            f"[{time.monotonic() - start_time:.0f} s] {title}: {progress}",
            file=sys.stderr,
        )
        document = json.dumps(list(map(asdict, results)), indent=1)
        (output_directory / "results.json").write_text(document)
        (output_directory / "results.md").write_text(heading + format_results(results))
    print(heading + format_results(results), end="")
    return 1 if any(result.error for result in results) else 0


if __name__ == "__main__":
    run_main(main)
