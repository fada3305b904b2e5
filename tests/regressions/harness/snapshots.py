"""A volume and its snapshots, beside a model of their contents."""

import os

from .blocks import BLOCK_SIZE, MIB
from .nbd_client import TRIM
from .verdicts import check_promise


def read_export(cluster, export, node="node1"):
    with cluster.connect_client(node, export) as client:
        offsets = range(0, client.size, MIB)
        return b"".join(client.read(it, min(MIB, client.size - it)) for it in offsets)


class ModelledVolume:
    """The volume `disk`. Its last block belongs to `Cluster.connect_at_controller`."""

    def __init__(self, cluster, size):
        cluster.create_volume(size=f"{size}B")
        self.cluster = cluster
        self.content = bytearray(size)
        self.snapshots = {}
        self.client = None
        self.connect_writer("node1")

    def connect_writer(self, node):
        """Moves the controller, and so the reads, to `node`."""
        self.disconnect_writer()
        self.client = self.cluster.connect_at_controller(node)
        self.content += bytes(self.client.size - len(self.content))
        self.content[-BLOCK_SIZE:] = b"x" * BLOCK_SIZE

    def disconnect_writer(self):
        if self.client:
            self.client.disconnect()
            self.client.close()
        self.client = None

    def write_data(self, offset, data):
        self.client.write(offset, data)
        self.content[offset : offset + len(data)] = data

    def write_random(self, offset, length):
        for start in range(offset, offset + length, MIB):
            self.write_data(start, os.urandom(min(MIB, offset + length - start)))

    def trim_range(self, offset, length):
        self.client.complete_requests([(TRIM, offset, length)])
        self.content[offset : offset + length] = bytes(length)

    def create_snapshot(self, name):
        report = self.cluster.read_json(f"snapshot create disk {name}")
        self.snapshots[name] = bytes(self.content)
        return report

    def delete_snapshot(self, name):
        self.cluster.run_cli(f"snapshot delete disk {name}")
        del self.snapshots[name]

    def check_snapshots(self, node="node1"):
        listed = [it["name"] for it in self.cluster.read_json("snapshot list disk")]
        wrong_names = [
            name
            for name, expected in self.snapshots.items()
            if read_export(self.cluster, f"disk/{name}", node) != expected
        ]
        check_promise(
            listed == list(self.snapshots) and not wrong_names,
            f"through {node}, {listed=} and {wrong_names=}",
        )

    def check_replicas(self):
        for node in self.cluster.list_replica_hosts():
            self.connect_writer(node)
            self.check_snapshots(node)
