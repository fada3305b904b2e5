#!/usr/bin/env python3
"""Create and delete many volumes on three nodes, beside a guest of another volume.

After each round it prints the guest's longest wait, and what the deletions have left in
memory, on disk and in the store. Then it restarts two nodes. Fails on wrong data, a
failed request, or a disk that does not open. With --without-store, the names are
generated, and the store is down until the tombstones on the disks have settled.
"""

import argparse
import http.client
import json
import sqlite3
import ssl
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from statistics import median
from typing import Any

from common import Cluster, build_parser, parse_metrics, run_scenario
from processes import MIB, BenchmarkError, fetch_url, wait_until
from results import Report

CLIENT_COUNT = 8
BYSTANDER_RATE = 500
RESTARTED_NODES = ("node2", "node3")
# The limits of docs/deletion.md, for a disk and for the store.
MAX_DISK_TOMBSTONE_COUNT = 2048
MAX_STORE_TOMBSTONE_COUNT = 4096


class Churn:
    def __init__(self, cluster: Cluster, are_names_generated: bool) -> None:
        self.cluster = cluster
        self.are_names_generated = are_names_generated
        self.deleted_count = 0
        self.create_durations: list[float] = []
        self.delete_durations: list[float] = []

    def get_layout(self) -> Any:
        return json.loads(self.cluster.run("dev", "status"))

    def connect_api(self, node: Report) -> http.client.HTTPSConnection:
        directory = self.cluster.directory / "credentials/admin"
        context = ssl.create_default_context(cafile=directory / "ca-cert.pem")
        context.check_hostname = False
        context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
        return http.client.HTTPSConnection(
            node["admin_address"], context=context, timeout=120
        )

    def run_client(self, node: Report, indexes: range, batch_size: int) -> None:
        """Create a batch of volumes at a time, and delete them one by one."""
        with closing(self.connect_api(node)) as connection:

            def call_api(method: str, path: str, body: object = None) -> Any:
                headers = {"Content-Type": "application/json"}
                text = None if body is None else json.dumps(body)
                connection.request(method, path, text, headers)
                response = connection.getresponse()
                reply = response.read()
                if response.status >= http.HTTPStatus.BAD_REQUEST:
                    raise BenchmarkError(f"{method} {path} returned {reply!r}")
                return json.loads(reply or "null")

            for start in range(0, len(indexes), batch_size):
                names = [f"job-{index}" for index in indexes[start:][:batch_size]]
                request = {"names": names, "size_bytes": 1 << 30}
                if self.are_names_generated:
                    request["generate_names"] = True
                start_time = time.monotonic()
                outcomes = call_api("POST", "/v1/volumes", request)
                self.create_durations.append(time.monotonic() - start_time)
                for outcome in outcomes:
                    if outcome["error"]:
                        raise BenchmarkError(f"a create returned {outcome}")
                for outcome in outcomes:
                    start_time = time.monotonic()
                    call_api("DELETE", f"/v1/volumes/{outcome['name']}")
                    self.delete_durations.append(time.monotonic() - start_time)

    def run_round(self, volume_count: int, batch_size: int) -> None:
        nodes = self.get_layout()["nodes"]
        uri = f"nbd+unix:///bystander?socket={nodes[0]['nbd_socket']}"
        stop_path = self.cluster.directory / f"stop-{self.deleted_count}"
        indexes = range(self.deleted_count, self.deleted_count + volume_count)
        self.create_durations, self.delete_durations = [], []
        start = time.monotonic()
        with ThreadPoolExecutor(1 + CLIENT_COUNT) as executor:
            bystander = executor.submit(
                self.cluster.run_bench,
                *(uri, "--rate", BYSTANDER_RATE, "--span", "4MiB", "--threads", 1),
                *("--duration", "280s", "--stop-file", stop_path),
            )
            clients = [
                executor.submit(
                    self.run_client,
                    nodes[index % len(nodes)],
                    indexes[index::CLIENT_COUNT],
                    batch_size,
                )
                for index in range(CLIENT_COUNT)
            ]
            try:
                for client in clients:
                    client.result()
            finally:
                stop_path.touch()
            rate = volume_count / (time.monotonic() - start)
            report = bystander.result()
        self.deleted_count += volume_count
        print(
            f"{self.deleted_count} deleted, {rate:.0f} a second; "
            f"median create request {median(self.create_durations) * 1000:.0f} ms, "
            f"delete {median(self.delete_durations) * 1000:.0f} ms; "
            f"the guest's longest wait {report['longest_stall_ms']:.0f} ms; "
            f"{self.describe_usage()}",
            flush=True,
        )

    def count_store_tombstones(self) -> int:
        query = "SELECT count(value) FROM entries WHERE key LIKE 'deleted/%'"
        with closing(sqlite3.connect(self.get_layout()["store"]["path"], 30)) as store:
            return int(store.execute(query).fetchone()[0])

    def count_disk_tombstones(self) -> int:
        """Return the most that one node has. Version 0.2.0 reports none."""
        counts = []
        for node in self.get_layout()["nodes"]:
            metrics = parse_metrics(
                fetch_url(f"http://{node['status_address']}/metrics")
            )
            series = (name for name in metrics if name.startswith("qvol_tombstones{"))
            counts.append(int(sum(metrics[name] for name in series)))
        return max(counts)

    def describe_usage(self) -> str:
        """Memory and disk are those of the largest node. The disk includes the WAL."""
        layout = self.get_layout()
        memory_bytes = max(read_memory_bytes(node["pid"]) for node in layout["nodes"])
        disk_bytes = max(measure_files(Path(n["data_dir"])) for n in layout["nodes"])
        store_bytes = Path(layout["store"]["path"]).stat().st_size
        return (
            f"memory {memory_bytes / MIB:.0f} MiB, disk {disk_bytes / MIB:.0f} MiB with "
            f"{self.count_disk_tombstones()} tombstones, store {store_bytes / MIB:.1f} MiB "
            f"with {self.count_store_tombstones()}"
        )

    def wait_until_settled(self) -> None:
        start = time.monotonic()
        wait_until(
            "the disks have forgotten their old tombstones",
            lambda: self.count_disk_tombstones() <= MAX_DISK_TOMBSTONE_COUNT,
        )
        if self.are_names_generated:
            self.cluster.run("dev", "store", "restore")
        wait_until(
            "the store has forgotten its old tombstones",
            lambda: self.count_store_tombstones() <= MAX_STORE_TOMBSTONE_COUNT,
        )
        elapsed = time.monotonic() - start
        print(f"settled after {elapsed:.0f} s; {self.describe_usage()}", flush=True)

    def restart_nodes(self, *names: str) -> None:
        self.cluster.run("dev", "node", "stop", *names)
        start = time.monotonic()
        self.cluster.run("dev", "node", "start", *names)
        wait_until("the guest's volume is healthy", self.cluster.is_healthy)
        elapsed = time.monotonic() - start
        print(
            f"{', '.join(names)} restarted and healthy in {elapsed:.2f} s", flush=True
        )


def read_memory_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if "RssAnon" in line)


def measure_files(directory: Path) -> int:
    paths = (path for path in directory.rglob("*") if path.name != "ballast")
    return sum(path.stat().st_blocks * 512 for path in paths)


def run_churn(options: argparse.Namespace, directory: Path) -> None:
    cluster = Cluster(directory, ((options.old_qvol or options.qvol).resolve(),))
    settings = ["wal_size=64MiB", "busy_poll=false", *options.set]
    try:
        cluster.run(
            *("dev", "up", "--dir", directory, "--nodes", 3),
            *(f"--set={setting}" for setting in settings),
        )
        cluster.run("volume", "create", "bystander", "--size=1GiB")
        churn = Churn(cluster, options.without_store)
        if options.without_store:
            cluster.run("dev", "store", "stall")
        while (remaining_count := options.count - churn.deleted_count) > 0:
            churn.run_round(min(remaining_count, options.round), options.batch)
        if options.old_qvol:
            cluster.run("dev", "node", "stop", "node1", *RESTARTED_NODES)
            cluster = churn.cluster = replace(
                cluster, program=(options.qvol.resolve(),)
            )
            churn.restart_nodes("node1", *RESTARTED_NODES)
        churn.wait_until_settled()
        churn.restart_nodes(*RESTARTED_NODES)
        print(churn.describe_usage())
    finally:
        cluster.run("dev", "down")


def main() -> int:
    parser = build_parser(__doc__)
    parser.add_argument("--count", type=int, default=132_000, help="volumes in all")
    parser.add_argument("--round", type=int, default=12_000, help="volumes in a round")
    parser.add_argument("--batch", type=int, default=16, help="volumes in a create")
    parser.add_argument(
        "--without-store", action="store_true", help="generate names during an outage"
    )
    parser.add_argument(
        "--old-qvol", type=Path, help="run the rounds with this binary, then upgrade"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="a node setting"
    )
    options = parser.parse_args()
    return run_scenario(options.directory, lambda path: run_churn(options, path))


if __name__ == "__main__":
    sys.exit(main())
