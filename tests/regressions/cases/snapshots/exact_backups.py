"""An export that exits with 0 can be restored, and a restore that exits with 0 is exact."""

import itertools
import json
import os
import random
import shutil
import tarfile
import time
from pathlib import Path

from harness.blocks import BLOCK_SIZE, GIB, KIB, MIB, flip_bit, overwrite_file
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM
from harness.processes import create_directory, get_program, run_command
from harness.snapshots import ModelledVolume, read_export
from harness.verdicts import check_promise, register_case

INVALID, REFUSED = 2, 5
MAX_FILE_COUNT = 2000
FIXTURES = Path(__file__).parents[4] / "crates/qvol/tests/fixtures"


class Backups:
    """The volume `disk`, its full export `a.qcow2`, and the incremental `b.qcow2`."""

    def __init__(self, program="QVOL", size=64 * KIB):
        self.cluster, self.directory = DevCluster(3), create_directory()
        self.volume = ModelledVolume(self.cluster, size)
        self.names = (f"restored{index}" for index in itertools.count())
        for name, length, options in ("a", 16, ""), ("b", 8, "--from a"):
            self.volume.write_random(0, length * KIB)
            self.volume.create_snapshot(name)
            command = f"snapshot export disk/{name} {self.get_path(name)} {options}"
            _, *arguments = self.cluster.build_command(command)
            run_command(get_program(program), *arguments)
        self.volume.write_random(32 * KIB, BLOCK_SIZE)
        self.volume.create_snapshot("c")

    def get_path(self, name):
        return self.directory / f"{name}.qcow2"

    def try_export(self, name="c", base="b"):
        command = f"snapshot export disk/{name} {self.get_path(name)} --from {base}"
        return self.cluster.try_cli(command)

    def check_export_refusal(self, *arguments):
        paths = set(self.directory.iterdir())
        result = self.try_export(*arguments)
        check_promise(
            result.returncode == REFUSED and set(self.directory.iterdir()) == paths,
            f"the export says: {result.text}",
        )

    def try_restore(self, snapshot, path=None, options=""):
        """Returns whether the import succeeded. It must be exact, or leave no volume."""
        name, path = next(self.names), path or self.get_path(snapshot)
        result = self.cluster.try_cli(f"volume import {name} {path} {options}")
        if result.returncode == 0:
            is_exact = (
                read_export(self.cluster, name) == self.volume.snapshots[snapshot]
            )
            check_promise(is_exact, f"wrong data after: {result.text}")
            return True
        assert result.returncode == INVALID, result.text
        assert self.cluster.try_cli(f"volume show {name}").returncode != 0
        return False


def flip_data_bit(path, disk_offset):
    extents = json.loads(run_command("qemu-img", "map", "--output=json", path).stdout)
    extent = next(it for it in extents if it["start"] + it["length"] > disk_offset)
    assert extent["depth"] == 0
    flip_bit(path, extent["offset"] + disk_offset - extent["start"])


@register_case("a", "b")
def each_cluster_is_damaged(name):
    backups = Backups()
    path = backups.get_path(name)
    content, outcomes = path.read_bytes(), []
    for offset in range(0, len(content), BLOCK_SIZE):
        head, tail = content[:offset], content[offset:]
        for damaged in (
            head + bytes(512) + tail[512:],
            head + tail[:6] + bytes([tail[6] ^ 0x10]) + tail[7:],
            head + tail[:8],
        ):
            path.write_bytes(damaged)
            outcomes.append(backups.try_restore("b"))
    assert set(outcomes) == {True, False}


@register_case("QVOL", "QVOL_011C162")
def export_onto_bad_chain(program):
    backups = Backups(program)
    full_path = backups.get_path("a")
    content = full_path.read_bytes()
    full_path.unlink()
    backups.check_export_refusal()
    backups.check_export_refusal("b", "a")
    full_path.write_bytes(content)
    flip_data_bit(full_path, 12 * KIB)
    backups.check_export_refusal()
    backups.check_export_refusal("b", "a")
    full_path.write_bytes(content)
    assert backups.try_export("b", "a").returncode == 0
    assert backups.try_export().returncode == 0
    assert backups.try_restore("c")
    flip_data_bit(full_path, 12 * KIB)
    assert not backups.try_restore("c", options="--trust-references")


@register_case()
def copies_and_links_of_base():
    backups = Backups()
    link = backups.get_path("latest")
    link.symlink_to("b.qcow2")
    copy = shutil.copy(backups.get_path("b"), backups.get_path("scratch"))
    # Neither file has the name under which it was written.
    renamed = backups.get_path("b").rename(backups.get_path("renamed"))
    backups.check_export_refusal()
    renamed.rename(backups.get_path("b"))
    # As a guest does that boots from the copy.
    run_command("qemu-io", "-c", "write -P 0xee 0 4k", copy)
    assert not backups.try_restore("b", copy)
    overlay = backups.get_path("overlay")
    for base, is_intact in ("b.qcow2", True), ("scratch.qcow2", False):
        run_command("qemu-img", "create", "-fqcow2", "-Fqcow2", "-b", base, overlay)
        assert backups.try_restore("b", overlay, "--trust-references") == is_intact
    assert backups.try_export().returncode == 0
    link.unlink()
    link.symlink_to("c.qcow2")
    assert backups.try_restore("c", link)


@register_case()
def hard_links_to_base():
    backups = Backups()
    links = [backups.get_path(name) for name in ("0-latest", "z-latest")]
    for link in links:
        link.hardlink_to(backups.get_path("b"))
    result = backups.try_export()
    check_promise(result.returncode == 0, f"the export says: {result.text}")
    for link in links:
        link.unlink()
    check_promise(backups.try_restore("c"), "the export needs a link")


@register_case("zlib", "zstd")
def compressed_full_export(compression):
    """The incremental export replaces parts of the compressed clusters."""
    backups = Backups(size=3 * MIB + 512)
    volume, path = backups.volume, backups.get_path("full")
    volume.write_data(0, bytes(random.Random(1).choices(range(1, 17), k=3 * MIB)))
    for name, options in ("full", ""), ("next", "--from full"):
        volume.create_snapshot(name)
        command = f"snapshot export disk/{name} {backups.get_path(name)} {options}"
        backups.cluster.run_cli(command)
        volume.write_random(72 * KIB, 8 * KIB)
    volume.create_snapshot("last")
    original = path.rename(create_directory() / "original")
    for options in (
        "-ocluster_size=2M",
        "-ocluster_size=128k,extended_l2=on",
        "-ocluster_size=4k",
    ):
        options = f"-c -Oqcow2 -ocompression_type={compression} {options}".split()
        run_command("qemu-img", "convert", *options, original, path)
        is_restored = backups.try_restore("next", options="--trust-references")
        check_promise(is_restored, f"the chain is refused after {options=}")
    os.truncate(path, path.stat().st_size - 600)
    assert not backups.try_restore("next", options="--trust-references")
    run_command("qemu-img", "convert", *options, "--bitmaps", original, path)
    command = f"snapshot export disk/last {backups.get_path('last')} --from next"
    backups.cluster.run_cli(command)
    assert backups.try_restore("last")


@register_case()
def merged_chains():
    backups = Backups()
    assert backups.try_export().returncode == 0
    run_command("qemu-img", "commit", backups.get_path("b"))
    backups.get_path("b").unlink()
    run_command(
        "qemu-img", "rebase", "-u", "-Fqcow2", "-ba.qcow2", backups.get_path("c")
    )
    assert not backups.try_restore("a")
    assert backups.try_restore("c", options="--trust-references")
    run_command("qemu-img", "rebase", "-b", "", backups.get_path("c"))
    backups.get_path("a").unlink()
    assert backups.try_restore("c")


@register_case()
def longest_chain():
    """The files are copies of one empty incremental export, with other ids and backing files."""
    backups = Backups()
    cluster, volume = backups.cluster, backups.volume
    assert backups.try_export().returncode == 0
    for name in "d0000", "d0001", "last", "excess":
        volume.create_snapshot(name)
    for name, base in ("d0000", "c"), ("d0001", "d0000"):
        assert backups.try_export(name, base).returncode == 0
    ids = {
        it["name"]: it["id"].encode() for it in cluster.read_json("snapshot list disk")
    }
    template, last_index = backups.get_path("d0001").read_bytes(), MAX_FILE_COUNT - 5
    chain_ids = [
        ids["d0000"],
        *(b"f%015x" % it for it in range(1, last_index)),
        ids["d0001"],
    ]
    for index in range(1, last_index + 1):
        content = template.replace(b"d0000.qcow2", b"d%04d.qcow2" % (index - 1))
        content = content.replace(ids["d0001"], chain_ids[index])
        content = content.replace(ids["d0000"], chain_ids[index - 1])
        backups.get_path(f"d{index:04}").write_bytes(content)
    result = backups.try_export("last", "d0001")
    assert result.returncode == 0, result.text
    backups.check_export_refusal("excess", "last")
    start_time = time.monotonic()
    is_restored = backups.try_restore("last")
    seconds = time.monotonic() - start_time
    check_promise(is_restored and seconds < 30, f"{is_restored=} after {seconds=:.1f}")


@register_case("011c162", "checksum")
def released_exports(version):
    """`create-exports` has written the fixtures."""
    cluster, directory = DevCluster(3), create_directory()
    with tarfile.open(FIXTURES / f"exports-{version}.tar.gz") as archive:
        archive.extractall(directory)
    for name in "a", "b", "c":
        result = cluster.run_cli(f"volume import {name} {directory / name} --json")
        assert ("without a checksum" in result.stderr) == (version == "011c162")
        is_exact = (
            read_export(cluster, name) == (directory / f"{name}.raw").read_bytes()
        )
        check_promise(is_exact, f"the restore of {name} has {is_exact=}")
    shutil.copy(directory / "a", directory / "export.raw")
    results = [cluster.try_cli(f"volume import refused {directory}/export.raw")]
    os.truncate(directory / "export.raw", 2 * BLOCK_SIZE)
    results.append(cluster.try_cli(f"volume import refused {directory}/export.raw"))
    l1_offset = int.from_bytes((directory / "b").read_bytes()[40:48], "big")
    overwrite_file(directory / "b", l1_offset, bytes(512))
    results.append(cluster.try_cli(f"volume import refused {directory}/c"))
    check_promise(all(it.returncode == INVALID for it in results), f"{results=}")


@register_case()
def trims_in_largest_volume():
    """Above 4 TiB, an export has subclusters."""
    cluster, directory = DevCluster(3), create_directory()
    cluster.create_volume(size="5TiB", options="--allow-oversize")
    offset, data = 4500 * GIB - 2 * BLOCK_SIZE, os.urandom(4 * BLOCK_SIZE)
    with cluster.connect_client() as client:
        client.write(offset, data)
        cluster.run_cli("snapshot create disk a")
        client.complete_requests((TRIM, it * GIB, GIB) for it in range(4400, 4499))
        client.complete_requests([(TRIM, offset + BLOCK_SIZE, 2 * BLOCK_SIZE)])
        cluster.run_cli("snapshot create disk b")
    cluster.run_cli(f"snapshot export disk/a {directory}/a")
    cluster.run_cli(f"snapshot export disk/b {directory}/b --from a")
    sizes = [(directory / name).stat().st_size for name in "ab"]
    check_promise(sizes[1] < sizes[0] + MIB, f"the files have {sizes=}")
    cluster.run_cli(f"volume import restored {directory}/b --allow-oversize")
    with cluster.connect_client(export="restored") as client:
        expected = data[:BLOCK_SIZE] + bytes(2 * BLOCK_SIZE) + data[-BLOCK_SIZE:]
        assert client.read(offset, len(data)) == expected


@register_case()
def sparse_disk_without_checksum():
    """Neither the comparison of a base nor that of a full export reads the holes."""
    cluster, directory = DevCluster(3), create_directory()
    cluster.create_volume(size="1TiB", options="--allow-oversize")
    cluster.write_block("node1")
    for name in "ab":
        cluster.run_cli(f"snapshot create disk {name}")
    _, *arguments = cluster.build_command(f"snapshot export disk/a {directory}/a")
    run_command(get_program("QVOL_011C162"), *arguments)
    for options in f"{directory}/incremental --from a", f"{directory}/full":
        result = cluster.try_cli(f"snapshot export disk/b {options}", timeout=60)
        check_promise(result.returncode == 0, f"{result=}")


@register_case()
def export_without_hard_links():
    """The injected errors are those of exfat-fuse."""
    backups = Backups()
    faults = ["-einject=renameat2:error=EINVAL", "-einject=link,linkat:error=EPERM"]
    command = f"snapshot export disk/c {backups.get_path('c')}"
    arguments = backups.cluster.build_command(command)
    result = run_command("strace", "-ostrace.log", *faults, *arguments, check=False)
    check_promise(result.returncode == 0, f"the export says: {result.text}")
    assert backups.try_restore("c")
    result = backups.cluster.try_cli(
        f"snapshot export disk/c {backups.directory}/c.raw"
    )
    assert result.returncode == INVALID
