"""The faults of the migration matrices. The source is on node4, and the destination on node5."""

import itertools
import signal
import time

from harness.guests import (
    NBD_PORT,
    SHORT_WRITER_WAIT,
    TRANSPORTS,
    change_boot_id,
    get_host,
    reset_connections,
    start_cluster,
)
from harness.network import (
    Proxy,
    list_isolation_rules,
    restart_with_own_group,
    set_firewall_rules,
)

SOURCE, DESTINATION = "node4", "node5"
TCP_FAULTS = ("reset", "proxy")


def list_variants(steps, faults):
    combinations = itertools.product(steps, faults, TRANSPORTS)
    return [
        f"{step}.{fault}.{transport}"
        for step, fault, transport in combinations
        if transport == "tcp" or fault not in TCP_FAULTS
    ]


class Fault:
    """Owns a cluster in which the source and the destination are separate machines.

    `crash` kills both of their nodes, and `partition` cuts both off. `takeover` pauses the
    controller until another has served, so that every connection stays open.
    `reset` resets their clients' connections, and `proxy` closes them in order, as an exit does.
    """

    def __init__(self, kind):
        self.kind, self.proxies, self.killed_nodes = kind, {}, ()
        self.cluster = start_cluster(5, {"wal_size": "8MiB", **SHORT_WRITER_WAIT})
        self.group_ids = {}
        for node in (SOURCE, DESTINATION):
            change_boot_id(self.cluster, node)
            self.group_ids[node] = restart_with_own_group(self.cluster, node)
            if kind == "proxy":
                host = get_host(node)
                self.proxies[node] = Proxy((host, NBD_PORT), (host, NBD_PORT + 1))

    def route_arguments(self, arguments):
        """Makes the QEMU options of SOURCE or DESTINATION use the proxy, if there is one."""
        port = NBD_PORT + bool(self.proxies)
        return [it.replace(f"port={NBD_PORT}", f"port={port}") for it in arguments]

    def inject(self, nodes=(SOURCE, DESTINATION)):
        cluster = self.cluster
        if self.kind == "takeover":
            controller = cluster.show_volume()["controller"]
            cluster.signal_nodes(signal.SIGSTOP, controller)
            with cluster.connect_client(
                "node2" if controller == "node1" else "node1"
            ) as client:
                client.read_label(1)
            cluster.signal_nodes(signal.SIGCONT, controller)
        elif self.kind == "crash":
            self.killed_nodes = nodes
            cluster.kill_nodes(*nodes)
        elif self.kind == "partition":
            set_firewall_rules(
                *itertools.chain.from_iterable(
                    list_isolation_rules(cluster, it, self.group_ids[it])
                    for it in nodes
                ),
                hook="output",
            )
        elif self.kind == "reset":
            for node in nodes:
                reset_connections(node)
        elif self.kind == "proxy":
            for node in nodes:
                self.proxies[node].close_connections()
        # The nodes notice a close within this time.
        time.sleep(0.5)

    def end(self):
        set_firewall_rules()
        self.cluster.start_nodes(*self.killed_nodes)
        self.cluster.wait_for_hosts()
