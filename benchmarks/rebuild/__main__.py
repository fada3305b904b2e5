"""Measure how fast one replica is copied between four local qvol nodes, beside light guests.

Each run moves a replica of a full volume to the host that lacks one. `steady` leaves out
the first half of the data, in which the throttle rises from its minimum rate. `p99` is
the guests' write latency in µs during the move, and `quiet` the same before it. `cpu` is
the seconds of all nodes for each GiB, the guests' writes included.
"""

import argparse
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from disks import add_data_directory_option, create_turn_directory
from processes import MIB, BenchmarkError, read_cpu_seconds, run_main, wait_until
from systems import REPLICA_COUNT, Qvol, Volume
from workloads import (
    CHECKSUM_OPTIONS,
    HOST_VOLUME_COUNT,
    build_paced_options,
    fill_volumes,
    run_fio,
    verify_volumes,
)

NODE_COUNT = 4
GUEST_VOLUME_MIB = 4
QUIET_SECONDS = 3
MAX_MOVE_SECONDS = 120
SAMPLE_SECONDS = 0.05


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="benchmarks/rebuild", description=__doc__)
    add = parser.add_argument
    add("binaries", nargs="+", type=Path, metavar="BINARY", help="they take turns")
    add_data_directory_option(parser)
    add(
        "--write-rates",
        nargs="+",
        type=int,
        default=[0, 6000],
        metavar="RATE",
        help="the guests' writes a second on each host's disk (default: 0 6000)",
    )
    add("--volume-mib", type=int, default=2048, help="default: 2048")
    add("--rounds", type=int, default=3, help="default: 3")
    add("--set", action="append", default=[], metavar="KEY=VALUE", dest="settings")
    return parser.parse_args()


def measure_p99(
    system: Qvol,
    guests: list[Volume],
    write_rate: int,
    seconds: int,
    should_stop: Callable[[], bool] = lambda: False,
) -> float:
    guest_rate = write_rate * NODE_COUNT // REPLICA_COUNT // len(guests)
    options = build_paced_options(guest_rate) | CHECKSUM_OPTIONS
    options |= {"time_based": 1, "runtime": seconds, "norandommap": 1, "do_verify": 0}
    jobs = [(guest, options) for guest in guests]
    [report] = run_fio(system, jobs, seconds, should_stop)
    return float(report["write"]["clat_ns"]["percentile"]["99.000000"]) / 1e3


def measure_move(system: Qvol, volume: Volume, delay_seconds: float) -> str:
    status = json.loads(system.run_volume("show", volume.name, "--json"))
    source = status["replicas"][0]["node"]
    time.sleep(delay_seconds)
    base_bytes = system.count_resynced_bytes()
    system.run_volume("move", volume.name, "--from", source, "--no-wait")
    start_cpu, samples = read_cpu_seconds(system.server_pids), [(time.monotonic(), 0.0)]
    while samples[-1][1] < volume.size_mib * 0.95:
        if samples[-1][0] > samples[0][0] + MAX_MOVE_SECONDS:
            raise BenchmarkError(f"{system.name} copied only {samples[-1][1]:.0f} MiB")
        time.sleep(SAMPLE_SECONDS)
        copied_mib = (system.count_resynced_bytes() - base_bytes) / MIB
        samples.append((time.monotonic(), copied_mib))
    cpu_seconds = read_cpu_seconds(system.server_pids) - start_cpu
    gib_seconds = cpu_seconds / samples[-1][1] * 1024
    # The copy may have ended before the last sample.
    end_time, end_mib = samples[-2]
    if end_mib == 0:
        raise BenchmarkError("the move was too short to sample: raise --volume-mib")
    middle = [sample for sample in samples if sample[1] <= end_mib / 2][-1]
    mean, steady = (
        (end_mib - mib) / (end_time - at) for at, mib in (samples[0], middle)
    )
    return f"MiB/s={mean:.0f} steady={steady:.0f} cpu={gib_seconds:.1f}"


def measure_run(system: Qvol, volumes: list[Volume], write_rate: int) -> str:
    moved, *guests = volumes
    if write_rate == 0:
        return measure_move(system, moved, 0)
    quiet_p99 = measure_p99(system, guests, write_rate, QUIET_SECONDS)
    with ThreadPoolExecutor(1) as executor:
        move = executor.submit(measure_move, system, moved, 1)
        p99 = measure_p99(system, guests, write_rate, MAX_MOVE_SECONDS, move.done)
    return f"{move.result()} p99={p99:.0f} quiet={quiet_p99:.0f}"


def run_turn(binary: Path, options: argparse.Namespace) -> None:
    system = Qvol(str(binary), binary, NODE_COUNT, options.settings)
    volumes = [Volume("moved", options.volume_mib, 0)] + [
        Volume(f"guest{it}", GUEST_VOLUME_MIB, it) for it in range(HOST_VOLUME_COUNT)
    ]
    with ExitStack() as cleanup:
        turn_directory = create_turn_directory(options.data_directory)
        system.directory = cleanup.enter_context(turn_directory)
        system.start(cleanup, volumes)
        fill_volumes(system, volumes)
        is_healthy = partial(system.is_healthy, volumes)
        for write_rate in options.write_rates:
            wait_until("all copies are complete", is_healthy)
            figures = measure_run(system, volumes, write_rate)
            print(f"{write_rate} writes/s", system.name, figures, flush=True)
        wait_until("the move has ended", is_healthy)
        last_write_time = verify_volumes(system, volumes, is_filled=True)
        system.check_replicas(volumes, True, last_write_time)


def main() -> int:
    options = parse_arguments()
    for _ in range(options.rounds):
        for binary in options.binaries:
            run_turn(binary, options)
    return 0


run_main(main)
