"""Snapshots under load and faults, checked against a model of each one's content."""

import json
import random
import subprocess
import tempfile
import threading
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import nbd
from nemesis import Nemesis, split_selector
from sectors import SECTOR_BYTES, SECTORS_PER_BLOCK, encode_sectors
from temporary_volumes import create_volume

VOLUME_BYTES = 2 << 20
SALT = 38
WRITE_INTERVAL_SECONDS = 0.002


@dataclass(frozen=True)
class Write:
    offset: int
    data: bytes


class SerialWriter(threading.Thread):
    """Has one write in flight, so a snapshot must equal a prefix of its writes."""

    def __init__(self, uri: str, seed: int) -> None:
        super().__init__(daemon=True)
        self.handle = nbd.NBD()
        self.handle.connect_uri(uri)
        self.generator = random.Random(seed)
        self.writes: list[Write] = []
        self.answered_count = 0
        self.is_stopping = False

    def run(self) -> None:
        while not self.is_stopping:
            # Within one block, so that the write is atomic.
            block = self.generator.randrange(VOLUME_BYTES // 4096)
            start, end = sorted(self.generator.sample(range(SECTORS_PER_BLOCK + 1), 2))
            is_trim = self.generator.random() < 0.2
            if self.generator.random() < 0.6:
                start, end = 0, SECTORS_PER_BLOCK
            first = block * SECTORS_PER_BLOCK
            sectors = range(first + start, first + end)
            data = encode_sectors(len(self.writes) + 1, SALT, sectors)
            offset = sectors.start * SECTOR_BYTES
            self.writes.append(Write(offset, bytes(len(data)) if is_trim else data))
            if is_trim:
                self.handle.zero(len(data), offset)
            else:
                self.handle.pwrite(data, offset)
            self.answered_count += 1
            time.sleep(WRITE_INTERVAL_SECONDS)
        self.handle.shutdown()

    def matches_prefix(self, content: bytes, min_count: int, max_count: int) -> bool:
        model = bytearray(VOLUME_BYTES)
        for count, write in enumerate(self.writes[:max_count]):
            if count >= min_count and model == content:
                return True
            model[write.offset : write.offset + len(write.data)] = write.data
        return model == content


def read_export(nemesis: Nemesis, export: str) -> bytes:
    handle = nbd.NBD()
    frontend = nemesis.choose_frontend(*nemesis.faults)
    handle.connect_uri(nemesis.cluster.get_uri(frontend, export, is_local=True))
    content = bytes(handle.pread(VOLUME_BYTES, 0))
    handle.shutdown()
    return content


def check_export(nemesis: Nemesis, export: str, expected: bytes) -> None:
    if read_export(nemesis, export) != expected:
        nemesis.report_violation(f"{export} differs from its model")


def check_changes(nemesis: Nemesis, volume: str, contents: dict[str, bytes]) -> None:
    """The changes since the oldest snapshot must turn it into the newest."""
    old, *_, new = contents
    arguments = ("snapshot", "diff", f"{volume}/{new}", "--from", old, "--json")
    model = bytearray(contents[old])
    for extent in json.loads(nemesis.run_until_success(*arguments))["extents"]:
        changed = slice(extent["offset"], extent["offset"] + extent["length"])
        is_zero = extent["is_zero"]
        model[changed] = bytes(extent["length"]) if is_zero else contents[new][changed]
    if model != contents[new]:
        nemesis.report_violation(f"the diff of {volume} from {old} to {new} is wrong")


def check_backups(nemesis: Nemesis, volume: str, contents: dict[str, bytes]) -> None:
    """`qemu-img` must read the newest snapshot from a full export of the oldest and an incremental one."""
    old, *_, new = contents
    socket = nemesis.cluster.get_socket(nemesis.choose_frontend(*nemesis.faults))
    with tempfile.TemporaryDirectory(dir=nemesis.cluster.directory) as directory:
        for name, options in ((old, []), (new, ["--from", old])):
            backup, raw = Path(directory, f"{name}.qcow2"), Path(directory, "raw")
            arguments = [f"{volume}/{name}", str(backup), "--socket", socket, *options]
            nemesis.run_until_success("snapshot", "export", *arguments)
            subprocess.run(["qemu-img", "convert", backup, raw], check=True)
            if raw.read_bytes() != contents[name]:
                nemesis.report_violation(f"the backup of {volume}/{name} is wrong")


def snapshot_through_faults(nemesis: Nemesis, _: str) -> None:
    """Each member misses snapshots, and one a revert. The store is down meanwhile."""
    cluster, generator = nemesis.cluster, nemesis.generator
    members = generator.sample(sorted(cluster.nodes), 3)
    with cluster.run_store():
        volume = create_volume(nemesis, "snapshotted", members, f"{VOLUME_BYTES}B")
    uri = cluster.get_uri(generator.choice(["attach1", "attach2"]), volume)
    writer = SerialWriter(uri, generator.getrandbits(32))
    writer.start()
    run_command = partial(nemesis.run_until_success, "snapshot")
    contents: dict[str, bytes] = {}

    def create_snapshot(name: str) -> None:
        min_count = writer.answered_count
        run_command("create", volume, name, "--if-not-exists")
        max_count = len(writer.writes)
        contents[name] = read_export(nemesis, f"{volume}/{name}")
        if not writer.matches_prefix(contents[name], min_count, max_count):
            nemesis.report_violation(
                f"{volume}/{name} is not the first {min_count} to {max_count} writes"
            )

    def check_snapshots() -> None:
        listed = [
            it["name"] for it in json.loads(run_command("list", volume, "--json"))
        ]
        if listed != list(contents):
            nemesis.report_violation(f"{volume} lists {listed}, not {list(contents)}")
        for name, expected in contents.items():
            check_export(nemesis, f"{volume}/{name}", expected)
        check_changes(nemesis, volume, contents)
        check_backups(nemesis, volume, contents)

    def is_healthy() -> bool:
        arguments = ("volume", "show", *split_selector(volume), "--json")
        status = json.loads(nemesis.run_until_success(*arguments))
        return bool(status["state"] == "healthy" and not status["is_moving"])

    create_snapshot("initial")
    for node in members:
        create_snapshot(f"before-{node}")
        nemesis.inject_fault([node])
        create_snapshot(f"without-{node}")
        name = generator.choice(list(contents))
        run_command("delete", volume, name, "--if-exists")
        del contents[name]
        check_snapshots()
        nemesis.restore_cluster()
        nemesis.wait_until(is_healthy, f"the resync of {volume}")
    if not writer.is_alive():
        nemesis.report_violation(f"a write to {volume} failed")
    writer.is_stopping = True
    writer.join()
    names = list(contents)
    contents = {name: contents[name] for name in names[: generator.choice([2, 3])]}
    target = list(contents)[-1]
    nemesis.inject_fault([members[0]])
    run_command("revert", volume, target, "--delete-newer")
    nemesis.restore_cluster()
    nemesis.inject_fault([members[1]])
    check_export(nemesis, volume, contents[target])
    check_snapshots()
    nemesis.restore_cluster()
    with cluster.run_store():
        nemesis.run_until_success("volume", "delete", *split_selector(volume))
