#!/usr/bin/python3
"""Records a local cluster under load and faults, and checks the record against the promises."""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from checker import check_record
from cluster import FRONTENDS, GROUP_IDS, NODES, Cluster
from nemesis import Nemesis
from network import Network, can_create_namespace
from recorder import Recorder
from resources import format_resources, sample_resources
from scenarios import NETWORK_SCENARIOS, PROCESS_SCENARIOS

WRITER_FRONTENDS = {"v1": "node1", "v2": "attach1", "v3": "node4", "v4": "attach2"}
STORE_FAULTS = ["kill", "stall", "flap", "restore"]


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
    parser.add_argument("--scenario", help="run only the scenario of this name")
    parser.add_argument(
        "--soak",
        action="store_true",
        help="keep the store down throughout, and never restart node1 and node2, to show leaks",
    )
    parser.add_argument(
        "--keep", action="store_true", help="keep the files of a run that passes"
    )
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def run_scenarios(nemesis: Nemesis, arguments: argparse.Namespace) -> None:
    cluster, generator = nemesis.cluster, nemesis.generator
    for volume in WRITER_FRONTENDS:
        cluster.run_command("volume", "create", volume, "--size", "16MiB")
    cluster.run_command("dev", "store", "kill")
    for volume, frontend in WRITER_FRONTENDS.items():
        nemesis.open_client(volume, frontend, is_writer=True)
        for other in generator.sample([f for f in FRONTENDS if f != frontend], 2):
            nemesis.open_client(volume, other, is_writer=False)
    nemesis.wait_for_health()

    scenarios = PROCESS_SCENARIOS + (NETWORK_SCENARIOS if cluster.network else [])
    scenarios = [s for s in scenarios if arguments.scenario in (None, s.__name__)]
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


def main() -> None:
    arguments = parse_arguments()
    if not arguments.in_namespace:
        if can_create_namespace():
            os.execvp(
                "unshare",
                ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"],
            )
        print(
            "no partitions in this run: they need root, network namespaces and nftables"
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    directory = Path(tempfile.mkdtemp(prefix="qvol-audit-"))
    print(f"seed {arguments.seed}; the record and logs are in {directory}", flush=True)
    network = Network(GROUP_IDS.values()) if arguments.in_namespace else None
    cluster = Cluster(arguments.binary.resolve(), directory / "cluster", network)
    record_path, resources_path = (
        directory / "record.jsonl",
        directory / "resources.jsonl",
    )
    recorder = Recorder(record_path, arguments.seed, arguments.rate, float("inf"))
    stop = threading.Event()
    try:
        cluster.start()
        threading.Thread(
            target=sample_resources, args=(cluster, resources_path, stop)
        ).start()
        killable_nodes = NODES[2:] if arguments.soak else NODES
        run_scenarios(
            Nemesis(cluster, recorder, arguments.seed, killable_nodes), arguments
        )
        recorder.finish()
    finally:
        stop.set()
        cluster.stop()
    print(format_resources(resources_path))
    if not check_record(record_path):
        sys.exit(1)
    if not arguments.keep:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
