"""A cluster in which each machine has a network namespace. The case's own is their router."""

import os
import time
from pathlib import Path

from .cluster import DEFAULT_SETTINGS, Cluster, Node, format_table
from .network import set_firewall_rules
from .processes import run_command, start_process

ROUTER_HOST = "10.66.255.1"
ETCD_URL = f"http://{ROUTER_HOST}:2379"


def run_ip_commands(*commands, namespace=None):
    run_command(
        "ip",
        *(["-n", namespace] if namespace else []),
        "-batch",
        "-",
        input="\n".join(commands),
    )


def build_namespace_prefix(name):
    return ("nsenter", f"--net=/run/netns/{name}")


class RoutedCluster(Cluster):
    """The machines are node1 to nodeN, and `spare`, which runs nothing."""

    def __init__(
        self,
        node_count=3,
        settings=None,
        has_names=False,
        is_dual_stack=False,
        late_nodes=(),
    ):
        super().__init__("QVOL")
        names = [f"node{index + 1}" for index in range(node_count)]
        self.addresses = {
            name: f"10.66.0.{index + 1}" for index, name in enumerate([*names, "spare"])
        }
        self.ipv6_addresses = {
            name: f"2001:db8::{index + 1}"
            for index, name in enumerate(names)
            if is_dual_stack
        }
        self.create_network()
        hosts = {name: name if has_names else self.addresses[name] for name in names}
        for name, host in hosts.items():
            directory = self.directory / name
            self.nodes[name] = Node(
                [
                    "--config",
                    self.config_path,
                    "node",
                    "--format-if-empty",
                    "--credentials",
                    directory / "credentials",
                ],
                directory / "data",
                directory / "state",
                directory / "nbd.sock",
                f"{host}:7400",
                status_address=f"{host}:7402",
                command_prefix=build_namespace_prefix(name),
            )
        self.create_credentials()
        text = format_table(
            {"seeds": [node.peer_address for node in self.nodes.values()][:3]}
        )
        text += "[store]\n" + format_table({"kind": "etcd", "endpoints": [ETCD_URL]})
        text += "[node]\n" + format_table(
            {"status_listen": "0.0.0.0:7402", **DEFAULT_SETTINGS, **(settings or {})}
        )
        for name, node in self.nodes.items():
            table = {
                key: str(getattr(node, key))
                for key in ("data_directory", "state_directory", "nbd_socket")
            }
            text += f"[hosts.{name}]\n" + format_table(
                table if has_names else {**table, "advertise_host": hosts[name]}
            )
        self.config_path.write_text(text)
        arguments = [
            "--listen-client-urls",
            ETCD_URL,
            "--advertise-client-urls",
            ETCD_URL,
        ]
        start_process(
            "etcd", "--data-dir", self.directory / "etcd", *arguments, log_name="etcd"
        )
        self.start_nodes(*(name for name in names if name not in late_nodes))
        self.wait_for_hosts(node_count - len(late_nodes))

    def create_network(self):
        os.makedirs("/run/netns", exist_ok=True)
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        run_ip_commands(f"address add {ROUTER_HOST}/32 dev lo")
        for name, address in self.addresses.items():
            run_command("ip", "netns", "add", name)
            run_ip_commands(
                f"link add {name} type veth peer name eth0 netns {name}",
                f"link set {name} up",
                f"route add {address}/32 dev {name}",
            )
            run_ip_commands(
                "link set lo up",
                "link set eth0 up",
                f"address add {address}/32 dev eth0",
                f"route add default via {ROUTER_HOST} dev eth0 onlink",
                namespace=name,
            )
        if self.ipv6_addresses:
            Path("/proc/sys/net/ipv6/conf/all/forwarding").write_text("1")
            for name, address in self.ipv6_addresses.items():
                run_ip_commands(
                    f"address add fe80::1/64 dev {name} nodad",
                    f"route add {address}/128 dev {name}",
                )
                run_ip_commands(
                    f"address add {address}/128 dev eth0 nodad",
                    "route add ::/0 via fe80::1 dev eth0",
                    namespace=name,
                )
            time.sleep(3)  # Duplicate address detection of the link-local addresses.
        self.write_hosts_file()
        databases = ("passwd", "group", "hosts", "protocols", "services")
        (self.directory / "nsswitch.conf").write_text(
            "".join(f"{it}: files\n" for it in databases)
        )
        # Only the case's mount namespace sees these files.
        for name in ("hosts", "nsswitch.conf"):
            run_command("mount", "--bind", self.directory / name, f"/etc/{name}")

    def write_hosts_file(self):
        """Keeps the file's length, so that a concurrent lookup never finds it empty."""
        lines = ["127.0.0.1 localhost"]
        lines += [
            f"{address:15} {name}"
            for name, address in [*self.addresses.items(), *self.ipv6_addresses.items()]
        ]
        path = self.directory / "hosts"
        path.touch()
        with open(path, "r+") as file:
            file.write("\n".join(lines) + "\n")

    def create_credentials(self):
        source = self.directory / "dev"
        run_command(
            self.program,
            "dev",
            "up",
            "--dir",
            source,
            "--nodes",
            len(self.nodes),
            "--set",
            "wal_size=16MiB",
        )
        run_command(self.program, "dev", "down", "--dir", source)
        (source / "credentials").rename(self.directory / "credentials")
        for name in self.nodes:
            os.renames(
                source / f"nodes/{name}/credentials",
                self.directory / name / "credentials",
            )

    def change_address(self, name, address):
        """The machine's name resolves to `address` at once. Its old address is silent."""
        old_address, self.addresses[name] = self.addresses[name], address
        run_ip_commands(
            f"route replace blackhole {old_address}/32",
            f"route replace {address}/32 dev {name}",
        )
        run_ip_commands(
            f"address del {old_address}/32 dev eth0",
            f"address add {address}/32 dev eth0",
            f"route replace default via {ROUTER_HOST} dev eth0 onlink",
            namespace=name,
        )
        self.write_hosts_file()

    def impair_paths(self, name, peers, action="drop"):
        """Replaces the router's rules with `action` between `name` and `peers`, in both directions."""
        ends = [(self.addresses[name], self.addresses[peer]) for peer in peers]
        ends += [pair[::-1] for pair in ends]
        set_firewall_rules(
            *(
                f"ip saddr {source} ip daddr {target} {action}"
                for source, target in ends
            ),
            hook="forward",
        )
