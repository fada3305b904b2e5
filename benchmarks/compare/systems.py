"""The systems under test. Each acknowledges a write only once it is durable."""

import hashlib
import json
import os
import re
import signal
import time
import uuid
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote

from data_directory import HEAD_RESOLUTION_BYTES, compare_replicas, read_wal_state
from disks import prepare_device_file
from processes import (
    MIB,
    BenchmarkError,
    fetch_url,
    find_free_port,
    run_command,
    run_server,
    wait_until,
)

REPLICA_COUNT = 3
PLACEMENT_GROUP_COUNT = 64
#: A qvol node starts a checkpoint 3 s after its last write.
IDLE_CHECKPOINT_SECONDS = 3.5
PAUSE_SETTLE_SECONDS = 0.5
SNAPSHOT_NAME = "golden"

FioOptions = dict[str, object]
Item = TypeVar("Item")


@dataclass(frozen=True)
class Volume:
    name: str
    size_mib: int
    #: Which host's guest uses the volume, where a system has such a notion.
    host_index: int
    #: The most that is allocated in it, if it is thin.
    data_mib: int | None = None
    #: Whether it is a job's disk or its parent, which Ceph would give an object map.
    is_short_lived: bool = False


def run_in_parallel(function: Callable[[Item], object], items: Iterable[Item]) -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(function, items))


def get_device_mib(volumes: list[Volume]) -> int:
    """Return the size of an OSD that holds a copy of `volumes`, with room to rewrite."""
    return sum(v.data_mib or v.size_mib for v in volumes) * 9 // 8 + 1024


class System(ABC):
    #: "qvol", "peer" (keeps three copies, and so competes in the ratios) or "reference".
    role = "peer"
    #: Whether fio must follow each write with a sync, which its latencies omit.
    needs_client_sync = False
    #: Whether fio's engine for it can trim.
    can_trim = True

    def __init__(self, name: str) -> None:
        self.name = name
        self.directory = Path()
        #: Where OSDs' device files are kept between turns, if they are.
        self.device_directory: Path | None = None
        self.server_pids: list[int] = []
        #: The data directories of qvol's nodes.
        self.data_directories: list[Path] = []
        #: Added to that of its servers, its tools and fio.
        self.environment: dict[str, str] = {}
        #: Added to fio's alone.
        self.fio_environment: dict[str, str] = {}

    @abstractmethod
    def get_version(self) -> str: ...

    @abstractmethod
    def start(self, cleanup: ExitStack, volumes: list[Volume]) -> None:
        """Start in the empty `self.directory`, and create `volumes`."""

    @abstractmethod
    def create_volume(self, volume: Volume) -> None: ...

    @abstractmethod
    def delete_volume(self, volume: Volume) -> None: ...

    @abstractmethod
    def get_fio_options(self, volume: Volume) -> FioOptions: ...

    def can_clone(self) -> bool:
        return self.role == "peer"

    def create_snapshot(self, volume: Volume) -> None:
        raise NotImplementedError

    def clone_snapshot(self, parent: Volume, clone: Volume) -> None:
        raise NotImplementedError

    def is_healthy(self, volumes: list[Volume]) -> bool:
        """Return whether all copies are complete."""
        return True

    def count_resynced_bytes(self) -> int:
        """Return the bytes that a copy missed and was sent later, since the start."""
        return 0

    def check_replicas(
        self, volumes: list[Volume], is_filled: bool, last_write_time: float
    ) -> None:
        """Check that the copies on the disk are identical, where their format is known."""

    def prepare_device(self, index: int, volumes: list[Volume]) -> Path:
        path = (self.device_directory or self.directory) / f"device{index}"
        prepare_device_file(path, get_device_mib(volumes))
        return path

    def start_server(self, cleanup: ExitStack, name: str, *command: object) -> None:
        log_path = self.directory / f"{name}.log"
        server = run_server(log_path, *command, environment=self.environment)
        self.server_pids.append(cleanup.enter_context(server))


class Qvol(System):
    role = "qvol"

    def __init__(
        self, name: str, binary: Path, node_count: int, settings: list[str]
    ) -> None:
        super().__init__(name)
        self.binary = binary.resolve()
        self.up_options = [f"--nodes={node_count}", *(f"--set={s}" for s in settings)]
        self.sockets: list[str] = []
        self.status_addresses: list[str] = []

    def get_version(self) -> str:
        version = run_command(self.binary, "--version").strip()
        digest = hashlib.sha256(self.binary.read_bytes()).hexdigest()[:12]
        return " ".join([version, f"(SHA-256 {digest})", *self.up_options])

    def start(self, cleanup: ExitStack, volumes: list[Volume]) -> None:
        cleanup.callback(self.run_dev, "down")
        self.run_dev("up", *self.up_options)
        nodes = json.loads(self.run_dev("status"))["nodes"]
        self.server_pids = [node["pid"] for node in nodes]
        self.data_directories = [Path(node["data_dir"]) for node in nodes]
        self.sockets = [node["nbd_socket"] for node in nodes]
        self.status_addresses = [node["status_address"] for node in nodes]
        run_in_parallel(self.create_volume, volumes)

    def create_volume(self, volume: Volume) -> None:
        self.run_volume("create", volume.name, f"--size={volume.size_mib}MiB")

    def delete_volume(self, volume: Volume) -> None:
        # fio closes its connections without releasing the writer role.
        self.run_volume("delete", volume.name, "--force")

    def can_clone(self) -> bool:
        return "clone" in run_command(self.binary, "volume", "--help")

    def create_snapshot(self, volume: Volume) -> None:
        self.run_cli("snapshot", "create", volume.name, SNAPSHOT_NAME)

    def clone_snapshot(self, parent: Volume, clone: Volume) -> None:
        self.run_volume("clone", f"{parent.name}/{SNAPSHOT_NAME}", clone.name)

    def get_fio_options(self, volume: Volume) -> FioOptions:
        socket = quote(self.sockets[volume.host_index % len(self.sockets)])
        return {"ioengine": "nbd", "uri": f"nbd+unix:///{volume.name}?socket={socket}"}

    def is_healthy(self, volumes: list[Volume]) -> bool:
        statuses = json.loads(self.run_volume("list", "--json"))
        for status in statuses:
            states = [replica["state"] for replica in status["replicas"]]
            if status["state"] != "healthy" or states != ["complete"] * REPLICA_COUNT:
                return False
        return {it.name for it in volumes} <= {status["name"] for status in statuses}

    def check_replicas(
        self, volumes: list[Volume], is_filled: bool, last_write_time: float
    ) -> None:
        wait_until("all copies are complete", lambda: self.is_healthy(volumes))
        time.sleep(max(0, last_write_time + IDLE_CHECKPOINT_SECONDS - time.monotonic()))
        wait_until(
            "every WAL is applied",
            lambda: all(
                read_wal_state(path).get_backlog_bytes() < HEAD_RESOLUTION_BYTES
                for path in self.data_directories
            ),
        )
        with self.pause_nodes():
            self.check_files(volumes, is_filled)

    @contextmanager
    def pause_nodes(self) -> Iterator[None]:
        """Freeze the files: an idle node rewrites fragmented ranges and reuses their blocks."""
        with ExitStack() as cleanup:
            for pid in self.server_pids:
                os.kill(pid, signal.SIGSTOP)
                cleanup.callback(os.kill, pid, signal.SIGCONT)
            # For the stop to take effect, and a started checkpoint write to complete.
            time.sleep(PAUSE_SETTLE_SECONDS)
            yield

    def check_files(self, volumes: list[Volume], is_filled: bool) -> None:
        """Compare the replicas as of each paused node's last checkpoint."""
        sizes = sorted(compare_replicas(self.data_directories, REPLICA_COUNT))
        full_sizes = sorted(volume.size_mib * MIB for volume in volumes)
        if len(sizes) != len(volumes) or (is_filled and sizes != full_sizes):
            raise BenchmarkError(
                f"replicas are incomplete: they hold {sizes} bytes of {full_sizes}"
            )

    def count_resynced_bytes(self) -> int:
        total_bytes = 0
        for address in self.status_addresses:
            metrics = fetch_url(f"http://{address}/metrics")
            pattern = r"^qvol_resync_received_bytes_total\S* (\d+)"
            [value] = re.findall(pattern, metrics, re.MULTILINE)
            total_bytes += int(value)
        return total_bytes

    def run_dev(self, *arguments: str) -> str:
        command = [self.binary, "dev", *arguments, "--dir", self.directory]
        return run_command(*command, environment=self.environment)

    def run_volume(self, *arguments: str) -> str:
        return self.run_cli("volume", *arguments)

    def run_cli(self, *arguments: str) -> str:
        config = self.directory / "qvol.toml"
        return run_command(self.binary, "--config", config, *arguments)


class Ceph(System):
    """One monitor and three BlueStore OSDs with SSD settings, without cephx or logs."""

    QUIET_SUBSYSTEMS = (
        "ms osd bluestore bluefs bdev rocksdb optracker auth rbd objecter"
    )

    def __init__(self, name: str, program_directory: Path | None) -> None:
        super().__init__(name)
        if program_directory:
            self.environment["PATH"] = (
                f"{program_directory.resolve()}:{os.environ['PATH']}"
            )

    def get_version(self) -> str:
        return self.run_tool("ceph-osd", "--version").partition(" (")[0]

    def start(self, cleanup: ExitStack, volumes: list[Volume]) -> None:
        fsid, address = uuid.uuid4(), f"[v2:127.0.0.1:{find_free_port()}]"
        self.write_config(fsid, address)
        monitor_map = self.directory / "monmap"
        options = ["--create", "--fsid", fsid, "--addv", "a", address]
        self.run_tool("monmaptool", *options, monitor_map)
        self.run_tool("ceph-mon", "--mkfs", "-i", "a", "--monmap", monitor_map)
        daemon_options = ["-c", self.environment["CEPH_CONF"], "-f", "-i"]
        self.start_server(cleanup, "mon", "ceph-mon", *daemon_options, "a")

        def start_osd(index: int) -> None:
            osd_uuid, directory = uuid.uuid4(), self.directory / f"osd{index}"
            directory.mkdir()
            (directory / "block").symlink_to(self.prepare_device(index, volumes))
            self.run_tool("ceph", "osd", "new", osd_uuid, index)
            # Formatting reopens the device often, and each close waits for a poll.
            mkfs = ["--mkfs", "--bdev_aio_poll_ms=5", "--bluestore_fsck_on_mkfs=false"]
            self.run_tool("ceph-osd", *mkfs, "-i", index, "--osd-uuid", osd_uuid)
            self.start_server(
                cleanup, f"osd{index}", "ceph-osd", *daemon_options, index
            )

        run_in_parallel(start_osd, range(REPLICA_COUNT))
        wait_until("Ceph's OSDs are up", self.are_osds_up)
        self.run_tool("ceph", "osd", "pool", "create", "rbd", PLACEMENT_GROUP_COUNT)
        self.run_tool("rados", "--pool=rbd", "ls")  # Waits until every PG is active.
        run_in_parallel(self.create_volume, volumes)

    def create_volume(self, volume: Volume) -> None:
        options = [self.get_feature_option(volume), f"--size={volume.size_mib}M"]
        self.run_tool("rbd", "create", *options, volume.name)

    def get_feature_option(self, volume: Volume) -> str:
        # The exclusive lock and the object map slow writes down. But without them, a delete
        # visits every possible object, and a clone looks for its own before the parent's.
        features = "layering" + ",exclusive-lock,object-map" * volume.is_short_lived
        return f"--image-feature={features}"

    def create_snapshot(self, volume: Volume) -> None:
        self.run_tool("rbd", "snap", "create", f"{volume.name}@{SNAPSHOT_NAME}")
        self.run_tool("rbd", "snap", "protect", f"{volume.name}@{SNAPSHOT_NAME}")

    def clone_snapshot(self, parent: Volume, clone: Volume) -> None:
        names = [f"{parent.name}@{SNAPSHOT_NAME}", clone.name]
        self.run_tool("rbd", "clone", self.get_feature_option(clone), *names)

    def delete_volume(self, volume: Volume) -> None:
        self.run_tool("rbd", "rm", "--no-progress", volume.name)

    def write_config(self, fsid: uuid.UUID, monitor_address: str) -> None:
        settings = {
            "fsid": fsid,
            "mon_host": monitor_address,
            "public_addr": "127.0.0.1",
            "cluster_addr": "127.0.0.1",
            "ms_bind_msgr1": "false",
            "auth_cluster_required": "none",
            "auth_service_required": "none",
            "auth_client_required": "none",
            "run_dir": self.directory,
            "crash_dir": self.directory,
            "mon_data": self.directory / "mon",
            "osd_data": self.directory / "osd$id",
            "keyring": self.directory / "keyring",
            "log_file": "/dev/null",
            "mon_cluster_log_file": "/dev/null",
            "paxos_propose_interval": 0.1,
            "osd_crush_chooseleaf_type": 0,
            "osd_pool_default_size": REPLICA_COUNT,
            # A write cannot then succeed on fewer copies without notice.
            "osd_pool_default_min_size": REPLICA_COUNT,
            "osd_pool_default_pg_autoscale_mode": "off",
            "osd_failsafe_full_ratio": 0.99,
            "osd_objectstore": "bluestore",
            "bluestore_block_create": "false",
            # A virtual disk often claims to be rotational.
            "bluestore_debug_enforce_settings": "ssd",
            "osd_op_num_shards": 8,
            "osd_op_num_threads_per_shard": 2,
            "rbd_cache": "false",
            **{f"debug_{name}": "0/0" for name in self.QUIET_SUBSYSTEMS.split()},
        }
        path = self.directory / "ceph.conf"
        lines = [f"{key} = {value}\n" for key, value in settings.items()]
        path.write_text("[global]\n" + "".join(lines))
        self.environment["CEPH_CONF"] = str(path)

    def get_fio_options(self, volume: Volume) -> FioOptions:
        return {"ioengine": "rbd", "pool": "rbd", "rbdname": volume.name}

    def are_osds_up(self) -> bool:
        status = json.loads(self.run_tool("ceph", "osd", "stat", "--format=json"))
        return bool(status["num_up_osds"] == REPLICA_COUNT)

    def run_tool(self, *command: object) -> str:
        return run_command(*command, environment=self.environment)


class Vitastor(System):
    """etcd, one monitor and three OSDs, without checksums."""

    can_trim = False

    def __init__(self, name: str, binary_directory: Path, mode: str) -> None:
        super().__init__(name)
        self.binaries = binary_directory.resolve()
        self.mode = mode
        self.needs_client_sync = mode == "fsync"
        self.engine = self.binaries / "libfio_vitastor.so"
        self.fio_environment = {"LD_PRELOAD": str(self.engine)}

    def get_version(self) -> str:
        package = json.loads((self.binaries / "mon/package.json").read_text())
        return f"Vitastor {package['version']}, {self.mode}"

    def get_config_path(self) -> Path:
        return self.directory / "vitastor.conf"

    def start(self, cleanup: ExitStack, volumes: list[Volume]) -> None:
        immediate_commit = "none" if self.needs_client_sync else "all"
        config = {
            "etcd_address": self.start_etcd(cleanup),
            "bind_address": "127.0.0.1",
            "enable_prometheus": False,
            "use_rdma": False,
        }
        durability = ["--immediate_commit", immediate_commit]
        if not self.needs_client_sync:
            durability += ["--data_io", "directsync", "--disable_data_fsync", "true"]
        self.get_config_path().write_text(json.dumps(config))
        config_options = ["--config_path", self.get_config_path()]
        monitor = self.binaries / "mon/mon-main.js"
        self.start_server(cleanup, "mon", "node", monitor, *config_options)

        def start_osd(number: int) -> None:
            device = self.prepare_device(number - 1, volumes)
            layout_tool = [self.binaries / "vitastor-disk", "simple-offsets"]
            layout = json.loads(run_command(*layout_tool, device, "--format", "json"))
            options = {"osd_num": number, **layout}
            words = [word for k, v in options.items() for word in (f"--{k}", v)]
            words += durability
            osd = self.binaries / "vitastor-osd"
            self.start_server(cleanup, f"osd{number}", osd, *config_options, *words)

        run_in_parallel(start_osd, range(1, REPLICA_COUNT + 1))
        pool_options = (
            f"--pg_size {REPLICA_COUNT} --pg_minsize {REPLICA_COUNT} --failure_domain osd "
            f"--pg_count {PLACEMENT_GROUP_COUNT} --immediate_commit {immediate_commit}"
        )
        create_pool = ["create-pool", "pool", *pool_options.split()]
        wait_until("the OSDs can hold a pool", lambda: bool(self.run_cli(*create_pool)))
        run_in_parallel(self.create_volume, volumes)
        wait_until("the pool is active", lambda: self.is_healthy(volumes))

    def create_volume(self, volume: Volume) -> None:
        self.run_cli("create", "-s", f"{volume.size_mib}M", volume.name)

    def delete_volume(self, volume: Volume) -> None:
        self.run_cli("rm", volume.name)

    def create_snapshot(self, volume: Volume) -> None:
        self.run_cli("snap-create", f"{volume.name}@{SNAPSHOT_NAME}")

    def clone_snapshot(self, parent: Volume, clone: Volume) -> None:
        self.run_cli("create", "--parent", f"{parent.name}@{SNAPSHOT_NAME}", clone.name)

    def start_etcd(self, cleanup: ExitStack) -> str:
        client_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in "ab")
        self.start_server(
            cleanup,
            "etcd",
            "etcd",
            f"--data-dir={self.directory / 'etcd'}",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
            "--max-txn-ops=100000",
        )
        health = ["etcdctl", f"--endpoints={client_url}", "endpoint", "health"]
        wait_until("etcd is up", lambda: run_command(*health) is not None)
        return client_url

    def get_fio_options(self, volume: Volume) -> FioOptions:
        return {
            "ioengine": self.engine,
            "conf": self.get_config_path(),
            "image": volume.name,
            "fsync": int(self.needs_client_sync),
        }

    def is_healthy(self, volumes: list[Volume]) -> bool:
        return self.get_status()["pg_states"] == {"active": PLACEMENT_GROUP_COUNT}

    def get_status(self) -> dict[str, object]:
        return dict(json.loads(self.run_cli("status", "--json")))

    def run_cli(self, *arguments: str) -> str:
        cli = self.binaries / "vitastor-cli"
        return run_command(cli, "--config_path", self.get_config_path(), *arguments)


class Files(System):
    """fio on one plain file for each volume: the disk's own limit."""

    role = "reference"
    can_trim = False

    def get_version(self) -> str:
        return "O_DIRECT and O_DSYNC files"

    def start(self, cleanup: ExitStack, volumes: list[Volume]) -> None:
        (self.directory / "volumes").mkdir()
        run_in_parallel(self.create_volume, volumes)

    def create_volume(self, volume: Volume) -> None:
        self.get_path(volume).touch()
        os.truncate(self.get_path(volume), volume.size_mib * MIB)

    def delete_volume(self, volume: Volume) -> None:
        self.get_path(volume).unlink()

    def get_path(self, volume: Volume) -> Path:
        return self.directory / "volumes" / volume.name

    def get_fio_options(self, volume: Volume) -> FioOptions:
        filename = str(self.get_path(volume)).replace(":", "\\:")
        return {"ioengine": "libaio", "filename": filename, "sync": "dsync"}


class Nbdkit(Files):
    """The same files behind nbdkit, which treats each write as FUA."""

    can_trim = True

    def get_version(self) -> str:
        return run_command("nbdkit", "--version").strip()

    def start(self, cleanup: ExitStack, volumes: list[Volume]) -> None:
        super().start(cleanup, volumes)
        pid_path = self.directory / "nbdkit.pid"
        options = ["--foreground", "--pidfile", pid_path, "--filter=fua"]
        plugin = ["file", f"dir={self.directory / 'volumes'}", "fuamode=force"]
        socket = ["--unix", self.directory / "nbd.sock"]
        self.start_server(cleanup, "nbdkit", "nbdkit", *options, *socket, *plugin)
        wait_until("nbdkit listens", pid_path.exists)

    def get_fio_options(self, volume: Volume) -> FioOptions:
        socket = quote(str(self.directory / "nbd.sock"))
        return {"ioengine": "nbd", "uri": f"nbd+unix:///{volume.name}?socket={socket}"}
