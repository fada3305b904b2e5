"""A cluster that `qvol dev up` sets up."""

import json
import sqlite3
from pathlib import Path

from .cluster import DEFAULT_SETTINGS, Cluster, Node
from .disks import LoopDisk
from .processes import run_command


class DevCluster(Cluster):
    """With `disk`, each of `disk_nodes` (default: all) has a LoopDisk of these options.

    A setting of None keeps the default of `qvol dev up`.
    """

    def __init__(
        self,
        node_count=3,
        settings=None,
        options="",
        program="QVOL",
        disk=None,
        disk_nodes=None,
    ):
        super().__init__(program)
        plain_tcp = {"nbd_allowed_networks": ["127.0.0.0/8"]}
        settings = {**DEFAULT_SETTINGS, **plain_tcp, **(settings or {})}
        settings = {key: it for key, it in settings.items() if it is not None}
        names = disk_nodes or [f"node{index + 1}" for index in range(node_count)]
        self.disks = {name: LoopDisk(**disk) for name in names if disk}
        for name, loop_disk in self.disks.items():
            settings[f"{name}.data_directory"] = str(loop_disk.mount_point)
        (self.directory / "logs").symlink_to(Path.cwd())
        arguments = ["--dir", self.directory, "--nodes", node_count, *options.split()]
        for key, value in settings.items():
            arguments += [
                "--set",
                f"{key}={value if isinstance(value, str) else json.dumps(value)}",
            ]
        layout = json.loads(
            run_command(self.program, "dev", "up", "--json", *arguments).stdout
        )
        self.store = layout["store"]
        keys = (
            "peer_address",
            "admin_address",
            "nbd_address",
            "status_address",
            "rack",
            "pid",
        )
        for node in layout["nodes"]:
            self.nodes[node["name"]] = Node(
                [
                    "--config",
                    self.config_path,
                    "node",
                    "--format-if-empty",
                    "--credentials",
                    node["credentials_dir"],
                ],
                Path(node["data_dir"]),
                self.directory / "state" / node["name"],
                Path(node["nbd_socket"]),
                **{key: node[key] for key in keys},
            )

    def wipe_node(self, name):
        assert not self.is_node_running(name)
        self.run_cli(f"dev node wipe {name}")

    def run_etcdctl(self, *arguments):
        return run_command(
            "etcdctl",
            f"--endpoints={self.store['endpoints'][0]}",
            f"--cacert={self.store['ca_file']}",
            f"--cert={self.store['certificate_file']}",
            f"--key={self.store['key_file']}",
            *arguments,
        )

    def back_up_store(self):
        """Returns connections to the SQLite store and to a copy of it."""
        store, backup = (
            sqlite3.connect(self.store["path"], timeout=30),
            sqlite3.connect(":memory:"),
        )
        store.backup(backup)
        return store, backup
