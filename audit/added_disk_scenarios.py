"""Hosts with several disks. The volume runs on three added ones, which then fail and are retired."""

import json
import os
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from disk_scenarios import replace_disk
from files import copy_files
from loop_disk import attach_loop_device, resize_loop_device
from nemesis import Nemesis
from node_scenarios import kill_all_nodes

DEVICE_BYTES = 512 << 20


def list_disk_states(nemesis: Nemesis, host: str) -> dict[int, str]:
    """By slot."""
    disks = json.loads(nemesis.run_until_success("disk", "list", "--json"))
    return {it["slot"]: it["state"] for it in disks if it["host"] == host}


def list_hosts_on_added_disks(nemesis: Nemesis, volume: str) -> list[str]:
    replicas = nemesis.statuses[volume]["replicas"]
    return sorted(it["node"] for it in replicas if it["slot"] != 0)


def choose_host_on_added_disk(nemesis: Nemesis, volume: str) -> str:
    return nemesis.generator.choice(list_hosts_on_added_disks(nemesis, volume))


@contextmanager
def add_disks(nemesis: Nemesis, volume: str, paths: dict[str, Path]) -> Iterator[None]:
    """Moves each member's replica to its path, and kills all nodes. A kill also interrupts the final drains."""
    run_command, slots = nemesis.run_until_success, {}
    for host, path in paths.items():
        disk = json.loads(run_command("disk", "add", host, str(path), "--json"))
        slots[host] = str(disk["slot"])
        run_command("volume", "move", volume, "--from", host, "--to", host)
    nemesis.wait_for_health()
    if list_hosts_on_added_disks(nemesis, volume) != sorted(paths):
        nemesis.report_violation(f"{volume} is not on the added disks {slots}")
    kill_all_nodes(nemesis, volume)
    nemesis.restore_cluster()
    yield
    nemesis.restore_cluster()
    for host, slot in slots.items():
        run_command("disk", "drain", host, slot, "--no-wait")
    nemesis.inject_fault([nemesis.generator.choice(list(slots))], "kill")
    nemesis.hold_faults(0.5)
    nemesis.restore_cluster()
    for host, slot in slots.items():
        run_command("disk", "drain", host, slot)
        run_command("disk", "remove", host, slot)
    nemesis.inject_fault(list(slots)[:1], "kill")
    nemesis.restore_cluster()
    for host in slots:
        if (states := list_disk_states(nemesis, host)) != {0: "up"}:
            nemesis.report_violation(f"{host} has the disks {states} after the removal")


def lose_added_directory(nemesis: Nemesis, volume: str) -> None:
    """A host starts without the disk that has the last writes. That returns after its replica's replacement."""
    directory = nemesis.cluster.directory / "added"
    paths = {host: directory / host for host in nemesis.list_members(volume)}
    for path in paths.values():
        path.mkdir(mode=0o700, parents=True)
    with add_disks(nemesis, volume, paths):
        host = choose_host_on_added_disk(nemesis, volume)
        absent_path = paths[host].with_suffix(".absent")

        def hide_disk() -> None:
            paths[host].rename(absent_path)
            # A node of `qvol dev` would format a missing directory.
            paths[host].touch()

        replace_disk(nemesis, volume, host, hide_disk)
        nemesis.restore_cluster()
        paths[host].unlink()
        absent_path.rename(paths[host])
        nemesis.wait_until(
            lambda: set(list_disk_states(nemesis, host).values()) == {"up"},
            f"{host} to open the returned disk",
        )
        nemesis.inject_fault([nemesis.list_members(volume)[0]])
        nemesis.read_volumes()
    shutil.rmtree(directory)


def fail_raw_devices(nemesis: Nemesis, volume: str) -> None:
    """One device returns to an earlier image, and another is unplugged under its running node."""
    directory = nemesis.cluster.directory / "devices"
    directory.mkdir()
    images = {host: directory / host for host in nemesis.list_members(volume)}
    with ExitStack() as stack:
        devices = {
            host: stack.enter_context(attach_loop_device(image, DEVICE_BYTES))
            for host, image in images.items()
        }
        for device in devices.values():
            nemesis.cluster.run_command("format", "--device", str(device))
        with add_disks(nemesis, volume, devices):
            host = choose_host_on_added_disk(nemesis, volume)
            nemesis.inject_fault([host], "pause")
            copy_files(images[host], directory / "copy")
            nemesis.end_fault([host])
            nemesis.wait_for_progress()
            replace_disk(
                nemesis,
                volume,
                host,
                lambda: copy_files(directory / "copy", images[host]),
            )
            nemesis.restore_cluster()

            host = choose_host_on_added_disk(nemesis, volume)
            nemesis.replace_writer(volume, host)
            nemesis.log_note(f"  unplug the device of {host}")
            os.truncate(images[host], 0)
            resize_loop_device(devices[host])
            nemesis.read_volumes()
            nemesis.wait_until(
                lambda: set(list_disk_states(nemesis, host).values()) != {"up"},
                f"{host} to report the unplugged device",
            )
    shutil.rmtree(directory)
