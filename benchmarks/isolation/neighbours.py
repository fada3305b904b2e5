"""What the other volumes do while the light guests are measured."""

import os
import signal
import socket
import struct
import time
import uuid
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path

from cgroups import DEFAULT_WEIGHT, run_in_cgroup
from figures import BUSY_CORES_P99_LIMIT, P99_LIMIT
from hosts import Fleet, Host, Volume
from processes import MIB, BenchmarkError, run_command, run_server, wait_until
from results import Report

HEAVY_VOLUMES_PER_HOST = 4
SPAN_MIB = 64
MAX_REQUEST_BYTES = 32 * MIB
#: Above the longest stall of any version, so that a stall is a figure and no failure.
BENCH_TIMEOUT = "--timeout=150s"
#: `CPUWeight` of packaging/qvol.service.
NODE_CPU_WEIGHT = 10_000
CHURN_CLIENT_COUNT = 8


@dataclass
class Trial:
    """One row's run. Every machine has its own."""

    fleet: Fleet
    #: All hosts, but for the last one if it fails during the row.
    guest_hosts: list[Host]
    seconds: int
    discard_mib: int
    #: Run once the light guests have stopped. They raise BenchmarkError on wrong data.
    checks: list[Callable[[], object]] = field(default_factory=list)
    #: Of the heavy guests' loads on this machine.
    reports: list[Report] = field(default_factory=list)

    def create_volumes(
        self, prefix: str, count: int, size: str = "200GB"
    ) -> list[Volume]:
        return self.fleet.create_volumes(prefix, count, size, self.guest_hosts)

    def create_heavy_volumes(self) -> list[Volume]:
        count = HEAVY_VOLUMES_PER_HOST * len(self.fleet.hosts)
        return self.create_volumes("heavy", count)

    def run_bench(
        self, volumes: list[Volume], *options: object, is_verified: bool = False
    ) -> list[Report]:
        """Return the report of the local volumes' load, or none without such volumes.

        With `is_verified`, a check reads the writes back, so none may follow them.
        """
        uris, cli = self.fleet.list_local_uris(volumes), self.fleet.cli
        if not uris:
            return []
        if is_verified:
            log_path = self.fleet.directory / f"{uuid.uuid4()}.writes"
            options += ("--save", log_path)
            verify = ("--verify", log_path, "--depth=8", BENCH_TIMEOUT)
            self.checks.append(lambda: cli.run_bench(*verify))
        return [cli.run_bench(*uris, "--no-read-back", BENCH_TIMEOUT, *options)]

    def fill_volumes(
        self, volumes: list[Volume], span_mib: int, is_verified: bool = False
    ) -> None:
        """Also moves each controller to its guest's host, which is a takeover."""
        options = ("--prefill", f"--span={span_mib}MiB", "--block-size=1MiB")
        load = ("--read-percent=100", "--depth=1", "--duration=100ms")
        self.run_bench(volumes, *options, *load, is_verified=is_verified)

    def run_load(self, volumes: list[Volume], *options: str, is_write: bool) -> None:
        options += (
            f"--duration={self.seconds}s",
            f"--read-percent={0 if is_write else 100}",
        )
        self.reports.extend(self.run_bench(volumes, *options, is_verified=is_write))

    def run_for_each(self, volumes: list[Volume], run: Callable[[str], object]) -> None:
        """Call `run` with each local volume's URI, in parallel."""
        with ThreadPoolExecutor() as executor:
            list(executor.map(run, self.fleet.list_local_uris(volumes)))


#: The neighbours' work while the light guests run.
Activity = Callable[[], object]


def prepare_nothing(trial: Trial) -> Activity:
    return lambda: None


def prepare_load(trial: Trial, *options: str, is_write: bool = True) -> Activity:
    volumes = trial.create_heavy_volumes()
    trial.fill_volumes(volumes, SPAN_MIB, is_verified=not is_write)
    span = f"--span={SPAN_MIB}MiB"
    return lambda: trial.run_load(volumes, span, *options, is_write=is_write)


LARGE_REQUESTS = ("--block-size=1MiB", "--depth=16", "--sequential")


def prepare_many_volumes(trial: Trial) -> Activity:
    volumes = trial.create_volumes("heavy", 45)
    trial.fill_volumes(volumes, 1)
    return lambda: trial.run_load(
        volumes, "--span=32MiB", *LARGE_REQUESTS, is_write=True
    )


def prepare_connections(trial: Trial) -> Activity:
    """Each of 40 clients writes its own range of each of 100 volumes, on one host."""
    volumes = trial.fleet.create_volumes("heavy", 100, "200GB", trial.guest_hosts[:1])
    client_count = 40
    trial.fill_volumes(volumes, 1)

    def run_client(index: int) -> None:
        options = (f"--offset={64 * index}KiB", "--span=64KiB", "--block-skew=0")
        trial.run_load(volumes, *options, "--depth=1", "--threads=1", is_write=True)

    def run_clients() -> None:
        with ThreadPoolExecutor(client_count) as executor:
            list(executor.map(run_client, range(client_count)))

    return run_clients


def run_fio(uri: str, *options: str) -> None:
    common = ("--name=guest", "--ioengine=nbd", f"--uri={uri}", "--iodepth=16")
    run_command("fio", *common, "--verify_state_save=0", "--verify_fatal=1", *options)


def prepare_discards(trial: Trial) -> Activity:
    """A paced writer fills the WAL, whose write-back competes with the freeing."""
    trimmed = trial.create_volumes("trimmed", 1, f"{trial.discard_mib}MiB")
    writers = trial.create_volumes("heavy", 2)
    trial.fill_volumes(writers, SPAN_MIB)
    checksums = ("--verify=crc32c", "--verify_interval=8k")
    fill = ("--rw=write", "--bs=1M", "--do_verify=0", *checksums)
    trial.run_for_each(trimmed, lambda uri: run_fio(uri, *fill))
    # Without `io_size`, fio would start over until it has covered the volume's size.
    size = f"--io_size={trial.discard_mib // 2}M"

    def verify_volume(uri: str) -> None:
        reads = ("--rw=read:8k", "--bs=8k", size)
        run_fio(uri, *reads, "--verify=pattern", "--verify_pattern=0x00")
        run_fio(uri, *reads, "--offset=8k", *checksums)

    def trim_volume(uri: str) -> None:
        run_fio(uri, "--rw=trim:8k", "--bs=8k", size)

    def trim_and_write() -> None:
        rate = 400 * max(1, len(trial.fleet.list_local_uris(writers)))
        load = (f"--span={SPAN_MIB}MiB", "--block-size=64KiB", "--sequential")
        stop_path = trial.fleet.directory / "writers.stop"
        timing = (f"--rate={rate}", "--duration=1h", "--stop-file", stop_path)
        with ThreadPoolExecutor() as executor:
            writes = executor.submit(
                trial.run_bench, writers, *load, *timing, is_verified=True
            )
            try:
                trial.run_for_each(trimmed, trim_volume)
                trial.fleet.machines.gather()
                time.sleep(trial.seconds)
            finally:
                stop_path.touch()
            trial.reports += writes.result()

    trial.checks.append(lambda: trial.run_for_each(trimmed, verify_volume))
    return trim_and_write


def prepare_zeroing(trial: Trial) -> Activity:
    size_mib = 4 * SPAN_MIB
    volumes = trial.create_volumes("zeroed", len(trial.guest_hosts), f"{size_mib}MiB")
    trial.fill_volumes(volumes, size_mib)

    def run_qemu_io(uri: str, *commands: str) -> None:
        options = (f"--cmd={command} 0 {size_mib}M" for command in commands)
        run_command("qemu-io", "--format=raw", *options, uri)

    def zero_volume(uri: str) -> None:
        end_time = time.monotonic() + trial.seconds
        while time.monotonic() < end_time:
            # With NO_HOLE, as mkfs.ext4 does, and then without.
            run_qemu_io(uri, "write -z", "write -z -u")

    trial.checks.append(
        lambda: trial.run_for_each(volumes, lambda uri: run_qemu_io(uri, "read -P 0"))
    )
    return lambda: trial.run_for_each(volumes, zero_volume)


def prepare_deletes(trial: Trial) -> Activity:
    volumes, fleet = trial.create_heavy_volumes(), trial.fleet
    trial.fill_volumes(volumes, SPAN_MIB)
    # About 1,000 scattered blocks each, since freeing costs by the extent.
    rate = 500 * max(1, len(fleet.list_local_uris(volumes)))
    trial.run_bench(volumes, "--block-skew=0", f"--rate={rate}", "--duration=2s")

    def delete_volumes() -> None:
        for volume in volumes if fleet.machines.is_first else []:
            fleet.cli.run("volume", "delete", volume.name, "--force")

    return delete_volumes


def prepare_snapshot_deletes(trial: Trial) -> Activity:
    """Each deletion merges a layer of scattered blocks, or frees the whole fill."""
    volumes, fleet = trial.create_heavy_volumes(), trial.fleet
    own_volumes = volumes if fleet.machines.is_first else []
    snapshots = ("filled", "scattered")
    rate = 1000 * max(1, len(fleet.list_local_uris(volumes)))
    load = (f"--span={SPAN_MIB}MiB", "--block-skew=0", f"--rate={rate}")

    def run_for_volumes(verb: str, snapshot: str) -> None:
        for volume in own_volumes:
            fleet.cli.run("snapshot", verb, volume.name, snapshot)

    trial.fill_volumes(volumes, SPAN_MIB)
    for snapshot in snapshots:
        fleet.machines.gather()
        run_for_volumes("create", snapshot)
        fleet.machines.gather()
        if snapshot == "filled":
            trial.run_bench(volumes, *load, "--duration=2s")
    trial.fill_volumes(volumes, SPAN_MIB, is_verified=True)

    def delete_snapshots() -> None:
        for snapshot in snapshots:
            run_for_volumes("delete", snapshot)

    return delete_snapshots


def prepare_churn(trial: Trial) -> Activity:
    """Each client clones an image, writes and verifies 1 MiB, and deletes the clone."""
    fleet, host = trial.fleet, trial.guest_hosts[0]
    [base] = trial.create_volumes("base", 1)
    trial.fill_volumes([base], SPAN_MIB)
    if not fleet.machines.is_first:
        return lambda: None
    fleet.cli.run("snapshot", "create", base.name, "golden")
    fleet.cli.run("image", "publish", f"{base.name}/golden", "--hosts", "all")

    def run_jobs(end_time: float) -> None:
        while time.monotonic() < end_time:
            clone = ("clone", f"{base.name}/golden", "job", "--generate-name")
            name = fleet.cli.run("volume", *clone).split()[0]
            commands = ("--cmd=write -P 7 0 1M", "--cmd=read -P 7 0 1M")
            uri = fleet.get_uri(Volume(name, host))
            run_command("qemu-io", "--format=raw", *commands, uri)
            fleet.cli.run("volume", "delete", name, "--force")

    def run_clients() -> None:
        end_times = [time.monotonic() + trial.seconds] * CHURN_CLIENT_COUNT
        with ThreadPoolExecutor(CHURN_CLIENT_COUNT) as executor:
            list(executor.map(run_jobs, end_times))

    return run_clients


def prepare_busy_cores(trial: Trial, vm_weight: int | None) -> Activity:
    """The loops' cgroup stands for `machine.slice`, and the nodes' for their unit."""
    fleet = trial.fleet
    loop = ("sh", "-c", "while :; do :; done")
    pids = [
        fleet.cleanup.enter_context(run_server(fleet.directory / "loops.log", *loop))
        for _ in os.sched_getaffinity(0)
    ]
    fleet.cleanup.enter_context(run_in_cgroup("vms", pids, vm_weight))
    node_pids = fleet.node_pids.values()
    fleet.cleanup.enter_context(run_in_cgroup("nodes", node_pids, NODE_CPU_WEIGHT))
    return lambda: None


def prepare_rebuild(trial: Trial) -> Activity:
    volumes, fleet = trial.create_heavy_volumes(), trial.fleet
    trial.fill_volumes(volumes, 2 * SPAN_MIB, is_verified=True)
    fleet.machines.gather()
    lost_host = fleet.hosts[-1]
    if lost_host.is_local:
        fleet.signal_node(lost_host, signal.SIGKILL)

    def drain_host() -> None:
        if fleet.machines.is_first:
            fleet.cli.run("host", "drain", lost_host.name)

    return drain_host


def prepare_resync(trial: Trial) -> Activity:
    volumes, fleet = trial.create_heavy_volumes(), trial.fleet
    stale_host = fleet.hosts[-1]
    if stale_host.is_local:
        fleet.signal_node(stale_host, signal.SIGKILL)
    fleet.machines.gather()
    trial.fill_volumes(volumes, SPAN_MIB, is_verified=True)

    def resync_host() -> None:
        if stale_host.is_local:
            fleet.start_node(stale_host)
        fleet.wait_until_healthy()

    return resync_host


def prepare_doubling(trial: Trial) -> Activity:
    """The spare hosts join, and replicas move there under 2,000 writes a second."""
    fleet = trial.fleet
    volumes = trial.create_volumes(
        "heavy", HEAVY_VOLUMES_PER_HOST * len(trial.guest_hosts)
    )
    trial.fill_volumes(volumes, SPAN_MIB)

    def is_balanced() -> bool:
        report = fleet.cli.get_report("rebalance", "status")
        return not report["planned"] and not report["running"]

    def add_hosts() -> None:
        stop_path = fleet.directory / "writers.stop"
        load = (
            f"--span={SPAN_MIB}MiB",
            "--rate=2000",
            "--duration=1h",
            "--stop-file",
            stop_path,
        )
        with ThreadPoolExecutor() as executor:
            writes = executor.submit(trial.run_bench, volumes, *load, is_verified=True)
            try:
                if fleet.machines.is_first:
                    for host in fleet.spare_hosts:
                        fleet.cli.run("host", "drain", host.name, "--cancel")
                    wait_until("the moves have ended", is_balanced)
                fleet.machines.gather()
            finally:
                stop_path.touch()
            trial.reports += writes.result()

    return add_hosts


def prepare_scrub(trial: Trial) -> Activity:
    volumes, fleet = trial.create_heavy_volumes(), trial.fleet
    trial.fill_volumes(volumes, SPAN_MIB, is_verified=True)

    def request_scrub(volume: Volume) -> None:
        try:
            fleet.cli.run("volume", "scrub", volume.name)
        except BenchmarkError:
            # Without one host the command fails, but the other hosts still scrub.
            if trial.guest_hosts == fleet.hosts:
                raise

    def scrub_volumes() -> None:
        end_time = time.monotonic() + trial.seconds
        requests: list[Future[None]] = []
        with ThreadPoolExecutor(len(volumes) * trial.seconds) as executor:
            while fleet.machines.is_first and time.monotonic() < end_time:
                requests += (executor.submit(request_scrub, one) for one in volumes)
                time.sleep(1)
        for request in requests:
            request.result()

    return scrub_volumes


def open_stalled_connection(path: Path, name: str, is_write: bool) -> socket.socket:
    """Send the start of the largest write, or the largest reads, and nothing more."""
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(30)
    try:
        connection.connect(str(path))
        with connection.makefile("rb") as stream:
            stream.read(18)
            # Fixed newstyle without zeroes, and NBD_OPT_EXPORT_NAME.
            option = struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name))
            connection.sendall(option + name.encode())
            if len(stream.read(10)) < 10:
                raise BenchmarkError(f"the node refused the export {name}")
        for cookie in range(1 if is_write else 4):
            fields = (0x25609513, 0, is_write, cookie, 0, MAX_REQUEST_BYTES)
            payload = bytes(4096 if is_write else 0)
            connection.sendall(struct.pack(">IHHQQI", *fields) + payload)
    except OSError as error:
        raise BenchmarkError(f"cannot open {name}: {error}") from error
    return connection


def prepare_stalled_clients(trial: Trial, is_write: bool) -> Activity:
    """A healthy guest on the same host sends the largest reads and writes."""
    fleet, host = trial.fleet, trial.guest_hosts[0]
    stalled = fleet.create_volumes("stalled", 14, "200GB", [host])
    healthy = fleet.create_volumes("heavy", 1, "200GB", [host])
    trial.fill_volumes(stalled, MAX_REQUEST_BYTES // MIB, is_verified=True)
    trial.fill_volumes(healthy, 1)

    def stall_clients() -> None:
        with ExitStack() as connections:
            for volume in stalled if host.is_local else []:
                path = fleet.get_socket(host)
                connections.enter_context(
                    open_stalled_connection(path, volume.name, is_write)
                )
            if host.is_local:
                report = fleet.cli.run_bench(
                    *(fleet.get_uri(healthy[0]), f"--block-size={MAX_REQUEST_BYTES}"),
                    *(f"--span={SPAN_MIB}MiB", "--depth=1", "--read-percent=50"),
                    *(f"--duration={trial.seconds}s", "--timeout=10s"),
                )
                trial.reports.append(report)

    return stall_clients


@dataclass(frozen=True)
class Neighbour:
    title: str
    prepare: Callable[[Trial], Activity]
    #: A counter of bytes that must rise, and gives the throughput, if no guest's does.
    work_counter: str | None = None
    #: Whether it stops the last host itself, and ends when the volumes are redundant.
    stops_host: bool = False
    needs_store: bool = False
    p99_limit: tuple[float, float] = P99_LIMIT
    #: Whether half of the hosts start as spares. On one machine, those are added to --nodes.
    doubles_cluster: bool = False


NEIGHBOURS = {
    "none": Neighbour("Nothing", prepare_nothing),
    "large-writes": Neighbour(
        "1 MiB writes, depth 16", lambda trial: prepare_load(trial, *LARGE_REQUESTS)
    ),
    "depth-128": Neighbour(
        "4 KiB writes, depth 128",
        lambda trial: prepare_load(trial, "--depth=128", "--block-skew=0"),
    ),
    "depth-256": Neighbour(
        "4 KiB writes, depth 256",
        lambda trial: prepare_load(trial, "--depth=256", "--block-skew=0"),
    ),
    "large-reads": Neighbour(
        "1 MiB reads, depth 16",
        lambda trial: prepare_load(trial, *LARGE_REQUESTS, is_write=False),
    ),
    "many-volumes": Neighbour("45 volumes of 1 MiB writes", prepare_many_volumes),
    "connections": Neighbour("4,000 connections that write", prepare_connections),
    "discards": Neighbour("Trims of every other 8 KiB", prepare_discards),
    "zeroing": Neighbour(
        "Whole-volume zeroing",
        prepare_zeroing,
        'qvol_nbd_bytes_total{operation="discard"}',
    ),
    "deletes": Neighbour("Deletes", prepare_deletes, needs_store=True),
    "resync": Neighbour(
        "A resync", prepare_resync, "qvol_resync_sent_bytes_total", stops_host=True
    ),
    "rebuild": Neighbour(
        "A lost host's rebuild",
        prepare_rebuild,
        "qvol_resync_sent_bytes_total",
        stops_host=True,
    ),
    "snapshot-deletes": Neighbour("Snapshots' deletion", prepare_snapshot_deletes),
    "churn": Neighbour(
        "Clones and deletes", prepare_churn, 'qvol_nbd_bytes_total{operation="read"}'
    ),
    "busy-cores": Neighbour(
        "Busy cores",
        lambda trial: prepare_busy_cores(trial, DEFAULT_WEIGHT),
        p99_limit=BUSY_CORES_P99_LIMIT,
    ),
    "busy-cores-idle": Neighbour(
        "Busy cores, `CPUWeight=idle`",
        lambda trial: prepare_busy_cores(trial, None),
        p99_limit=BUSY_CORES_P99_LIMIT,
    ),
    "doubling": Neighbour(
        "Rebalancing onto twice the hosts",
        prepare_doubling,
        "qvol_resync_sent_bytes_total",
        needs_store=True,
        doubles_cluster=True,
    ),
    "scrub": Neighbour("Scrubs", prepare_scrub, "qvol_scrubbed_bytes_total"),
    "unread-replies": Neighbour(
        "14 clients that stop reading",
        lambda trial: prepare_stalled_clients(trial, is_write=False),
    ),
    "partial-writes": Neighbour(
        "14 partial writes of 32 MiB",
        lambda trial: prepare_stalled_clients(trial, is_write=True),
    ),
}
