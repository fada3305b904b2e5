"""Disks that are wiped, restored, damaged or moved. Each scenario destroys one node's data at most."""

import shutil
import subprocess
import time
from collections.abc import Callable
from functools import partial

from corruption import corrupt_blocks, count_corrupt_blocks, has_enough_blocks
from nemesis import Nemesis


def replace_disk(
    nemesis: Nemesis, volume: str, failed_node: str, replace: Callable[[], object]
) -> None:
    """Leaves acknowledged writes on one member only, which returns last."""
    stale, survivor = (n for n in nemesis.list_members(volume) if n != failed_node)
    nemesis.inject_fault([stale], "pause")
    nemesis.hold_faults(1)
    nemesis.inject_fault([failed_node], "kill")
    nemesis.inject_fault([survivor])
    replace()
    nemesis.impaired_nodes.add(failed_node)
    nemesis.recorder.append_event("no_majority", [volume])
    nemesis.end_fault([failed_node, stale])
    time.sleep(nemesis.generator.uniform(1.5, 3))
    nemesis.recorder.append_event("no_majority", [])
    nemesis.end_fault([survivor])
    nemesis.hold_faults(0)


def wipe_replica(nemesis: Nemesis, volume: str) -> None:
    failed_node = nemesis.choose_killable_member(volume)
    replace_disk(
        nemesis,
        volume,
        failed_node,
        lambda: nemesis.cluster.run_command("dev", "node", "wipe", failed_node),
    )


def roll_back_replica(nemesis: Nemesis, volume: str) -> None:
    """Restores a copy of a disk from before a restart that its peers have witnessed."""
    failed_node = nemesis.choose_killable_member(volume)
    data_directory = nemesis.cluster.nodes[failed_node]["data_dir"]
    copy_directory = f"{data_directory}.copy"
    nemesis.inject_fault([failed_node], "kill")
    subprocess.run(["cp", "-a", data_directory, copy_directory], check=True)
    nemesis.restore_cluster()
    time.sleep(1)

    def restore_copy() -> None:
        shutil.rmtree(data_directory)
        shutil.move(copy_directory, data_directory)

    if failed_node in nemesis.members[volume]:
        replace_disk(nemesis, volume, failed_node, restore_copy)
    else:
        shutil.rmtree(copy_directory)


def corrupt_replica(nemesis: Nemesis, volume: str) -> None:
    """Reads from a majority that includes corrupt blocks, which a scrub must then repair."""
    cluster, failed_node = nemesis.cluster, nemesis.choose_killable_member(volume)
    other = next(n for n in nemesis.list_members(volume) if n != failed_node)
    nemesis.wait_until(
        lambda: has_enough_blocks(cluster.list_files(failed_node)), "block files"
    )
    nemesis.inject_fault([failed_node], "stop")
    count = corrupt_blocks(cluster.list_files(failed_node), nemesis.generator)
    nemesis.log_note(f"  corrupt {count} blocks on {failed_node}")
    nemesis.end_fault([failed_node])
    nemesis.inject_fault([other])
    nemesis.read_volumes()
    nemesis.restore_cluster()
    for name in cluster.volumes:
        nemesis.wait_until(
            partial(cluster.try_command, "volume", "scrub", name), f"a scrub of {name}"
        )
    nemesis.wait_until(
        lambda: count_corrupt_blocks(cluster.list_files(failed_node)) == 0,
        f"the repair of {failed_node}",
    )
