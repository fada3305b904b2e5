"""Drives a cluster's processes, command line, admin API and NBD sockets, however it was set up."""

import dataclasses
import http.client
import json
import os
import re
import signal
import ssl
import threading
from pathlib import Path

from .blocks import BLOCK_SIZE, MIB, build_block, find_content, flip_bit
from .mapped_files import MAPPED_DIRECTORY, locate_address, read_maps
from .nbd_client import HandshakeRefused, NbdClient, NbdError
from .processes import (
    create_directory,
    get_program,
    is_closer_with_sockets,
    is_running,
    list_children,
    read_log,
    run_command,
    start_process,
)
from .verdicts import log_message, require_condition


def is_listening(path):
    """A Unix socket's file exists from `bind`, but connections are refused until `listen`."""
    unconnected = rf"(?m) 00000000 0001 01 +\d+ {re.escape(str(path))}$"
    return path.exists() and not re.search(
        unconnected, Path("/proc/net/unix").read_text()
    )


DEFAULT_SETTINGS = {"wal_size": "32MiB", "busy_poll": False}


def parse_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def format_table(table):
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())


@dataclasses.dataclass
class Node:
    arguments: list
    data_directory: Path
    state_directory: Path
    nbd_socket: Path
    peer_address: str
    admin_address: str = ""
    nbd_address: str = ""
    status_address: str = ""
    rack: str = ""
    pid: int = 0
    command_prefix: tuple = ()

    @property
    def mapped_directory(self):
        """Holds `wal`, `checkpoint-0` and `data-0`. Releases up to 0.2.0 have them in `data_directory`."""
        return self.data_directory / MAPPED_DIRECTORY


class Cluster:
    def __init__(self, program):
        self.program = get_program(program)
        self.directory = create_directory()
        self.config_path = self.directory / "qvol.toml"
        self.nodes = {}
        # The volume that methods act on by default.
        self.volume_name = "disk"

    def edit_config(self, pattern, replacement):
        text, count = re.subn(pattern, replacement, self.config_path.read_text())
        assert count, f"{self.config_path} does not match {pattern!r}"
        self.config_path.write_text(text)

    def is_node_running(self, name):
        return is_running(self.nodes[name].pid)

    def start_nodes(self, *names, prefix=(), wait=True):
        """With `wait`, returns when the nodes are ready, as `systemctl start` does."""
        ready_counts = {name: read_log(name).count("is ready") for name in names}
        for name in names:
            node = self.nodes[name]
            command = [*node.command_prefix, *prefix, self.program, *node.arguments]
            node.pid = start_process(*command, log_name=name).pid

        def is_ready(name):
            assert self.is_node_running(name), f"{name} exited: {read_log(name)[-500:]}"
            return read_log(name).count("is ready") > ready_counts[name]

        if wait:
            require_condition(
                lambda: all(map(is_ready, names)), 60, f"the start of {names}", 0.02
            )

    def signal_nodes(self, number, *names):
        for name in names:
            if self.is_node_running(name):
                os.kill(self.nodes[name].pid, number)

    def stop_nodes(self, *names, number=signal.SIGTERM):
        children = [it for name in names for it in list_children(self.nodes[name].pid)]
        self.signal_nodes(number, *names)
        require_condition(
            lambda: (
                not any(map(self.is_node_running, names))
                and not any(map(is_closer_with_sockets, children))
            ),
            60,
            f"the exit of {names}",
            0.005,
        )

    def kill_nodes(self, *names):
        self.stop_nodes(*names, number=signal.SIGKILL)

    def restart_nodes(self, *names):
        self.stop_nodes(*names)
        self.start_nodes(*names)

    def upgrade_nodes(self, *names):
        self.program = get_program()
        self.restart_nodes(*names)

    def start_frontend(self, name, *arguments, **options):
        """Starts `qvol attach`, and returns its socket's path and its process."""
        path = self.directory / f"{name}.sock"
        path.unlink(missing_ok=True)
        process = self.start_cli(
            f"attach --socket {path}", *arguments, log_name=name, **options
        )
        require_condition(lambda: is_listening(path), 20, path, 0.02)
        return path, process

    def build_command(self, command, via=None):
        """With `via`, that node is the only seed."""
        path = self.config_path
        if via:
            seeds = f'seeds = ["{self.nodes[via].peer_address}"]'
            path = path.with_name(f"via-{via}.toml")
            # Another thread's command may be reading the file.
            temporary_path = path.with_suffix(f".{threading.get_native_id()}")
            temporary_path.write_text(
                re.sub(r"(?m)^seeds = .*$", seeds, self.config_path.read_text())
            )
            temporary_path.replace(path)
        return [self.program, "--config", path, *command.split()]

    def start_cli(self, command, *arguments, **options):
        return start_process(*self.build_command(command), *arguments, **options)

    def run_cli(self, command, via=None, **options):
        result = run_command(*self.build_command(command, via), **options)
        log_message(
            f"qvol {command}: returncode={result.returncode}\n{result.text[:3000]}"
        )
        return result

    def try_cli(self, command, **options):
        return self.run_cli(command, check=False, **options)

    def retry_cli(self, command, timeout=60, **options):
        """Returns the result of the attempt that succeeded."""

        def try_command():
            result = self.try_cli(command, **options)
            return result.returncode == 0 and result

        return require_condition(try_command, timeout, command, 1)

    def create_invitation(self, arguments):
        """Keeps the invitation, which holds a key, out of the log."""
        return run_command(*self.build_command(f"invite {arguments}")).stdout

    def query_json(self, command, via=None):
        """Returns an empty dictionary if the command prints nothing."""
        result = run_command(*self.build_command(command, via), "--json", check=False)
        return json.loads(result.stdout or "{}")

    def read_json(self, command):
        """Like `query_json`, but the command must succeed."""
        return json.loads(self.run_cli(f"{command} --json").stdout)

    def connect_api(self, name, credentials_directory=None, timeout=120):
        directory = credentials_directory or self.directory / "credentials/admin"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(directory / "ca-cert.pem")
        context.load_cert_chain(directory / "cert.pem", directory / "key.pem")
        return http.client.HTTPSConnection(
            self.nodes[name].admin_address, context=context, timeout=timeout
        )

    def call_api(
        self, method, path, body=None, via="node1", credentials_directory=None
    ):
        """Returns the HTTP status and the body, which is decoded if its type is JSON."""
        connection = self.connect_api(via, credentials_directory)
        text = None if body is None else json.dumps(body)
        connection.request(method, path, text, {"Content-Type": "application/json"})
        response = connection.getresponse()
        is_json = response.headers.get_content_type() == "application/json"
        return response.status, json.load(response) if is_json else response.read()

    def get_metrics(self, name):
        connection = http.client.HTTPConnection(
            self.nodes[name].status_address, timeout=10
        )
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
        return {series: float(value) for series, value in samples}

    def search_logs(self, pattern):
        lines = (line for name in self.nodes for line in read_log(name).splitlines())
        return [line for line in lines if re.search(pattern, line)]

    def wait_for_hosts(self, expected_count=None):
        def count_hosts():
            hosts = self.query_json("status").get("hosts", [])
            return sum(host["state"] == "up" for host in hosts)

        expected_count = expected_count or len(self.nodes)
        require_condition(
            lambda: count_hosts() >= expected_count, 60, f"{expected_count} hosts"
        )

    def get_host(self, name):
        return next(
            (host for host in self.query_json("host list") if host["name"] == name), {}
        )

    def get_reconciler(self, via=None):
        return require_condition(
            lambda: self.query_json("status", via)["store"]["reconciler"],
            40,
            "a reconciler",
        )

    def list_problem_kinds(self):
        return [problem["kind"] for problem in self.query_json("status")["problems"]]

    def create_volume(
        self, name="disk", nodes=("node1", "node2", "node3"), size="1GiB", options=""
    ):
        """Returns the volume's id."""
        command = f"volume create {name} --size {size} --nodes {','.join(nodes)} --json {options}"
        return json.loads(run_command(*self.build_command(command)).stdout)["id"]

    def select_volume(self, name):
        return self.volume_name if name is None else name

    def try_recover_volume(self, options="", **cli_options):
        """If that creates a volume, it becomes the default one. Returns the command's result."""
        command = f"volume recover {self.volume_name} --yes {options}"
        result = self.try_cli(command, **cli_options)
        if match := re.search(r"Copying (\S+) to other hosts", result.text):
            self.volume_name = match[1]
        return result

    def recover_volume(self, options="", **cli_options):
        """Retries until it succeeds. Returns the new volume's name, which becomes the default."""
        require_condition(
            lambda: self.try_recover_volume(options, **cli_options).returncode == 0,
            60,
            f"the recovery of {self.volume_name}",
            1,
        )
        return self.volume_name

    def show_volume(self, name=None, via=None):
        return self.query_json(f"volume show {self.select_volume(name)}", via)

    def list_replica_hosts(self, name=None):
        return sorted(replica["node"] for replica in self.show_volume(name)["replicas"])

    def wait_until_healthy(self, name=None, controller=None, via=None):
        name = self.select_volume(name)

        def is_healthy():
            volume = self.show_volume(name, via)
            return volume.get("state") == "healthy" and controller in (
                None,
                volume["controller"],
            )

        require_condition(
            is_healthy, 80, f"{name} to be healthy with controller={controller}"
        )

    def get_qemu_arguments(self, options="", name=None):
        name = self.select_volume(name)
        return self.query_json(f"volume uri {name} {options}")["qemu_arguments"]

    def get_uri(self, name, export=None):
        export = self.select_volume(export)
        return f"nbd+unix:///{export}?socket={self.nodes[name].nbd_socket}"

    def get_tcp_address(self, name):
        return parse_address(self.nodes[name].nbd_address)

    def connect_client(self, name="node1", export=None, timeout=30):
        return NbdClient(
            self.nodes[name].nbd_socket, self.select_volume(export), timeout
        )

    def connect_at_controller(self, name="node1", export=None):
        """Writes the last block through the node, which moves the controller and the reads there."""
        export = self.select_volume(export)
        client = self.connect_client(name, export, 60)
        client.write(client.size - 4096, b"x" * 4096)
        self.wait_until_healthy(export.split("@")[0], controller=name)
        return client

    def fill_volume(self, name, mib_count, export=None):
        data = os.urandom(MIB)
        with self.connect_client(name, export) as client:
            for index in range(mib_count):
                client.write(index * MIB, data)

    def write_block(self, name, label="data", export=None, index=0):
        with self.connect_client(name, export) as client:
            client.write_block(index, label)

    def try_client(self, name, export, timeout, function):
        """Returns the result of `function` on a new connection, or how that failed."""
        try:
            with self.connect_client(name, export, timeout) as client:
                return function(client)
        except TimeoutError:
            return "timeout"
        except HandshakeRefused as error:
            return f"refused: {error}"
        except NbdError as error:
            return str(error)

    def try_read_label(self, name, export=None, timeout=30, index=0):
        return self.try_client(
            name, export, timeout, lambda client: client.read_label(index)
        )

    def try_write_block(self, name, export=None, timeout=30, index=0):
        return self.try_client(
            name, export, timeout, lambda client: client.try_write_block(index)
        )

    def list_block_files(self, name):
        directory = self.nodes[name].data_directory
        return [*directory.glob("*.blocks-?"), *directory.glob("**/data-0")]

    def list_files(self, *names):
        directories = (self.nodes[name].data_directory for name in names)
        return [path for it in directories for path in it.rglob("*") if path.is_file()]

    def run_pin_command(self, name, command="pin", **options):
        """Runs `qvol pin` or `qvol unpin` for a node. run.py unpins what is left."""
        arguments = [
            it for it in self.nodes[name].arguments if it != "--format-if-empty"
        ]
        arguments[arguments.index("node")] = command
        return run_command(self.program, *arguments, **options)

    def pin_disks(self):
        for name in self.nodes:
            self.run_pin_command(name)

    def find_leaf(self, name, index=0):
        """Returns the path and the offset of the leaf for block `index` of the node's only replica."""
        directory = self.nodes[name].data_directory
        [replica_map] = read_maps(directory)
        *_, leaf = (it for it in replica_map.leaves if it.first_block <= index)
        return locate_address(directory, leaf.address)

    def corrupt_leaf(self, name, index=0):
        path, offset = self.find_leaf(name, index)
        flip_bit(path, offset + BLOCK_SIZE - 1)
        return path, offset

    def find_block(self, name, label="data", index=0):
        """Waits for the block's write-back, and returns its path and offset."""
        block = build_block(label, index)
        return require_condition(
            lambda: find_content(self.list_block_files(name), block),
            30,
            f"block {label} {index} on {name}",
        )

    def corrupt_block(self, name, label="data", index=0):
        flip_bit(*self.find_block(name, label, index))
