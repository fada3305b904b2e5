"""Firewall rules, rate limits and proxies in the case's network namespace."""

import contextlib
import socket
import threading
import time

from .cluster import parse_address
from .processes import run_command, start_thread

FIRST_GROUP_ID = 54000


def set_firewall_rules(*rules, hook="input"):
    """Atomically replaces all rules."""
    lines = [
        "table inet faults",
        "delete table inet faults",
        "table inet faults {",
        "chain rules {",
    ]
    lines += [f"type filter hook {hook} priority 0;", *rules, "}", "}", ""]
    run_command("nft", "-f", "-", input="\n".join(lines))


def restart_with_own_group(cluster, name):
    """Returns the node's new group id, by which a rule matches its outgoing packets."""
    group_id = FIRST_GROUP_ID + list(cluster.nodes).index(name)
    cluster.nodes[name].command_prefix += (
        "setpriv",
        "--regid",
        group_id,
        "--clear-groups",
    )
    cluster.restart_nodes(name)
    return group_id


def format_ports(addresses):
    return (
        "{ " + ", ".join(str(parse_address(address)[1]) for address in addresses) + " }"
    )


def list_isolation_rules(cluster, name, group_id, other_addresses=()):
    """They drop the node's peer traffic in both directions, and its traffic to `other_addresses`."""
    ports = format_ports(
        [*(node.peer_address for node in cluster.nodes.values()), *other_addresses]
    )
    own_port = parse_address(cluster.nodes[name].peer_address)[1]
    return [
        f"meta skgid {group_id} tcp dport {ports} drop",
        f"tcp dport {own_port} drop",
        f"tcp sport {own_port} drop",
    ]


def isolate_node(*arguments, **options):
    set_firewall_rules(*list_isolation_rules(*arguments, **options), hook="output")


def limit_egress_rates(group_ids, rate):
    commands, rules = ["qdisc add dev lo root handle 1: htb"], []
    for number, group_id in enumerate(group_ids, 1):
        commands.append(
            f"class add dev lo parent 1: classid 1:{number} htb rate {rate} burst 1m cburst 1m quantum 65536"
        )
        rules.append(f'meta skgid {group_id} meta priority set "1:{number}"')
    run_command("tc", "-batch", "-", input="\n".join(commands))
    set_firewall_rules(*rules, hook="output")


class ProxiedConnection:
    """While `is_forwarding` is clear, the kernel still acknowledges data, and nothing is passed on."""

    def __init__(self, proxy, client, server):
        self.proxy, self.sockets = proxy, (client, server)
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        self.byte_counts, self.is_closed, self.close_delay = [0, 0], False, 0

    def forward_bytes(self, direction):
        source, target = self.sockets[direction], self.sockets[1 - direction]
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if direction == 0:
                    self.proxy.on_client_data(self)
                self.is_forwarding.wait()
                self.byte_counts[direction] += len(data)
                target.sendall(data)
        self.is_forwarding.wait()
        time.sleep(self.close_delay)
        self.close_sockets()

    def close_sockets(self):
        self.is_closed = True
        for endpoint in self.sockets:
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)


class Proxy:
    def __init__(self, target, address=("127.0.0.1", 0)):
        self.target, self.connections = target, []
        self.on_client_data = lambda connection: None
        self.listener = socket.create_server(address)
        self.address = self.listener.getsockname()
        start_thread(self.accept_connections)

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                connection = ProxiedConnection(
                    self, client, socket.create_connection(self.target)
                )
            except OSError:
                client.close()
                continue
            self.connections = [*self.list_open_connections(), connection]
            for direction in (0, 1):
                start_thread(connection.forward_bytes, direction)

    def close_connections(self):
        for connection in self.connections:
            connection.close_sockets()

    def list_open_connections(self):
        return [
            connection for connection in self.connections if not connection.is_closed
        ]


def restart_behind_proxies(cluster):
    """Puts a proxy in front of each peer and admin port. Returns the peer ports' proxies by node."""
    cluster.stop_nodes(*cluster.nodes)
    public_host, private_host = (
        parse_address(cluster.nodes["node1"].peer_address)[0],
        "127.0.0.2",
    )

    def start_proxy(address):
        return Proxy((private_host, parse_address(address)[1]), parse_address(address))

    proxies = {
        name: start_proxy(node.peer_address) for name, node in cluster.nodes.items()
    }
    for node in cluster.nodes.values():
        start_proxy(node.admin_address)
    cluster.edit_config(
        rf'(peer|admin)_listen = "{public_host}', rf'\1_listen = "{private_host}'
    )
    cluster.edit_config(r"\[node\]\n", f'[node]\nadvertise_host = "{public_host}"\n')
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    return proxies
