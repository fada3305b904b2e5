#!/usr/bin/env python3
"""Kill every node under load with etcd down, restart them, and verify every write.

Then etcd returns under a lock storm. Fails on wrong data, a failed request, a volume
that is not writable within the promised 10 s, or a store that stays out of date.
"""

import argparse
import base64
import json
import os
import shutil
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from common import (
    Cluster,
    build_parser,
    parse_metrics,
    read_start_ticks,
    read_start_time,
    run_scenario,
)
from processes import BenchmarkError, read_cpu_seconds, run_server, wait_until
from results import Report, format_distribution

HOSTS_PER_RACK = 30
MIN_RACK_COUNT = 5
VOLUMES_PER_BENCH_THREAD = 3000
PROMISED_WRITABLE_SECONDS = 10
LOAD_SECONDS = 3
IDLE_SECONDS = 5
LOCK_STORM_SECONDS = 5


@contextmanager
def print_duration(description: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{description}: {time.monotonic() - start:.2f} s", flush=True)


def fetch_url(
    url: str, body: bytes | None = None, context: ssl.SSLContext | None = None
) -> str:
    # The addresses are on loopback, so the environment's proxy does not apply.
    handlers: list[urllib.request.BaseHandler] = [urllib.request.ProxyHandler({})]
    if context:
        handlers.append(urllib.request.HTTPSHandler(context=context))
    opener = urllib.request.build_opener(*handlers)
    try:
        with opener.open(url, body, timeout=30) as response:
            return str(response.read().decode())
    except OSError as error:
        raise BenchmarkError(f"cannot fetch {url}: {error}") from error


def read_store(store: Report, prefix: str) -> dict[str, Any]:
    """Return the decoded values under `prefix`, by the rest of their keys."""
    bounds = {"key": prefix, "range_end": prefix + "\x7f"}
    request = {key: base64.b64encode(bounds[key].encode()).decode() for key in bounds}
    context = None
    if store.get("ca_file"):  # The etcd of an earlier release's cluster has no TLS.
        context = ssl.create_default_context(cafile=store["ca_file"])
        context.load_cert_chain(store["certificate_file"], store["key_file"])
    url = f"{store['endpoints'][0]}/v3/kv/range"
    reply = fetch_url(url, json.dumps(request).encode(), context)
    entries = (
        [base64.b64decode(entry[field]).decode() for field in ("key", "value")]
        for entry in json.loads(reply).get("kvs", [])
    )
    return {key.removeprefix(prefix): json.loads(value) for key, value in entries}


def print_scheduling(pids: list[int]) -> None:
    """Show whether the machine had enough cores. The main thread is the event loop."""
    waits = [Path(f"/proc/{pid}/schedstat").read_text().split()[1] for pid in pids]
    wait_seconds = [int(nanoseconds) / 1e9 for nanoseconds in waits]
    cpu_seconds = [read_cpu_seconds([pid]) for pid in pids]
    print(f"CPU seconds since the start by node: {format_distribution(cpu_seconds)}")
    print(f"seconds in the run queue by node: {format_distribution(wait_seconds)}")
    thread_counts: Counter[str] = Counter()
    for pid in pids:
        for path in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):  # The thread has exited.
                thread_counts[(path / "comm").read_text().strip()] += 1
    print(f"threads: {thread_counts.total()}, by name {thread_counts.most_common(5)}")


class Storm:
    def __init__(self, cluster: Cluster, volumes_per_node: int) -> None:
        self.cluster = cluster
        layout = json.loads(cluster.run("dev", "status"))
        self.nodes: dict[str, Report] = {node["name"]: node for node in layout["nodes"]}
        self.store: Report = layout["store"]
        # Each guest runs on a host that is chosen without regard to its replicas.
        names = list(self.nodes)
        self.frontends = {
            f"vm-{index + 1}": names[index // volumes_per_node]
            for index in range(volumes_per_node * len(names))
        }
        sockets = {name: node["nbd_socket"] for name, node in self.nodes.items()}
        self.uri_path = cluster.write_uri_file(
            "all", ((volume, sockets[host]) for volume, host in self.frontends.items())
        )
        self.log_paths: list[Path] = []
        self.released: dict[str, subprocess.Popen[bytes]] = {}

    def list_pids(self) -> dict[str, int]:
        nodes = json.loads(self.cluster.run("dev", "status"))["nodes"]
        return {node["name"]: node["pid"] for node in nodes}

    def get_placement(self) -> dict[str, set[str]]:
        return {
            volume["name"]: {replica["node"] for replica in volume["replicas"]}
            for volume in self.cluster.get_report("volume", "list")
        }

    def build_load_options(self, seconds: int) -> list[object]:
        """Each load has its own byte range and log, so that all can be verified."""
        index = len(self.log_paths)
        self.log_paths.append(self.cluster.directory / f"load{index}.writes")
        return [
            *("--uri-file", self.uri_path, "--save", self.log_paths[index]),
            *("--offset", f"{16 * index}KiB", "--span", "16KiB", "--depth", 1),
            *("--rate", len(self.frontends) // 2, "--duration", f"{seconds}s"),
            *("--threads", 1 + len(self.frontends) // VOLUMES_PER_BENCH_THREAD),
        ]

    def create_volumes(self) -> None:
        count = len(self.frontends)
        with print_duration(f"create {count} volumes"):
            self.cluster.run("volume", "create", "vm", "--size=200GB", "--count", count)
        with print_duration("write to every volume, and read back"):
            report = self.cluster.run_bench(*self.build_load_options(LOAD_SECONDS))
        print(f"longest stall before the faults: {report['longest_stall_ms']:.0f} ms")

    def kill_everything(self) -> None:
        """Kill the store, then every node with writes in flight."""
        command = self.cluster.build_command(
            "bench", "--overwrite", *self.build_load_options(3600)
        )
        self.cluster.run("dev", "store", "kill")
        log_path = self.cluster.directory / "interrupted.log"
        with (
            run_server(log_path, *command),
            print_duration("load, and kill every node"),
        ):
            # Opening the volumes can take longer than the first load has run.
            first_path, path = self.log_paths
            wait_until(
                "the load has logged as many writes as the first one",
                lambda: (
                    path.exists() and path.stat().st_size >= first_path.stat().st_size
                ),
            )
            self.cluster.run("dev", "node", "kill", *self.nodes)

    def release_nodes_at_once(self) -> float:
        """Fork every node, then let all run `qvol` at one instant. Return its Unix time."""
        directory = self.cluster.directory
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
        run_inode = (directory / "run").stat().st_ino
        read_end, write_end = os.pipe()
        for name in self.nodes:
            credentials = directory / f"nodes/{name}/credentials"
            command = self.cluster.build_command(
                "node", "--format-if-empty", "--credentials", credentials
            )
            with open(directory / f"logs/{name}.log", "a") as log:
                self.released[name] = subprocess.Popen(
                    ["sh", "-c", 'read -r _; exec "$@"', "-", *command],
                    cwd=directory,
                    stdin=read_end,
                    stdout=log,
                    stderr=log,
                    process_group=0,
                )
            pid = self.released[name].pid
            # With this file, `qvol dev` manages the process as one of its own.
            identity = f"{pid}\n{read_start_ticks(pid)}\n{run_inode}\n{boot_id}"
            (directory / f"run/{name}.pid").write_text(identity)
        os.close(read_end)
        release_time = time.time()
        os.close(write_end)
        return release_time

    def print_exited_nodes(self) -> None:
        for name, process in self.released.items():
            if process.poll() is not None:
                log = (self.cluster.directory / f"logs/{name}.log").read_text()
                print(f"{name} exited with code {process.returncode}: {log[-500:]}")

    def fetch_metrics(self) -> list[dict[str, float]]:
        urls = (
            f"http://{node['status_address']}/metrics" for node in self.nodes.values()
        )
        with ThreadPoolExecutor(16) as executor:
            return list(map(parse_metrics, executor.map(fetch_url, urls)))

    def restart_nodes(self, placement: dict[str, set[str]], is_at_once: bool) -> float:
        """Return the longest time from a majority's start to an acknowledged write."""
        options = ("--reconnect", "fast", "--read-percent", 50)
        with ThreadPoolExecutor() as executor:
            boot = executor.submit(
                self.cluster.run_bench, *self.build_load_options(LOAD_SECONDS), *options
            )
            release_time = 0.0
            with print_duration("start every node"):
                if is_at_once:
                    release_time = self.release_nodes_at_once()
                else:
                    self.cluster.run("dev", "node", "start", *self.nodes)
            with print_duration("then until `status` shows everything healthy"):
                wait_until("every volume is healthy", self.cluster.is_healthy)
            report = boot.result()
        pids = self.list_pids()
        print_scheduling(list(pids.values()))
        starts = {name: read_start_time(pid) for name, pid in pids.items()}
        delays = []
        for (name, frontend), volume in zip(self.frontends.items(), report["volumes"]):
            majority_start = sorted(starts[host] for host in placement[name])[1]
            # A guest cannot write before its own host's node has started either.
            since = max(majority_start, starts[frontend], release_time)
            delays.append(volume["first_write_unix_time"] - since)
        print(f"seconds to writable: {format_distribution(delays)}")
        print(f"longest stall after that: {report['longest_stall_ms']:.0f} ms")
        return float(max(delays))

    def verify_writes(self) -> None:
        reports = [self.cluster.run_bench("--verify", path) for path in self.log_paths]
        for path, report in zip(self.log_paths, reports):
            count = sum(volume["verified_count"] == 0 for volume in report["volumes"])
            if count > 0:
                raise BenchmarkError(f"{path.name} has no write of {count} volumes")
        print(f"verified blocks: {sum(report['verified_count'] for report in reports)}")

    def time_reports(self) -> None:
        for command in (["status"], ["volume", "list"]):
            durations = []
            for _ in range(3):
                start = time.monotonic()
                self.cluster.run(*command)
                durations.append(f"{time.monotonic() - start:.2f}")
            print(f"`{' '.join(command)}`, store down: {', '.join(durations)} s")
        hosts = self.cluster.get_report("host", "list")
        count = sum(host["state"] == "unreachable" for host in hosts)
        print(f"running hosts shown as unreachable: {count}")

    def move_replicas(self, placement: dict[str, set[str]]) -> None:
        """Make the store out of date. A restart alone changes no host's report."""

        def move_replica(name: str) -> None:
            self.cluster.run("volume", "move", name, "--from", min(placement[name]))

        names = list(placement)[: len(self.nodes) // 2]
        with print_duration(f"move {len(names)} replicas, store down"):
            with ThreadPoolExecutor(32) as executor:
                list(executor.map(move_replica, names))
            wait_until("the moves have finished", self.cluster.is_healthy)

    def count_store_writes(self) -> list[float]:
        """Return each host's attempts, failed ones included."""
        return [metrics["qvol_store_writes_total"] for metrics in self.fetch_metrics()]

    def is_store_current(self, placement: dict[str, set[str]]) -> bool:
        """Compare each host's report and each volume's record with `placement`."""
        log = (self.cluster.directory / "logs/node1.log").read_text()
        prefix = f"/qvol/{log.partition(' cluster=')[2].split()[0]}/"
        records = read_store(self.store, prefix + "catalog/volumes/")
        reported = defaultdict(set)
        for host, report in read_store(self.store, prefix + "status/").items():
            for replica in report["replicas"]:
                record = records.get(replica["name"], {})
                is_listed = replica["record"]["nodes"] == record.get("nodes")
                if replica["state"] != "intact" or not is_listed:
                    return False
                reported[replica["name"]].add(host)
        return reported == placement

    def restore_store(self) -> None:
        placement = self.get_placement()
        before = self.count_store_writes()
        with print_duration("from starting the store until it is current"):
            self.cluster.run("dev", "store", "restore")
            self.cluster.run("dev", "store", "lock-storm")
            time.sleep(LOCK_STORM_SECONDS)
            with print_duration("from the end of the lock storm until it is current"):
                self.cluster.run("dev", "store", "restore")
                wait_until(
                    "the store is current", lambda: self.is_store_current(placement)
                )
        counts = [end - start for start, end in zip(before, self.count_store_writes())]
        print(f"store writes by host: {format_distribution(counts)}")

    def measure_idle_cost(self) -> None:
        pids = list(self.list_pids().values())
        before = [read_cpu_seconds([pid]) for pid in pids]
        time.sleep(IDLE_SECONDS)
        percents = [
            100 * (read_cpu_seconds([pid]) - start) / IDLE_SECONDS
            for pid, start in zip(pids, before)
        ]
        pages = [Path(f"/proc/{pid}/statm").read_text().split()[1] for pid in pids]
        sizes = [int(count) * os.sysconf("SC_PAGE_SIZE") / 2**20 for count in pages]
        print(f"idle CPU in % of a core by node: {format_distribution(percents)}")
        print(f"idle resident MiB by node: {format_distribution(sizes)}")


def run_storm(cluster: Cluster, arguments: argparse.Namespace) -> None:
    node_count, storm = arguments.nodes, None
    rack_count = max(node_count // HOSTS_PER_RACK, MIN_RACK_COUNT)
    runtime_directory = Path(f"/dev/shm/{cluster.directory.name}-runtime")
    try:
        with print_duration(f"start {node_count} new nodes in {rack_count} racks"):
            cluster.run(
                *("dev", "up", "--nodes", node_count, "--racks", rack_count),
                *("--store", "etcd", "--set", "wal_size=2MiB"),
                *("--set", f"runtime_directory={runtime_directory}"),
            )
        storm = Storm(cluster, arguments.volumes_per_node)
        storm.create_volumes()
        wait_until("the new volumes are healthy", cluster.is_healthy)
        placement = storm.get_placement()
        storm.kill_everything()
        if arguments.rebooted:
            shutil.rmtree(runtime_directory)
        longest_delay = storm.restart_nodes(placement, arguments.at_once)
        storm.verify_writes()
        if not arguments.restart_only:
            storm.time_reports()
            storm.move_replicas(placement)
            storm.restore_store()
            storm.measure_idle_cost()
            storm.verify_writes()
    finally:
        if storm:
            storm.print_exited_nodes()
        subprocess.run(cluster.build_command("dev", "down"), check=False)
        shutil.rmtree(runtime_directory, ignore_errors=True)
    if longest_delay > PROMISED_WRITABLE_SECONDS:
        raise BenchmarkError(
            f"a volume took {longest_delay:.1f} s to become writable; "
            f"the promise is {PROMISED_WRITABLE_SECONDS} s"
        )


def main() -> int:
    parser = build_parser(__doc__)
    parser.add_argument("--nodes", type=int, default=600, help="node processes")
    parser.add_argument("--volumes-per-node", type=int, default=15, help="guest disks")
    parser.add_argument(
        "--at-once", action="store_true", help="release all nodes at one instant"
    )
    parser.add_argument(
        "--rebooted",
        action="store_true",
        help="delete the runtime markers before the restart, as a power loss does",
    )
    parser.add_argument(
        "--restart-only", action="store_true", help="stop after the first verification"
    )
    parser.add_argument(
        "--log-directory",
        type=Path,
        help="where to keep node logs; without it, only a failed run keeps them",
    )
    arguments = parser.parse_args()
    program = (arguments.qvol.resolve(),)

    def run_in_directory(directory: Path) -> None:
        log_directory = arguments.log_directory
        try:
            run_storm(Cluster(directory, program), arguments)
        except BenchmarkError:
            log_directory = log_directory or f"{directory}-logs"
            print(f"the node logs are in {log_directory}")
            raise
        finally:
            if log_directory and (directory / "logs").exists():
                shutil.copytree(directory / "logs", log_directory, dirs_exist_ok=True)

    return run_scenario(arguments.directory, run_in_directory)


if __name__ == "__main__":
    sys.exit(main())
