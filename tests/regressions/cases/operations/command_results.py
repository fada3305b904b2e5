"""A command's exit code and output say what has happened, and readers do not keep it from running."""

import contextlib
import multiprocessing
import os

from harness.dev_cluster import DevCluster
from harness.nbd_client import NbdError
from harness.processes import read_log
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def aborted_move_within_host():
    rates = {"resync_min_rate": "1MiB", "resync_max_rate": "1MiB"}
    cluster = DevCluster(3, rates, "--disks 2")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 32)
    move = cluster.start_cli(
        "volume move disk --from node2 --to node2", log_name="move"
    )
    require_condition(lambda: "Moving" in read_log("move"), 20, "the start of the move")
    cluster.run_cli("volume move disk --abort")
    exit_code = move.wait()
    check_promise(exit_code != 0, f"the move has {exit_code=}: {read_log('move')!r}")


@register_case()
def guest_options_without_majority():
    """The only replica that answers has missed a handover."""
    cluster = DevCluster(3)
    cluster.create_volume()
    cluster.wait_until_healthy()
    cluster.stop_nodes("node3")
    cluster.retry_cli("volume handover disk --node node1")
    cluster.kill_nodes("node1", "node2")
    cluster.start_nodes("node3")
    result = cluster.try_cli("volume uri disk --node node3 --format qemu")
    check_promise("no majority" in result.text, f"it printed {result.text!r}")
    report = cluster.read_json("volume uri disk --node node3")
    check_promise(list(report) == ["uri"], f"{report=}")


@register_case()
def resize_of_disk_with_image_format():
    """`blockresize` would grow the qcow2 image, and not the device under it."""
    cluster = DevCluster(3)
    cluster.create_volume(size="16MiB")
    command = "volume uri disk --libvirt-version 11.3"
    disk = cluster.read_json(command)["libvirt_xml"].replace("'raw'", "'qcow2'")
    disk = disk.replace("<source ", "<source index='1' ")
    path = cluster.directory / "virsh"
    path.write_text(f'#!/bin/sh\necho "<domain><devices>{disk}</devices></domain>"\n')
    path.chmod(0o755)
    environment = os.environ | {"PATH": str(cluster.directory)}
    command = "volume resize disk --size 32MiB --domain vm"
    result = cluster.try_cli(command, env=environment)
    check_promise("nothing was changed" in result.text, f"it printed {result.text!r}")


@register_case(core_count=2)
def commands_beside_reconnecting_readers():
    cluster = DevCluster(3)
    export = f"disk:{cluster.create_volume()}@guest"
    guest = cluster.connect_client("node1", export)
    guest.write_block(0)
    read_count = multiprocessing.Value("i", 0)

    def run_reader(node):
        with contextlib.suppress(OSError, NbdError):
            while True:
                with cluster.connect_client(node) as client:
                    client.read(0, 4096)
                    read_count.value += 1

    for node in cluster.nodes:
        multiprocessing.Process(target=run_reader, args=(node,), daemon=True).start()
    require_condition(lambda: read_count.value > 30, 30, "the readers")
    for command in (
        f"volume migrate disk --from {export}",
        "snapshot create disk first",
        "volume set disk --iops 100000",
        "volume handover disk",
        "volume delete disk --force",
    ):
        result = cluster.try_cli(command)
        check_promise(result.returncode == 0, f"`{command}` gave {result.stderr!r}")
