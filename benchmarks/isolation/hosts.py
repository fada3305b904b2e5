"""A new qvol cluster, of which this process runs one host or all."""

import ipaddress
import json
import os
import random
import re
import signal
import socket
import subprocess
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from common import Cluster, parse_metrics
from machines import Machines
from processes import BenchmarkError, fetch_url, run_server, wait_until

REPLICA_COUNT = 3
#: Added to --port, which itself connects the machines.
PEER_PORT, ADMIN_PORT, STATUS_PORT, STORE_PORT, STORE_PEER_PORT = range(1, 6)


def get_listen_address(address: str) -> str:
    is_loopback = ipaddress.ip_address(socket.gethostbyname(address)).is_loopback
    return address if is_loopback and address[0].isdigit() else "0.0.0.0"


def format_setting(setting: str) -> str:
    """Turn KEY=VALUE into TOML, where only booleans and integers are not strings."""
    key, _, value = setting.partition("=")
    is_bare = re.fullmatch(r"true|false|[1-9]\d*", value)
    return f"{key} = {value if is_bare else json.dumps(value)}\n"


@dataclass(frozen=True)
class Host:
    name: str
    address: str
    #: Whether this process runs it.
    is_local: bool


def list_loopback_hosts(count: int) -> list[Host]:
    # A random part of the loopback range lets several benchmarks use the same ports.
    prefix = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    return [Host(f"host{i}", f"{prefix}.{i + 1}", True) for i in range(count)]


@dataclass(frozen=True)
class Volume:
    name: str
    #: Runs its guest, and holds one of its replicas.
    host: Host


class Fleet:
    """All machines call each public method together, unless it takes a local host."""

    def __init__(
        self,
        binary: Path,
        hosts: list[Host],
        port: int,
        machines: Machines,
        directory: Path,
        cleanup: ExitStack,
    ) -> None:
        """`directory` is for sockets and logs. `cleanup` kills the processes."""
        self.binary, self.hosts, self.port = binary, hosts, port
        self.machines, self.directory, self.cleanup = machines, directory, cleanup
        self.local_hosts = [host for host in hosts if host.is_local]
        #: Empty and draining, until the row adds them. They are the last of `hosts`.
        self.spare_hosts: list[Host] = []
        #: Runs `bench` on any machine, and other commands on the first.
        self.cli = Cluster(directory, (binary,))
        self.node_pids: dict[Host, int] = {}
        self.store_pid: int | None = None

    def get_socket(self, host: Host) -> Path:
        return self.directory / f"{host.name}.sock"

    def get_uri(self, volume: Volume) -> str:
        return f"nbd+unix:///{volume.name}?socket={self.get_socket(volume.host)}"

    def start(self, data_directory: Path, settings: list[str]) -> None:
        sections = self.machines.gather(
            {
                host.name: self.format_section(host, data_directory, settings)
                for host in self.local_hosts
            }
        )
        invitations = {}
        if self.machines.is_first:
            seeds = (f"{host.address}:{self.port + PEER_PORT}" for host in self.hosts)
            options = ("--seeds", ",".join(seeds), "--etcd", self.start_store())
            self.cli.run("init", "--dir", self.directory, *options)
            with (self.directory / "qvol.toml").open("a") as config:
                config.writelines(sections.values())
            invitations = {name: self.cli.run("invite", name) for name in sections}
        invitations = self.machines.gather(invitations)

        def install_host(host: Host) -> None:
            result = subprocess.run(
                (self.binary, "join", "--dir", self.directory / host.name),
                input=invitations[host.name],
                text=True,
                capture_output=True,
                check=False,
            )
            if result.returncode != 0:
                raise BenchmarkError(f"{host.name} cannot join: {result.stderr}")

        with ThreadPoolExecutor() as executor:
            list(executor.map(install_host, self.local_hosts))
        # In order, since a node that finds all seeds down retries only after 10 s.
        for host in self.hosts:
            if host.is_local:
                self.start_node(host)
                self.read_metrics(host)
            self.machines.gather()
        if self.machines.is_first:
            wait_until("every host is up", self.are_hosts_up)

    def format_section(self, host: Host, directory: Path, settings: list[str]) -> str:
        listen_address = get_listen_address(host.address)
        own_settings = [
            f"advertise_host={host.address}",
            f"data_directory={directory / host.name}",
            f"nbd_socket={self.get_socket(host)}",
            f"peer_listen={listen_address}:{self.port + PEER_PORT}",
            f"admin_listen={listen_address}:{self.port + ADMIN_PORT}",
            f"status_listen={listen_address}:{self.port + STATUS_PORT}",
        ]
        lines = map(format_setting, own_settings + settings)
        return f"[hosts.{host.name}]\n{''.join(lines)}"

    def start_store(self) -> str:
        """Start etcd, and return its URL."""
        address, port = self.hosts[0].address, self.port + STORE_PORT
        listen_address = get_listen_address(address)
        peer_address = "127.0.0.1" if listen_address == "0.0.0.0" else address
        peer_url = f"http://{peer_address}:{self.port + STORE_PEER_PORT}"
        server = run_server(
            self.directory / "etcd.log",
            *("etcd", f"--data-dir={self.directory / 'etcd'}"),
            f"--listen-client-urls=http://{listen_address}:{port}",
            f"--advertise-client-urls=http://{address}:{port}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        )
        self.store_pid = self.cleanup.enter_context(server)
        url = f"http://{address}:{port}"
        wait_until("etcd is up", lambda: "true" in fetch_url(f"{url}/health"))
        return url

    def pause_store(self) -> None:
        if self.store_pid:
            os.kill(self.store_pid, signal.SIGSTOP)

    def start_node(self, host: Host) -> None:
        node = Cluster(self.directory / host.name, (self.binary,))
        log_path = self.directory / f"{host.name}.log"
        server = run_server(log_path, *node.build_command("node"))
        self.node_pids[host] = self.cleanup.enter_context(server)

    def signal_node(self, host: Host, number: signal.Signals) -> None:
        """Kill or freeze the node, which leaves it out of the figures."""
        os.kill(self.node_pids.pop(host), number)

    def are_hosts_up(self) -> bool:
        states = [host["state"] for host in self.cli.get_report("host", "list")]
        return states == ["up"] * len(self.hosts)

    def wait_until_healthy(self) -> None:
        self.machines.gather()
        # `is_healthy` allows no draining host. No host has failed in a row with spares.
        if self.machines.is_first and not self.spare_hosts:
            wait_until("every volume is healthy", self.cli.is_healthy)
        self.machines.gather()

    def drain_second_half(self) -> None:
        self.spare_hosts = self.hosts[len(self.hosts) // 2 :]
        for host in self.spare_hosts if self.machines.is_first else []:
            self.cli.run("host", "drain", host.name)

    def create_volumes(
        self, prefix: str, count: int, size: str, guest_hosts: list[Host]
    ) -> list[Volume]:
        """Put each volume's replicas on its guest's host and the next two.

        Beside spare hosts the cluster places them, because the rebalancer leaves pinned ones.
        """
        volumes = [
            Volume(f"{prefix}{index}", guest_hosts[index % len(guest_hosts)])
            for index in range(count)
        ]

        def create_volume(volume: Volume) -> None:
            hosts = (2 * self.hosts)[self.hosts.index(volume.host) :][:REPLICA_COUNT]
            nodes = ",".join(host.name for host in hosts)
            options = () if self.spare_hosts else ("--nodes", nodes)
            self.cli.run("volume", "create", volume.name, "--size", size, *options)

        if self.machines.is_first:
            with ThreadPoolExecutor(8) as executor:
                list(executor.map(create_volume, volumes))
        self.machines.gather()
        return volumes

    def list_local_uris(self, volumes: Iterable[Volume]) -> list[str]:
        return [self.get_uri(volume) for volume in volumes if volume.host.is_local]

    def read_metrics(self, host: Host) -> dict[str, float]:
        """Return the node's counters, and its peak resident memory as `peak_mib`."""
        url = f"http://{host.address}:{self.port + STATUS_PORT}/metrics"
        metrics: dict[str, float] = {}

        def fetch_metrics() -> bool:
            metrics.update(parse_metrics(fetch_url(url)))
            return metrics["qvol_event_loop_up"] == 1

        wait_until(f"{host.name} reports its metrics", fetch_metrics)
        status = Path(f"/proc/{self.node_pids[host]}/status").read_text()
        [peak_kib] = re.findall(r"VmHWM:\s*(\d+)", status)
        return metrics | {"peak_mib": int(peak_kib) / 1024}
