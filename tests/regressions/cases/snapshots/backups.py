"""Exports and imports: exact, safe to interrupt, and safe on untrusted files."""

import json
import os
import signal

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import HandshakeRefused
from harness.processes import create_directory, run_command
from harness.snapshots import ModelledVolume, read_export
from harness.verdicts import check_promise, register_case, require_condition


def count_data_bytes(path):
    extents = json.loads(run_command("qemu-img", "map", "--output=json", path).stdout)
    return sum(it["length"] for it in extents if it["data"] and it["depth"] == 0)


def check_refusal(cluster, path, expected_text, options=""):
    result = cluster.try_cli(f"volume import refused {path} {options}")
    check_promise(
        result.returncode == 2 and expected_text in result.text,
        f"the import of {path} says: {result.text}",
    )


@register_case()
def chain_across_resize_and_failover():
    cluster, directory = DevCluster(4), create_directory()
    volume = ModelledVolume(cluster, 16 * MIB + 512)
    volume.write_random(0, 8 * MIB)
    volume.trim_range(BLOCK_SIZE, MIB)
    volume.create_snapshot("a")
    volume.trim_range(2 * MIB + BLOCK_SIZE, 3 * MIB)
    volume.write_data(6 * MIB, bytes(BLOCK_SIZE))
    # More extents than one `qemu-io` process takes.
    for offset in range(7 * MIB, 16 * MIB, BLOCK_SIZE):
        volume.write_random(offset, 512)
        volume.trim_range(offset, BLOCK_SIZE * (offset // BLOCK_SIZE % 2) or 256)
    volume.create_snapshot("b")
    cluster.run_cli(f"volume resize disk --size {20 * MIB + 1024}B")
    volume.connect_writer("node2")
    volume.write_random(15 * MIB + 1, 3 * MIB)
    volume.disconnect_writer()
    cluster.kill_nodes("node2")
    volume.client = cluster.connect_client("node4")
    volume.write_random(3 * MIB, 5000)
    volume.create_snapshot("c")
    paths = [directory / name for name in ("full:a,1.qcow2", "second", "third")]
    cluster.run_cli(f"snapshot export disk/a {paths[0]}")
    cluster.run_cli(f"snapshot export disk/b {paths[1]} --from a --tcp")
    cluster.run_cli(f"snapshot export disk/c {paths[2]} --from b")
    data_bytes = [count_data_bytes(path) for path in paths[:2]]
    check_promise(
        data_bytes == [7 * MIB + BLOCK_SIZE + 512, 9 * MIB // 2],
        f"trimmed space carries no data: {data_bytes=}",
    )
    for path, (name, expected) in zip(paths, volume.snapshots.items()):
        run_command("qemu-img", "check", path)
        cluster.run_cli(f"volume import restored-{name} {path}")
        is_exact = read_export(cluster, f"restored-{name}") == expected
        check_promise(is_exact, f"the restore of {name} has {is_exact=}")
    cluster.run_cli(f"snapshot export disk/c {paths[2]} --from b")
    assert cluster.try_cli(f"snapshot export disk/c {paths[0]}").returncode == 5
    assert cluster.try_cli(f"volume import restored-a {paths[2]}").returncode == 5
    paths[0].replace(paths[1])
    check_refusal(cluster, paths[2], "is not the export of snapshot")


@register_case()
def reused_base_name():
    cluster, directory = DevCluster(3), create_directory()
    volume = ModelledVolume(cluster, MIB)
    volume.create_snapshot("old")
    cluster.run_cli(f"snapshot export disk/old {directory / 'old.qcow2'}")
    volume.delete_snapshot("old")
    volume.write_random(0, BLOCK_SIZE)
    volume.create_snapshot("old")
    volume.create_snapshot("new")
    result = cluster.try_cli(f"snapshot export disk/new {directory / 'new'} --from old")
    names = [it.name for it in directory.iterdir()]
    check_promise(
        result.returncode == 5 and names == ["old.qcow2"],
        f"the export left {names}, and says: {result.text}",
    )


@register_case()
def truncated_images():
    cluster, directory = DevCluster(3), create_directory()
    source = directory / "source"
    source.write_bytes(os.urandom(4 * MIB))
    for name in ("qcow2", "vmdk", "vdi", "qcow"):
        path = directory / f"disk.{name}"
        run_command("qemu-img", "convert", f"-O{name}", source, path)
        cluster.run_cli(f"volume import {name} {path}")
        os.truncate(path, 2 * MIB)
        check_refusal(cluster, path, "is truncated or damaged")


@register_case()
def untrusted_images():
    cluster, directory = DevCluster(3), create_directory()
    secret = directory / "secret"
    secret.write_bytes(os.urandom(MIB))
    for name, options in [
        ("backed", f"-f qcow2 -F raw -b {secret}"),
        ("external", f"-f qcow2 -o data_file={directory / 'data'}"),
        ("descriptor", "-f vmdk -o subformat=monolithicFlat"),
    ]:
        run_command("qemu-img", "create", *options.split(), directory / name, MIB)
        format_option = f"--format {options.split()[1]}"
        check_refusal(cluster, directory / name, "--trust-references", format_option)
    check_refusal(cluster, directory / "absent", "cannot read")
    assert cluster.read_json("volume list") == []
    cluster.run_cli(
        f"volume import trusted {directory / 'backed'} --format qcow2 --trust-references"
    )
    assert read_export(cluster, "trusted") == secret.read_bytes()
    cluster.run_cli(f"volume import raw {directory / 'backed'} --format raw")
    assert read_export(cluster, "raw").startswith((directory / "backed").read_bytes())
    run_command("qemu-img", "convert", "-Ovmdk", secret, directory / "sparse")
    cluster.run_cli(f"volume import vmdk {directory / 'sparse'} --format vmdk --tcp")
    assert read_export(cluster, "vmdk") == secret.read_bytes()


@register_case()
def interrupted_export():
    cluster, directory = DevCluster(3), create_directory()
    volume = ModelledVolume(cluster, 64 * MIB)
    volume.create_snapshot("old")
    volume.write_random(0, 64 * MIB)
    volume.create_snapshot("new")
    cluster.run_cli("volume set disk --bandwidth 4MiB")

    def start_export(options):
        process = cluster.start_cli(
            f"snapshot export disk/new {directory / 'backup'} {options}"
        )
        require_condition(
            lambda: any(it.stat().st_size > MIB for it in directory.iterdir()),
            20,
            "data in the partial file",
            0.02,
        )
        return process

    process = start_export("")
    process.terminate()
    assert process.wait() == 1
    assert not list(directory.iterdir())
    process = start_export("")
    process.kill()
    process.wait()
    [remainder] = directory.iterdir()
    check_refusal(cluster, remainder, "interrupted export")
    remainder.unlink()
    cluster.run_cli(f"snapshot export disk/old {directory / 'old'}")
    process = start_export("--from old")
    volume.delete_snapshot("new")
    assert process.wait() == 1
    assert [it.name for it in directory.iterdir()] == ["old"]


@register_case()
def client_waits_for_import():
    """As a launcher does that starts its guest as soon as the export opens."""
    cluster, path = DevCluster(3), create_directory() / "image.raw"
    path.write_bytes(os.urandom(MIB))
    for index in range(5):
        process, content = cluster.start_cli(f"volume import disk{index} {path}"), None
        while content is None:
            try:
                content = read_export(cluster, f"disk{index}")
            except HandshakeRefused:
                assert not process.poll()
        check_promise(content == path.read_bytes(), f"it read {len(content)} bytes")
        assert process.wait() == 0


@register_case()
def concurrent_imports_of_one_name():
    cluster, directory = DevCluster(3), create_directory()
    paths = [directory / f"{index}.raw" for index in range(3)]
    for path in paths:
        path.write_bytes(os.urandom(MIB))
    for name in "abcde":
        processes = [cluster.start_cli(f"volume import {name} {it}") for it in paths]
        for path in [
            it for it, process in zip(paths, processes) if process.wait() == 0
        ]:
            is_exact = read_export(cluster, name) == path.read_bytes()
            check_promise(is_exact, f"the import of {path.name} has {is_exact=}")


@register_case()
def interrupted_import():
    cluster, path = DevCluster(3), create_directory() / "image.raw"
    path.write_bytes(os.urandom(256 * MIB))

    def start_import():
        """Returns once the volume has data. The majority is then paused, so the import waits."""
        process = cluster.start_cli(f"volume import disk {path}")
        require_condition(
            lambda: sum(
                it["allocated_bytes"] or 0
                for it in cluster.show_volume().get("replicas", [])
            ),
            20,
            "imported data",
            0,
        )
        cluster.signal_nodes(signal.SIGSTOP, "node2", "node3")
        return process

    process = start_import()
    process.send_signal(signal.SIGINT)
    cluster.signal_nodes(signal.SIGCONT, "node2", "node3")
    assert process.wait() == 1
    assert cluster.read_json("volume list") == []
    require_condition(
        lambda: not any(it["replica_count"] for it in cluster.read_json("disk list")),
        30,
        "the removal of the replicas",
    )
    process = start_import()
    process.kill()
    cluster.signal_nodes(signal.SIGCONT, "node2", "node3")
    assert "is unfinished" in cluster.try_read_label("node2")
    assert cluster.try_cli("snapshot create disk early").returncode == 5
    for verb in ("delete", "revert"):
        result = cluster.try_cli(f"snapshot {verb} disk qvol-unfinished-import")
        check_promise(result.returncode == 5, f"the {verb} says: {result.text}")
    require_condition(
        lambda: "import_unfinished" in cluster.list_problem_kinds(), 20, "the problem"
    )
    cluster.run_cli(f"volume import disk {path}")
    assert read_export(cluster, "disk") == path.read_bytes()
    assert cluster.read_json("snapshot list") == []
