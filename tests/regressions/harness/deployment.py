"""A cluster that is set up as docs/deploy.md describes, with one directory for each machine."""

import os

from .cluster import DEFAULT_SETTINGS, Cluster, Node, format_table
from .processes import run_command, start_process
from .verdicts import require_condition

ETCD_URL = "http://127.0.0.1:2379"


def run_etcdctl(*arguments, **options):
    return run_command(
        "etcdctl",
        "--endpoints",
        ETCD_URL,
        *arguments,
        env={**os.environ, "ETCDCTL_API": "3"},
        **options,
    )


def read_store():
    """Returns the store's values by key, without the cluster's prefix."""
    lines = run_etcdctl("get", "--prefix", "/qvol/").stdout.splitlines()
    return {key.split("/", 3)[3]: value for key, value in zip(lines[::2], lines[1::2])}


class Deployment(Cluster):
    def __init__(self, node_count=3, settings=None, program="QVOL"):
        super().__init__(program)
        self.settings = {**DEFAULT_SETTINGS, **(settings or {})}
        # The machine that each host runs on.
        self.machines = {}
        for index in range(node_count):
            self.add_machine(f"node{index + 1}")
        self.start_etcd()
        self.seeds = [node.peer_address for node in self.nodes.values()][:3]
        self.run_cli(f"init --seeds {','.join(self.seeds)} --etcd {ETCD_URL}")
        self.write_config()
        for name in self.nodes:
            self.join_host(name)
        self.start_nodes(*self.nodes)
        self.wait_for_hosts()

    def add_machine(self, name, host=None):
        directory, port = self.directory / name, 7400 + 10 * len(self.nodes)
        self.machines[host or name] = name
        self.nodes[name] = Node(
            ["--config", directory / "qvol.toml", "node"],
            directory / "data",
            directory / "state",
            directory / "nbd.sock",
            *(f"127.0.0.1:{port + index}" for index in range(3)),
        )

    def write_config(self):
        text = format_table({"seeds": self.seeds})
        text += "[store]\n" + format_table({"kind": "etcd", "endpoints": [ETCD_URL]})
        text += "[node]\n" + format_table(
            {"data_directory": "data", "nbd_socket": "nbd.sock", **self.settings}
        )
        for host, machine in self.machines.items():
            node = self.nodes[machine]
            table = {
                "peer_listen": node.peer_address,
                "admin_listen": node.admin_address,
                "nbd_listen": node.nbd_address,
            }
            if machine != host:
                # Two machines do not share the default, which is in /dev/shm.
                table["runtime_directory"] = "runtime"
            text += f"[hosts.{host}]\n" + format_table(table)
        self.config_path.write_text(text)

    def build_host_command(self, host, command):
        return [
            self.program,
            "--config",
            self.directory / self.machines[host] / "qvol.toml",
            *command.split(),
        ]

    def join_host(self, host):
        run_command(
            *self.build_host_command(host, "join"), input=self.create_invitation(host)
        )

    def start_etcd(self):
        arguments = [
            "--listen-client-urls",
            ETCD_URL,
            "--advertise-client-urls",
            ETCD_URL,
        ]
        self.etcd = start_process(
            "etcd", "--data-dir", self.directory / "etcd", *arguments, log_name="etcd"
        )
        require_condition(
            lambda: run_etcdctl("get", "/", check=False).returncode == 0, 30, "etcd"
        )

    def stop_for_maintenance(self, host):
        self.retry_cli(f"host ok-to-stop {host}")
        self.stop_nodes(self.machines[host])
