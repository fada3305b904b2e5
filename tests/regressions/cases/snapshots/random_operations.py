"""Random snapshots, clones and backups under host faults, beside a model of every content."""

import itertools
import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE_ZEROES, NbdClient
from harness.processes import create_directory, run_command
from harness.verdicts import (
    BugShown,
    check_promise,
    log_message,
    register_case,
    wait_until,
)

SEED = int(os.environ.get("QVOL_SEED", "0"))
DURATION_SECONDS = int(os.environ.get("QVOL_SECONDS", "20"))
FAMILY_COUNT = 3
MAX_VOLUME_COUNT = 4
MAX_SNAPSHOT_COUNT = 5


@dataclass
class Model:
    name: str
    content: bytearray
    snapshots: dict[str, bytes] = field(default_factory=dict)
    # The snapshot that was last exported, and its file.
    backup: tuple | None = None


class Family:
    """The descendants of one snapshot. Each operation is repeated until it succeeds."""

    def __init__(self, cluster, socket_path, index, golden):
        self.cluster, self.socket_path = cluster, socket_path
        self.generator = random.Random(f"{SEED} {index}")
        self.names = (f"f{index}-{number}" for number in itertools.count())
        name = cluster.run_cli("volume clone base/golden first --generate-name").stdout
        self.volumes = [Model(name.strip(), bytearray(golden))]

    def get_uri(self, export):
        return f"nbd+unix:///{export}?socket={self.socket_path}"

    def check_export(self, export, expected):
        with NbdClient(self.socket_path, export, 60) as client:
            content = client.read(0, client.size)
        check_promise(content == expected, f"{export} is exact")
        extents = run_command("nbdinfo", "--map", "--json", self.get_uri(export)).stdout
        holes = (it for it in json.loads(extents) if it["type"] & 2)
        has_data = any(any(expected[it["offset"] :][: it["length"]]) for it in holes)
        check_promise(not has_data, f"{export} has no data in its holes")

    def check_volume(self, volume):
        self.check_export(volume.name, volume.content)
        for name, content in volume.snapshots.items():
            self.check_export(f"{volume.name}/{name}", content)

    def change_content(self, volume):
        with NbdClient(self.socket_path, volume.name, 60) as client:
            for command in self.generator.choices([None, TRIM, WRITE_ZEROES], k=8):
                length = self.generator.choice([512, BLOCK_SIZE, 20_480, 300_032])
                last_offset = len(volume.content) - length
                step = self.generator.choice([512, BLOCK_SIZE, last_offset])
                offset = self.generator.randrange(0, last_offset + 1, step)
                data = bytes(length) if command else self.generator.randbytes(length)
                if command:
                    client.complete_requests([(command, offset, length)])
                else:
                    client.write(offset, data)
                volume.content[offset : offset + length] = data

    def create_snapshot(self, volume):
        if len(volume.snapshots) == MAX_SNAPSHOT_COUNT:
            self.delete_snapshot(volume)
        name = next(self.names)
        self.cluster.retry_cli(f"snapshot create {volume.name} {name} --if-not-exists")
        volume.snapshots[name] = bytes(volume.content)
        return name

    def choose_snapshot(self, volume):
        names = list(volume.snapshots) or [self.create_snapshot(volume)]
        return self.generator.choice(names)

    def delete_snapshot(self, volume):
        name = self.choose_snapshot(volume)
        self.cluster.retry_cli(f"snapshot delete {volume.name} {name} --if-exists")
        del volume.snapshots[name]

    def revert_volume(self, volume):
        name = self.choose_snapshot(volume)
        self.cluster.retry_cli(f"snapshot revert {volume.name} {name} --delete-newer")
        while next(reversed(volume.snapshots)) != name:
            volume.snapshots.popitem()
        volume.content[:] = volume.snapshots[name].ljust(len(volume.content), b"\0")

    def resize_volume(self, volume):
        volume.content += bytes(self.generator.choice([512, 66_048]))
        size = len(volume.content)
        self.cluster.retry_cli(f"volume resize {volume.name} --size {size}B")

    def clone_volume(self, volume):
        name = self.choose_snapshot(volume)
        content = volume.snapshots[name] + bytes(self.generator.choice([0, 8704]))
        options = f"{next(self.names)} --generate-name --size {len(content)}B"
        result = self.cluster.retry_cli(f"volume clone {volume.name}/{name} {options}")
        self.volumes.append(Model(result.stdout.strip(), bytearray(content)))
        if len(self.volumes) > MAX_VOLUME_COUNT:
            self.cluster.retry_cli(f"volume delete {volume.name} --if-exists")
            self.volumes.remove(volume)

    def back_up_volume(self, volume):
        name = self.create_snapshot(volume)
        base_name, directory = volume.backup or (None, create_directory())
        path = directory / f"{name}.qcow2"
        options = f"--socket {self.socket_path}"
        options += f" --from {base_name}" * (base_name in volume.snapshots)
        self.cluster.retry_cli(f"snapshot export {volume.name}/{name} {path} {options}")
        volume.backup = (name, directory)
        raw_path = directory / "raw"
        run_command("qemu-img", "convert", "-Oraw", path, raw_path)
        check_promise(raw_path.read_bytes() == volume.content, f"{path.name} is exact")
        raw_path.unlink()

    def run_operations(self, deadline):
        operations = [
            *[self.change_content] * 4,
            *[self.create_snapshot, self.clone_volume, self.back_up_volume] * 2,
            *[self.delete_snapshot, self.revert_volume, self.resize_volume],
            self.check_volume,
        ]
        while time.monotonic() < deadline:
            self.generator.choice(operations)(self.generator.choice(self.volumes))


def inject_fault(cluster, generator):
    node = generator.choice(list(cluster.nodes))
    kind = generator.choice(["kill", "pause", "wipe"])
    log_message(f"{kind} {node}")
    if kind == "pause":
        cluster.signal_nodes(signal.SIGSTOP, node)
        time.sleep(generator.uniform(0, 3))
        cluster.signal_nodes(signal.SIGCONT, node)
    else:
        cluster.kill_nodes(node)
        time.sleep(generator.uniform(0, 3))
        if kind == "wipe":
            cluster.wipe_node(node)
        cluster.start_nodes(node)
    wait_until_redundant(cluster)


def wait_until_redundant(cluster):
    def is_redundant():
        # The store still lists `base`, whose tombstones the wipes may have removed.
        volumes = [
            it for it in cluster.query_json("volume list") if it["name"] != "base"
        ]
        return volumes and all(it["state"] == "healthy" for it in volumes)

    if not wait_until(is_redundant, 80):
        raise BugShown(cluster.try_cli("status").text)


@register_case(core_count=2, timeout=DURATION_SECONDS + 220)
def without_store():
    cluster = DevCluster(5, {"replace_delay": "2s", "wal_size": "8MiB"})
    generator = random.Random(SEED)
    golden = generator.randbytes(MIB) + bytes(MIB) + generator.randbytes(MIB + 512)
    cluster.create_volume("base", size=f"{len(golden)}B")
    with cluster.connect_client("node1", "base") as client:
        client.write(0, golden)
    cluster.run_cli("snapshot create base golden")
    path, _ = cluster.start_frontend("frontend")
    families = [Family(cluster, path, index, golden) for index in range(FAMILY_COUNT)]
    cluster.run_cli("volume delete base")
    cluster.run_cli("dev store stall")
    deadline = time.monotonic() + DURATION_SECONDS
    with ThreadPoolExecutor(FAMILY_COUNT) as executor:
        futures = [executor.submit(it.run_operations, deadline) for it in families]
        while not any(future.done() for future in futures):
            inject_fault(cluster, generator)
        for future in futures:
            future.result()
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes)
    for family in families:
        for volume in family.volumes:
            family.check_volume(volume)
