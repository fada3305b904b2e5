#!/usr/bin/python3
"""Records a local cluster under load and faults, and checks the record against the promises."""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker import check_record
from cluster import FRONTENDS, GROUP_IDS, NODES, Cluster, CommandError
from leaks import (
    Sample,
    format_samples,
    list_growth_violations,
    list_idle_violations,
    list_sampling_violations,
)
from load_scenarios import add_heavy_neighbours, set_limit
from loop_disk import can_mount_loop_disk
from nemesis import Nemesis
from network import UNSHARE_COMMAND, Network, can_create_namespace
from recorder import Recorder
from resources import measure_processes, read_samples, sample_resources
from scenarios import (
    LOOP_DISK_SCENARIOS,
    NETWORK_SCENARIOS,
    OPERATOR_SCENARIOS,
    PROCESS_SCENARIOS,
    Scenario,
)
from upgrade_scenarios import roll_upgrade

WRITER_FRONTENDS = {"v1": "node1", "v2": "attach1", "v3": "node4", "v4": "attach2"}
STORE_FAULTS = ["kill", "stall", "flap", "restore"]
SOAK_KILLABLE_NODES = NODES[2:]
# Caches that are full after a minute, so that any later growth is a leak.
SOAK_SETTINGS = ["block_cache_size=4MiB", "table_cache_size=4MiB"]
# With this `capacity`, a node's free space depends only on its own files, if its file system has more.
SOAK_CAPACITY_BYTES = 4 << 30
SOAK_SETTINGS += [f"capacity={SOAK_CAPACITY_BYTES >> 20}MiB"]
# A node frees its caches and buffers after 10 s without a request.
IDLE_SECONDS = 30
CORES_PER_JOB = 4
MAX_DEFAULT_JOB_COUNT = 4


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the qvol executable")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--seconds", type=float, default=0, help="default: each scenario once"
    )
    parser.add_argument(
        "--rate", type=float, default=400, help="requests a second per client"
    )
    parser.add_argument(
        "--background-rate",
        type=int,
        default=0,
        help="requests a second of `qvol bench` on five more volumes",
    )
    parser.add_argument(
        "--heavy-neighbours",
        action="store_true",
        help="record three saturating writers throughout",
    )
    parser.add_argument("--iops", type=int, default=0, help="limit v1 to v4 throughout")
    parser.add_argument(
        "--jobs",
        type=int,
        help="clusters that share the scenarios; default: by the cores, or 1 with --seconds, --scenario or --soak",
    )
    parser.add_argument("--job-index", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--size", default="16MiB", help="of each recorded volume")
    parser.add_argument("--scenario", help="run only the scenario of this name")
    parser.add_argument(
        "--upgrade-from",
        type=Path,
        metavar="BINARY",
        help="start with this earlier qvol, and run only a rolling upgrade and its rollback",
    )
    parser.add_argument(
        "--soak",
        action="store_true",
        help="keep the store down throughout, and fail on a leak in node1, node2 or `qvol attach`",
    )
    parser.add_argument(
        "--keep", action="store_true", help="keep the files of a run that passes"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="a node setting"
    )
    parser.add_argument(
        "--require-all",
        action="store_true",
        help="fail if this machine cannot run a scenario",
    )
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.jobs is None:
        is_single = (
            arguments.seconds
            or arguments.scenario
            or arguments.soak
            or arguments.upgrade_from
        )
        job_count = len(os.sched_getaffinity(0)) // CORES_PER_JOB
        arguments.jobs = (
            1 if is_single else min(max(job_count, 1), MAX_DEFAULT_JOB_COUNT)
        )
    return arguments


def report_omission(
    arguments: argparse.Namespace, fault: str, requirements: str
) -> None:
    message = f"no {fault} in this run: it needs {requirements}"
    if arguments.require_all:
        sys.exit(message)
    print(message)


def list_scenarios(arguments: argparse.Namespace) -> list[Scenario]:
    """Returns this job's share of the scenarios that can run here."""
    scenarios = PROCESS_SCENARIOS + (
        NETWORK_SCENARIOS if arguments.in_namespace else []
    )
    if not arguments.soak:
        scenarios += OPERATOR_SCENARIOS
        if arguments.in_namespace and can_mount_loop_disk():
            scenarios += LOOP_DISK_SCENARIOS
        else:
            report_omission(arguments, "device fault", "root and loop devices")
    scenarios = [s for s in scenarios if arguments.scenario in (None, s.__name__)]
    if not scenarios:
        sys.exit(f"scenario {arguments.scenario} does not exist or cannot run here")
    random.Random(arguments.seed).shuffle(scenarios)
    return scenarios[arguments.job_index or 0 :: arguments.jobs] or scenarios


def run_jobs(job_count: int) -> bool:
    """Runs this command as `job_count` processes, and prints their outputs in turn."""
    jobs = [
        subprocess.Popen(
            [sys.executable, *sys.argv, f"--job-index={index}"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        for index in range(job_count)
    ]
    with ThreadPoolExecutor(job_count) as executor:
        try:
            for output, _ in executor.map(subprocess.Popen.communicate, jobs):
                print(output, flush=True)
        finally:
            for job in jobs:
                job.terminate()
    failure_count = sum(job.wait() != 0 for job in jobs)
    print(f"{failure_count} of {job_count} jobs failed")
    return failure_count == 0


def run_scenarios(nemesis: Nemesis, arguments: argparse.Namespace) -> None:
    cluster, generator = nemesis.cluster, nemesis.generator
    for volume in WRITER_FRONTENDS:
        cluster.create_volume(volume, arguments.size)
    if arguments.background_rate:
        cluster.start_background_load(arguments.background_rate)
    if arguments.heavy_neighbours:
        add_heavy_neighbours(nemesis)
    cluster.run_command("dev", "store", "kill")
    for volume, frontend in WRITER_FRONTENDS.items():
        nemesis.open_client(volume, frontend, is_writer=True)
        for other in generator.sample([f for f in FRONTENDS if f != frontend], 2):
            nemesis.open_client(volume, other, is_writer=False)
        if arguments.iops:
            set_limit(nemesis, volume, arguments.iops, 0)
    nemesis.wait_for_health()

    if arguments.upgrade_from:
        roll_upgrade(nemesis, arguments.binary.resolve())
        return
    scenarios = list_scenarios(arguments)
    deadline = time.monotonic() + arguments.seconds
    while True:
        for scenario in generator.sample(scenarios, len(scenarios)):
            volume = generator.choice(list(WRITER_FRONTENDS))
            members = sorted(nemesis.members[volume])
            controller = nemesis.statuses[volume]["controller"]
            nemesis.log_note(
                f"{scenario.__name__}: {volume} on {members}, controller {controller}"
            )
            scenario(nemesis, volume)
            nemesis.restore_cluster()
            if arguments.seconds and time.monotonic() > deadline:
                return
        if not arguments.seconds:
            return
        if not arguments.soak:
            fault = generator.choice(STORE_FAULTS)
            nemesis.log_note(f"store {fault}")
            cluster.run_command("dev", "store", fault)


def list_leaks(nemesis: Nemesis, samples: list[Sample]) -> list[str]:
    cluster, end_time = nemesis.cluster, time.time()
    cluster.stop_background_load()
    time.sleep(IDLE_SECONDS)
    idle_samples = measure_processes(nemesis, has_capacity=True)
    print("idle:", *idle_samples, sep="\n")
    names = [f for f in FRONTENDS if f not in SOAK_KILLABLE_NODES]
    return [
        *list_sampling_violations(samples, names, end_time),
        *list_growth_violations(samples, names),
        *list_idle_violations(idle_samples, 3 * len(cluster.volumes)),
    ]


def describe_cluster(cluster: Cluster) -> str:
    """Returns what the cluster reports of its volumes, which ends with its processes."""
    try:
        return cluster.run_command("volume", "list", "--json")
    except CommandError as error:
        return str(error)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if arguments.jobs > 1 and arguments.job_index is None:
        sys.exit(not run_jobs(arguments.jobs))
    if not arguments.in_namespace:
        if can_create_namespace():
            os.execvp(
                "unshare",
                [*UNSHARE_COMMAND, sys.executable, *sys.argv, "--in-namespace"],
            )
        report_omission(arguments, "partition", "root, network namespaces and nftables")
    free_bytes = shutil.disk_usage(tempfile.gettempdir()).free
    if arguments.soak and free_bytes < 2 * SOAK_CAPACITY_BYTES:
        sys.exit(
            f"TMPDIR has {free_bytes=}, and a soak needs {2 * SOAK_CAPACITY_BYTES}"
        )
    directory = Path(tempfile.mkdtemp(prefix="qvol-audit-"))
    print(f"seed {arguments.seed}; the record and logs are in {directory}", flush=True)
    network = Network(GROUP_IDS.values()) if arguments.in_namespace else None
    first_binary = (arguments.upgrade_from or arguments.binary).resolve()
    cluster = Cluster(first_binary, directory / "cluster", network)
    record_path, resources_path = (
        directory / "record.jsonl",
        directory / "resources.jsonl",
    )
    recorder = Recorder(record_path, arguments.seed, arguments.rate, float("inf"))
    killable_nodes = SOAK_KILLABLE_NODES if arguments.soak else NODES
    seed = arguments.seed * arguments.jobs + (arguments.job_index or 0)
    nemesis = Nemesis(cluster, recorder, seed, killable_nodes)
    stop = threading.Event()
    try:
        cluster.start((SOAK_SETTINGS if arguments.soak else []) + arguments.set)
        threading.Thread(
            target=sample_resources,
            args=(nemesis, arguments.soak, resources_path, stop),
        ).start()
        run_scenarios(nemesis, arguments)
        recorder.finish()
        samples = read_samples(resources_path)
        leaks = list_leaks(nemesis, samples) if arguments.soak else []
    except CommandError as error:
        nemesis.log_note(f"ABORTED: {error}; the record and logs are in {directory}")
        (directory / "volumes.json").write_text(describe_cluster(cluster))
        # The record often shows the cause.
        recorder.close()
        check_record(record_path)
        raise
    finally:
        stop.set()
        cluster.stop()
    print(format_samples(samples))
    if not check_record(record_path, violations=[("leak", leak) for leak in leaks]):
        sys.exit(1)
    if not arguments.keep:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
