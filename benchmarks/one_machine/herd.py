#!/usr/bin/env python3
"""Measure other volumes while many stale hosts resync over links with a rate cap.

Each node has its own network namespace, behind a veth pair with a token bucket in each
direction. Rounds with default admission alternate with rounds without it. Needs root.
"""

import argparse
import os
import re
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from common import Cluster, build_parser, parse_metrics, read_start_time, run_scenario
from processes import run_command, run_server, wait_until
from results import Report, format_distribution

SOURCES = [f"source{number}" for number in range(1, 5)]
STALE_HOSTS = [f"stale{number}" for number in range(1, 7)]
# They exist only inside the namespaces, which have no route to the machine's network.
ADDRESSES = {
    host: f"192.0.2.{number}" for number, host in enumerate(SOURCES + STALE_HOSTS, 1)
}
HUB_ADDRESS = "192.0.2.254"
METRICS_PORT = 7402
BYSTANDER_RATE = 1000
LIMIT_OPTIONS = {
    "default admission": ["--reset"],
    "admission off": ["--concurrency=1000", "--min-rate=100GiB", "--max-rate=100GiB"],
}


def get_namespace(name: str) -> str:
    return f"qvol-herd-{os.getpid()}-{name}"


def build_prefix(name: str) -> tuple[str, ...]:
    return ("ip", "netns", "exec", get_namespace(name))


@contextmanager
def create_network(link_megabits: int) -> Iterator[None]:
    """Connect each host's namespace to a bridge in the namespace of the admin CLI."""

    def configure(name: str, *commands: str) -> None:
        for command in commands:
            run_command(*build_prefix(name), *command.split())

    bucket = f"root tbf rate {link_megabits}mbit burst 128kb latency 50ms"
    with ExitStack() as stack:
        for name in ("hub", *ADDRESSES):
            run_command("ip", "netns", "add", get_namespace(name))
            stack.callback(run_command, "ip", "netns", "delete", get_namespace(name))
            configure(name, "ip link set lo up")
        configure(
            "hub",
            "ip link add name br0 up type bridge",
            f"ip address add {HUB_ADDRESS}/24 dev br0",
        )
        for host, address in ADDRESSES.items():
            peer = f"peer name eth0 netns {get_namespace(host)}"
            configure(
                "hub",
                f"ip link add name {host} master br0 up type veth {peer}",
                f"tc qdisc add dev {host} {bucket}",
            )
            configure(
                host,
                f"ip address add {address}/24 dev eth0",
                "ip link set dev eth0 up",
                f"tc qdisc add dev eth0 {bucket}",
            )
        yield


def print_bystanders(phase: str, report: Report) -> None:
    latency = report["write_latency"]
    print(
        f"  {phase}: {report['write_count']} writes, p99 {latency['p99_ms']:.2f} ms, "
        f"longest stall {report['longest_stall_ms']:.0f} ms"
    )


class Herd:
    def __init__(self, directory: Path, qvol: Path, missed_mebibytes: int) -> None:
        self.cluster = Cluster(directory, (*build_prefix("hub"), qvol))
        self.qvol = qvol
        self.missed_mebibytes = missed_mebibytes
        # Each stale host shares one volume with each source, which is its writer.
        self.stale_volumes = {
            f"{stale_host}-{source}": (source, stale_host)
            for stale_host in STALE_HOSTS
            for source in SOURCES
        }

    def get_socket(self, host: str) -> Path:
        return self.cluster.directory / host / "nbd.sock"

    def install_hosts(self) -> None:
        directory = self.cluster.directory
        seeds = ",".join(ADDRESSES[host] for host in SOURCES)
        self.cluster.run("init", "--dir", directory, "--seeds", seeds)
        config_path = directory / "qvol.toml"
        store_line = f'path = "{directory}/catalog.db"'
        text = re.sub("(?m)^path = .*", lambda _: store_line, config_path.read_text())
        with config_path.open("w") as config:
            config.write(text)
            for host, address in ADDRESSES.items():
                config.write(
                    f'[hosts.{host}]\nadvertise_host = "{address}"\n'
                    f'data_directory = "{directory / host}/data"\n'
                    f'nbd_socket = "{self.get_socket(host)}"\n'
                    f'status_listen = "{address}:{METRICS_PORT}"\n'
                    'wal_size = "32MiB"\nscrub_rate = "0B"\n'
                )
        for host in ADDRESSES:
            invitation = self.cluster.run("invite", host)
            join = (self.qvol, "join", "--dir", directory / host)
            subprocess.run(
                join, input=invitation, text=True, check=True, stdout=subprocess.DEVNULL
            )

    def start_hosts(self, hosts: list[str], stack: ExitStack) -> dict[str, int]:
        """Return the pids of the nodes, which `stack` kills."""
        pids = {}
        for host in hosts:
            directory = self.cluster.directory / host
            node = Cluster(directory, (*build_prefix(host), self.qvol))
            server = run_server(directory / "node.log", *node.build_command("node"))
            pids[host] = stack.enter_context(server)
        return pids

    def create_volumes(self) -> None:
        wait_until(
            "every host has registered",
            lambda: len(self.cluster.get_report("host", "list")) == len(ADDRESSES),
        )
        for index, source in enumerate(SOURCES):
            hosts = (2 * SOURCES)[index : index + 3]
            placements = {f"bystander-{source}": hosts} | {
                f"{stale_host}-{source}": [*hosts[:2], stale_host]
                for stale_host in STALE_HOSTS
            }
            for name, nodes in placements.items():
                options = ("--size=10GiB", "--nodes", ",".join(nodes))
                self.cluster.run("volume", "create", name, *options)

    def write_missed_data(self, log_path: Path) -> None:
        """Write each block once, and hot blocks repeatedly."""
        volumes = self.stale_volumes.items()
        uri_path = self.cluster.write_uri_file(
            "missed", ((name, self.get_socket(source)) for name, (source, _) in volumes)
        )
        self.cluster.run_bench(
            *("--uri-file", uri_path, "--save", log_path, "--prefill"),
            *("--span", f"{self.missed_mebibytes}MiB", "--block-size=64KiB"),
            *("--depth=1", "--duration=1s", "--no-read-back"),
        )

    def measure_bystanders(self, *options: object) -> Report:
        sockets = ((f"bystander-{host}", self.get_socket(host)) for host in SOURCES)
        return self.cluster.run_bench(
            *("--uri-file", self.cluster.write_uri_file("bystanders", sockets)),
            *("--rate", BYSTANDER_RATE, "--span=256KiB", *options),
        )

    def count_resync_bytes(self) -> float:
        """Return the bytes that the sources have sent since they started."""
        curl = (*build_prefix("hub"), "curl", "--fail", "--silent", "--noproxy", "*")
        urls = (f"http://{ADDRESSES[host]}:{METRICS_PORT}/metrics" for host in SOURCES)
        metrics = (parse_metrics(run_command(*curl, url)) for url in urls)
        return sum(samples["qvol_resync_sent_bytes_total"] for samples in metrics)

    def restart_stale_hosts(self, stack: ExitStack, log_path: Path) -> None:
        """Resync while a guest on each stale host writes, then verify through it."""
        stop_path = log_path.with_suffix(".stop")
        hosts = {name: host for name, (_, host) in self.stale_volumes.items()}
        uri_path = self.cluster.write_uri_file(
            "stale", ((name, self.get_socket(host)) for name, host in hosts.items())
        )
        bytes_before = self.count_resync_bytes()
        with ThreadPoolExecutor() as executor:
            bystanders = executor.submit(
                self.measure_bystanders, "--duration=1h", "--stop-file", stop_path
            )
            try:
                pids = self.start_hosts(STALE_HOSTS, stack)
                boot = self.cluster.run_bench(
                    *("--uri-file", uri_path, "--reconnect=fast", "--offset=8GiB"),
                    *("--span=4KiB", "--rate=100", "--duration=1s"),
                )
                wait_until("every replica is complete", self.cluster.is_healthy)
                end_time = time.time()
            finally:
                stop_path.touch()
            print_bystanders("during the resync", bystanders.result())
        starts = {host: read_start_time(pid) for host, pid in pids.items()}
        sent_bytes = self.count_resync_bytes() - bytes_before
        missed_bytes = len(hosts) * self.missed_mebibytes * 2**20
        print(
            f"  resync: {end_time - min(starts.values()):.1f} s, "
            f"{sent_bytes / 2**20:.0f} MiB sent, "
            f"{sent_bytes / missed_bytes:.3f} times the distinct bytes missed"
        )
        delays = [
            volume["first_write_unix_time"] - starts[host]
            for host, volume in zip(hosts.values(), boot["volumes"])
        ]
        print(
            f"  seconds to writable on the stale hosts: {format_distribution(delays)}"
        )
        report = self.cluster.run_bench("--verify", log_path, "--uri-file", uri_path)
        print(f"  verified blocks: {report['verified_count']}", flush=True)


def run_herd(directory: Path, arguments: argparse.Namespace) -> None:
    herd = Herd(directory, arguments.qvol.resolve(), arguments.missed_mebibytes)
    with (
        create_network(arguments.link_megabits),
        ExitStack() as sources,
        ExitStack() as stale_hosts,
    ):
        herd.install_hosts()
        herd.start_hosts(SOURCES, sources)
        herd.start_hosts(STALE_HOSTS, stale_hosts)
        herd.create_volumes()
        for index, mode in enumerate(arguments.repeats * list(LIMIT_OPTIONS)):
            print(f"{mode}, load average {os.getloadavg()[0]:.0f}")
            # Hosts keep these limits across a restart.
            herd.cluster.run("host", "resync-limits", *LIMIT_OPTIONS[mode])
            stale_hosts.close()
            log_path = directory / f"round{index}.writes"
            herd.write_missed_data(log_path)
            print_bystanders("quiet", herd.measure_bystanders("--duration=5s"))
            herd.restart_stale_hosts(stale_hosts, log_path)


def main() -> int:
    parser = build_parser(__doc__)
    parser.add_argument(
        "--link-megabits", type=int, default=500, help="the cap, each way, a second"
    )
    parser.add_argument(
        "--missed-mebibytes", type=int, default=48, help="in each of 24 volumes"
    )
    parser.add_argument("--repeats", type=int, default=3, help="rounds of each mode")
    arguments = parser.parse_args()
    if os.geteuid() != 0:
        print("skipped: network namespaces and tc need root", file=sys.stderr)
        return 0
    return run_scenario(arguments.directory, lambda path: run_herd(path, arguments))


if __name__ == "__main__":
    sys.exit(main())
