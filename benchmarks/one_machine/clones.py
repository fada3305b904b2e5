#!/usr/bin/python3
"""Time a build farm's use of images, clones and snapshots, with the store down.

Each row runs on a new cluster, and fails on wrong data. Needs fio and python3-libnbd.
"""

import argparse
import json
import os
import random
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from statistics import median, quantiles
from typing import Any

import nbd
from common import Cluster, build_parser, run_scenario
from processes import MIB, BenchmarkError, read_cpu_seconds, run_command

BLOCK_BYTES = 4096
CHECKSUM_OPTIONS = ["--verify=crc32c", "--verify_interval=4k", "--verify_fatal=1"]
#: A boot reads 32 MiB, half of its requests of 4 KiB, and computes for 10 ms after each.
BOOT_OPTIONS = ["--bssplit=4k/50:32k/25:128k/25", "--io_size=32m", "--thinktime=10ms"]
CHURN_THREAD_COUNT = 64


@dataclass(frozen=True)
class Farm:
    cluster: Cluster
    nodes: list[dict[str, Any]]
    options: argparse.Namespace

    def get_uri(self, export: str, index: int = 0) -> str:
        socket = self.nodes[index % len(self.nodes)]["nbd_socket"]
        return f"nbd+unix:///{export}?socket={socket}"

    @contextmanager
    def connect(self, export: str, index: int = 0) -> Iterator[Any]:
        handle = nbd.NBD()
        handle.connect_uri(self.get_uri(export, index))
        yield handle
        handle.shutdown()

    def run_fio(self, exports: list[str], *options: str) -> Any:
        """Return the report of all jobs, whose exports are spread over the nodes."""
        path = self.cluster.directory / "fio.json"
        jobs = (
            option
            for index, export in enumerate(exports)
            for option in (f"--name={index}", f"--uri={self.get_uri(export, index)}")
        )
        run_command(
            *("fio", "--output-format=json", f"--output={path}", "--ioengine=nbd"),
            *("--thread", "--group_reporting", "--verify_state_save=0"),
            *(f"--size={self.options.image_mib}m", *CHECKSUM_OPTIONS, *options, *jobs),
        )
        # The engine prints notices before the JSON.
        return json.loads("{" + path.read_text().partition("{")[2])["jobs"][0]

    def create_clones(self, snapshot: str, *options: object) -> list[str]:
        command = ("volume", "clone", snapshot, "job", "--generate-name")
        return self.cluster.run(*command, *options).split()

    def create_clone_near(self, index: int) -> str:
        host = self.nodes[index % len(self.nodes)]["name"]
        return self.create_clones("base/golden", "--near", host)[0]

    def read_block(self, export: str, offset: int) -> bytes:
        with self.connect(export) as handle:
            return bytes(handle.pread(BLOCK_BYTES, offset))

    def measure_reads(self, exports: dict[str, str]) -> None:
        """Alternate between the exports, by title, at depth 1 and at depth 16."""
        for depth in (1, 16):
            options = ("--rw=randread", "--time_based", "--runtime=1", "--norandommap")
            rates: dict[str, list[str]] = {title: [] for title in exports}
            for title, export in [*exports.items()] * 3:
                report = self.run_fio([export], *options, f"--iodepth={depth}")
                rates[title].append(f"{report['read']['iops']:.0f}")
            print(f"4 KiB reads a second at depth {depth}: {rates}")


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return time.monotonic() - start_time


def check_data(actual: object, expected: object, export: str) -> None:
    if actual != expected:
        raise BenchmarkError(f"{export} returned wrong data")


def measure_publication(farm: Farm) -> None:
    for host_count in [1, 3, len(farm.nodes)] * 3:
        command = ("image", "publish", "base/golden", "--hosts", host_count)
        print(f"{host_count} hosts: {time_call(farm.cluster.run, *command):.2f} s")
        if host_count == len(farm.nodes):
            [name] = farm.create_clones("base/golden")
            farm.run_fio([name], "--rw=read", "--bs=1m")
            farm.cluster.run("volume", "delete", name, "--force")
        # The disks free a deleted clone's claim on the image, and the throttles settle.
        time.sleep(2)
        farm.cluster.run("image", "delete", "base/golden")


def measure_burst(farm: Farm) -> None:
    farm.cluster.run("image", "publish", "base/golden", "--hosts", "all")
    start_time = time.monotonic()
    names = farm.create_clones("base/golden", "--count", farm.options.burst)
    print(f"{len(names)} clones: {time.monotonic() - start_time:.2f} s")
    expected = farm.read_block("base/golden", MIB)
    for name in names:
        check_data(farm.read_block(name, MIB), expected, name)


def measure_churn(farm: Farm) -> None:
    """Each job clones, reads, writes, reads again and deletes. Latency counts from when it was due."""
    farm.cluster.run("image", "publish", "base/golden", "--hosts", "all")
    expected, rate = farm.read_block("base/golden", MIB), farm.options.rate

    def run_job(index: int) -> float:
        due_time: float = start_time + index / rate
        time.sleep(max(0, due_time - time.monotonic()))
        name = farm.create_clone_near(index)
        with farm.connect(name, index) as handle:
            check_data(handle.pread(BLOCK_BYTES, MIB), expected, name)
            latency, data = time.monotonic() - due_time, os.urandom(512)
            handle.pwrite(data, MIB)
            check_data(handle.pread(BLOCK_BYTES, MIB), data + expected[512:], name)
        farm.cluster.run("volume", "delete", name)
        return latency

    pids = [node["pid"] for node in farm.nodes]
    for _ in range(3):
        start_seconds = read_cpu_seconds(pids)
        start_time, job_count = time.monotonic(), rate * farm.options.seconds
        with ThreadPoolExecutor(CHURN_THREAD_COUNT) as executor:
            latencies = list(executor.map(run_job, range(job_count)))
        print(
            f"{job_count / (time.monotonic() - start_time):.0f} jobs a second; clone to "
            f"first read: median {median(latencies) * 1e3:.0f} ms, "
            f"p99 {quantiles(latencies, n=100)[-1] * 1e3:.0f} ms; the nodes' CPU for a "
            f"job: {(read_cpu_seconds(pids) - start_seconds) / job_count * 1e3:.0f} ms"
        )


def measure_boots(farm: Farm) -> None:
    farm.cluster.run("image", "publish", "base/golden", "--hosts", "all")
    for guest_count in [1, farm.options.guests] * 3:
        names = [farm.create_clone_near(index) for index in range(guest_count)]
        start_seconds = [read_cpu_seconds([node["pid"]]) for node in farm.nodes]
        report = farm.run_fio(names, "--rw=randread", *BOOT_OPTIONS)["read"]
        cpu_seconds = [
            read_cpu_seconds([node["pid"]]) - start
            for node, start in zip(farm.nodes, start_seconds)
        ]
        print(
            f"{guest_count} boots: the slowest takes {report['runtime'] / 1e3:.2f} s; "
            f"{report['bw_bytes'] / MIB:.0f} MiB/s; the busiest node has "
            f"{max(cpu_seconds) / sum(cpu_seconds):.0%} of the nodes' CPU time"
        )
        farm.cluster.run("volume", "delete", "--force", *names)


def measure_chain(farm: Farm) -> None:
    """Each generation writes a block beyond fio's range, and deletes its predecessor."""
    image_bytes, count = farm.options.image_mib * MIB, farm.options.generations
    size_option = f"--size={image_bytes + count * BLOCK_BYTES}B"
    first, name = farm.create_clones("base/golden", size_option, "--count", 2)
    expected, start_time = os.urandom(count * BLOCK_BYTES), time.monotonic()
    for offset in range(0, len(expected), BLOCK_BYTES):
        with farm.connect(name) as handle:
            handle.pwrite(expected[offset:][:BLOCK_BYTES], image_bytes + offset)
        farm.cluster.run("snapshot", "create", name, "next")
        predecessor, [name] = name, farm.create_clones(f"{name}/next")
        farm.cluster.run("volume", "delete", predecessor)
    print(f"{count} generations: {time.monotonic() - start_time:.0f} s")
    with farm.connect(name) as handle:
        check_data(handle.pread(len(expected), image_bytes), expected, name)
    farm.measure_reads({"plain": "base", "first clone": first, "last clone": name})


def measure_layers(farm: Farm) -> None:
    """Two volumes get the same writes, and one has a snapshot before each part of them."""
    size_option = f"--size={farm.options.image_mib}MiB"
    [flat] = farm.cluster.run(
        "volume", "create", "flat", size_option, "--generate-name"
    ).split()
    farm.run_fio([flat], "--rw=write", "--bs=1m", "--do_verify=0")
    for index in range(32):
        if index > 0:
            farm.cluster.run("snapshot", "create", "base", f"layer{index}")
        options = ("--rw=randwrite", "--iodepth=16", "--do_verify=0", "--io_size=2m")
        for export in ("base", flat):
            farm.run_fio([export], *options, f"--randseed={random.getrandbits(24)}")
    farm.measure_reads({"no snapshot": flat, "32 snapshots": "base"})


#: Each row's function, its number of nodes and its image's MiB.
ROWS = {
    "publication": (measure_publication, 9, 256),
    "burst": (measure_burst, 9, 16),
    "churn": (measure_churn, 9, 16),
    "boots": (measure_boots, 9, 128),
    "chain": (measure_chain, 3, 4),
    "layers": (measure_layers, 3, 256),
}


def run_rows(options: argparse.Namespace, directory: Path) -> None:
    for name in options.rows:
        measure, node_count, options.image_mib = ROWS[name]
        print(f"{name}: {node_count} nodes, an image of {options.image_mib} MiB")
        cluster = Cluster(directory / name, (options.qvol.resolve(),))
        try:
            layout = cluster.get_report(
                *("dev", "up", "--dir", cluster.directory, "--nodes", node_count),
                *("--set=wal_size=64MiB", "--set=busy_poll=false"),
            )
            farm = Farm(cluster, layout["nodes"], options)
            cluster.run("volume", "create", "base", f"--size={options.image_mib}MiB")
            farm.run_fio(["base"], "--rw=write", "--bs=1m", "--do_verify=0")
            cluster.run("snapshot", "create", "base", "golden")
            cluster.run("dev", "store", "stall")
            measure(farm)
        finally:
            cluster.run("dev", "down")
        run_command("rm", "-rf", cluster.directory)


def main() -> int:
    parser = build_parser(__doc__)
    add = parser.add_argument
    add("--rows", nargs="+", choices=ROWS, default=list(ROWS), help="what to measure")
    add("--burst", type=int, default=2000, help="clones in one command")
    add("--rate", type=int, default=100, help="jobs a second in the churn")
    add("--seconds", type=int, default=10, help="of each of its three rounds")
    add("--guests", type=int, default=500, help="that boot at once")
    add("--generations", type=int, default=300, help="in the chain")
    options = parser.parse_args()
    return run_scenario(options.directory, lambda path: run_rows(options, path))


if __name__ == "__main__":
    sys.exit(main())
