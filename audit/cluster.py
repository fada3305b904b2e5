"""A local cluster and its `qvol attach` processes, driven through the documented commands."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from network import Network

NODES = [f"node{number}" for number in range(1, 6)]
ATTACH_FRONTENDS = ["attach1", "attach2"]
# The node at which each `qvol attach` prefers its controllers.
ATTACH_NODES = dict(zip(ATTACH_FRONTENDS, NODES[1:]))
FRONTENDS = NODES + ATTACH_FRONTENDS
DUPLICATE = "duplicate"
BACKGROUND_VOLUMES = [f"background-{node}" for node in NODES]
GROUP_IDS = {name: 61000 + index for index, name in enumerate(FRONTENDS)}
# A small WAL wraps often, and a short delay lets faults start replacements.
REPLACE_DELAY_SECONDS = 6
PAUSE_TIMEOUT_SECONDS = 30
SETTINGS = [
    "wal_size=16MiB",
    f"replace_delay={REPLACE_DELAY_SECONDS}s",
    'nbd_allowed_networks=["127.0.0.0/8"]',
]


def is_thread_runnable(task_directory: Path) -> bool:
    """A thread that waits for a disk, in the state D, stops before it leaves the kernel."""
    with suppress(FileNotFoundError, ProcessLookupError):
        return (task_directory / "stat").read_text().rpartition(") ")[2][0] in "RS"
    return False


class Cluster:
    def __init__(self, binary: Path, directory: Path, network: Network | None) -> None:
        self.binary = binary
        # What each process runs, and starts again with. `binary` runs the commands.
        self.installed_binaries = dict.fromkeys(FRONTENDS, binary)
        self.directory = directory
        self.network = network
        self.environment = os.environ | {"QVOL_CONFIG": str(directory / "qvol.toml")}
        self.frontend_processes: dict[str, subprocess.Popen[bytes]] = {}
        self.background_process: subprocess.Popen[bytes] | None = None
        self.volumes: list[str] = []
        self.nodes: dict[str, Any] = {}

    def run_command(
        self, *arguments: str, group_id: int | None = None, binary: Path | None = None
    ) -> str:
        command = [str(binary or self.binary), *arguments]
        result = subprocess.run(
            command,
            env=self.environment,
            group=group_id,
            capture_output=True,
            text=True,
            check=False,
        )
        if result.returncode != 0:
            raise CommandError(f"qvol {' '.join(arguments)}: {result.stderr.strip()}")
        return result.stdout

    def start(self, settings: list[str]) -> None:
        options = [f"--set={setting}" for setting in SETTINGS + settings]
        self.run_command(
            "dev", "up", "--dir", str(self.directory), "--store", "etcd", *options
        )
        self.nodes = self.get_node_statuses()
        if self.network:
            self.run_command("dev", "node", "kill", *NODES)
            for node in NODES:
                self.start_node(node)
        for name, node in ATTACH_NODES.items():
            self.start_frontend(
                name, ["attach", "--socket", self.get_socket(name), "--node", node]
            )

    def start_frontend(self, name: str, arguments: list[str]) -> None:
        """Starts a process that `qvol dev` does not manage, and waits for its socket."""
        with (self.directory / "logs" / f"{name}.log").open("a") as log:
            self.frontend_processes[name] = subprocess.Popen(
                [self.binary, *arguments],
                env=self.environment,
                group=self.get_group_id(name),
                stdout=log,
                stderr=log,
            )
        while not Path(self.get_socket(name)).exists():
            if self.frontend_processes[name].poll() is not None:
                raise CommandError(f"{name} exited; see its log")
            time.sleep(0.05)

    def start_background_load(self, rate: int) -> None:
        """Loads all nodes through unrecorded volumes, at a rate that the recorder cannot reach."""
        for volume in BACKGROUND_VOLUMES:
            self.create_volume(volume, "64MiB")
        uris = map(self.get_uri, NODES, BACKGROUND_VOLUMES)
        options = f"--overwrite --rate {rate} --read-percent 20 --reconnect fast --duration 24h"
        with (self.directory / "logs" / "background.log").open("w") as log:
            self.background_process = subprocess.Popen(
                [self.binary, "bench", *uris, *options.split()], stdout=log, stderr=log
            )

    def stop_background_load(self) -> None:
        if self.background_process:
            self.background_process.kill()
            self.background_process.wait()

    def stop(self) -> None:
        self.stop_background_load()
        for process in self.frontend_processes.values():
            process.kill()
            process.wait()
        self.run_command("dev", "down")

    def try_command(self, *arguments: str) -> bool:
        try:
            self.run_command(*arguments)
        except CommandError:
            return False
        return True

    def get_node_statuses(self) -> dict[str, Any]:
        return {
            n["name"]: n for n in json.loads(self.run_command("dev", "status"))["nodes"]
        }

    def get_pids(self) -> dict[str, int]:
        """Returns the running processes only."""
        pids = {name: node["pid"] for name, node in self.get_node_statuses().items()}
        pids |= {
            name: p.pid
            for name, p in self.frontend_processes.items()
            if p.poll() is None
        }
        return {name: pid for name, pid in pids.items() if pid}

    def read_binary(self, frontend: str) -> Path:
        """Returns the kernel's link to the program that `frontend` runs."""
        return Path(f"/proc/{self.get_pids()[frontend]}/exe")

    def get_group_id(self, frontend: str) -> int | None:
        return GROUP_IDS.get(frontend) if self.network else None

    def get_socket(self, frontend: str) -> str:
        if frontend in NODES:
            return str(self.nodes[frontend]["nbd_socket"])
        return str(self.directory / f"{frontend}.sock")

    def get_uri(self, frontend: str, export: str, is_local: bool = False) -> str:
        """`is_local` selects a node's Unix socket instead of its TCP port."""
        if frontend in NODES and not is_local:
            return f"nbd://{self.nodes[frontend]['nbd_address']}/{export}"
        return f"nbd+unix:///{export}?socket={self.get_socket(frontend)}"

    def create_volume(self, name: str, size: str) -> None:
        self.run_command("volume", "create", name, "--size", size)
        self.volumes.append(name)

    def get_volume(self, name: str) -> Any:
        return json.loads(self.run_command("volume", "show", name, "--json"))

    def get_data_directory(self, node: str) -> Path:
        return Path(self.nodes[node]["data_dir"])

    def list_files(self, node: str) -> list[Path]:
        return list(self.get_data_directory(node).rglob("*"))

    def start_node(self, node: str) -> None:
        self.run_command(
            "dev",
            "node",
            "start",
            node,
            group_id=self.get_group_id(node),
            binary=self.installed_binaries[node],
        )

    @contextmanager
    def run_store(self) -> Iterator[None]:
        self.run_command("dev", "store", "restore")
        yield
        self.run_command("dev", "store", "kill")

    @contextmanager
    def run_duplicate(self, node: str) -> Iterator[None]:
        """Runs the frontend DUPLICATE: a second `node`, with an empty disk and other ports."""
        directory = self.directory / DUPLICATE
        host = self.nodes[node]["peer_address"].partition(":")[0]
        settings = {
            "data_directory": directory / "data",
            "state_directory": directory / "state",
            "nbd_socket": self.get_socket(DUPLICATE),
        }
        listeners = ["peer_listen", "admin_listen", "status_listen", "nbd_listen"]
        # The cluster has its own loopback address, and its ports are above these.
        section = [f'{key} = "{host}:{7400 + i}"' for i, key in enumerate(listeners)]
        section += [f'{key} = "{path}"' for key, path in settings.items()]
        shared = (self.directory / "qvol.toml").read_text().partition("[hosts.")[0]
        config = self.directory / f"{DUPLICATE}.toml"
        config.write_text("\n".join([f"{shared}[hosts.{node}]", *section]))
        options = [
            "--format-if-empty",
            "--credentials",
            self.nodes[node]["credentials_dir"],
        ]
        self.start_frontend(DUPLICATE, ["node", "--config", str(config), *options])
        yield
        process = self.frontend_processes.pop(DUPLICATE)
        process.kill()
        process.wait()
        shutil.rmtree(directory)
        Path(self.get_socket(DUPLICATE)).unlink()

    def send_signal(self, frontend: str, number: signal.Signals) -> None:
        os.kill(self.get_pids()[frontend], number)

    def pause_process(self, frontend: str) -> None:
        """Returns once no thread can answer. SIGSTOP acts only when one of them has run to take it."""
        pid = self.get_pids()[frontend]
        os.kill(pid, signal.SIGSTOP)
        tasks = Path(f"/proc/{pid}/task")
        deadline = time.monotonic() + PAUSE_TIMEOUT_SECONDS
        while any(map(is_thread_runnable, tasks.iterdir())):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{frontend} still runs after SIGSTOP")
            time.sleep(0.001)

    def cut_links(
        self, side: list[str], other_side: list[str], replace: bool = False
    ) -> None:
        self.drop_connections([(side, other_side), (other_side, side)], replace)

    def drop_connections(
        self, directions: list[tuple[list[str], list[str]]], replace: bool = False
    ) -> None:
        """Drops the connections that each (sources, targets) dials from sources to targets."""
        assert self.network
        pairs = (
            (GROUP_IDS[source], int(self.nodes[target]["peer_address"].split(":")[1]))
            for sources, targets in directions
            for source in sources
            for target in targets
            if target in NODES and target != source
        )
        self.network.drop_connections(pairs, replace)


class CommandError(Exception):
    pass
