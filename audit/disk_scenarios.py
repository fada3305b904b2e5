"""Disks that are wiped, restored, damaged or moved. Each scenario destroys one node's data at most."""

import os
import shutil
import signal
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cluster import NODES
from corruption import (
    corrupt_blocks,
    corrupt_wal,
    count_corrupt_blocks,
    has_enough_blocks,
    restore_blocks,
    tear_checkpoint,
)
from files import copy_files
from loop_disk import mount_loop_disk
from mapped_files import BLOCK_BYTES, MAPPED_DIRECTORY
from nemesis import PROGRESS_TIMEOUT_SECONDS, Nemesis
from sectors import SECTORS_PER_BLOCK, encode_sectors

# Longer than the interval at which a running node saves its marker.
SNAPSHOT_AGE_SECONDS = 2.5
# Longer than `failure_timeout`.
HANG_SECONDS = 1.5
CONTROLLER_WAIT_SECONDS = 2
# With no file, only the blocks of data are restored, and the maps stay.
RESTORED_FILES = [["data-0"], ["space"], ["data-0", "space"], []]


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
    data_directory = nemesis.cluster.get_data_directory(failed_node)
    copy_directory = data_directory.with_suffix(".copy")
    nemesis.inject_fault([failed_node], "kill")
    copy_files(data_directory, copy_directory)
    nemesis.restore_cluster()
    time.sleep(1)

    def restore_copy() -> None:
        shutil.rmtree(data_directory)
        shutil.move(copy_directory, data_directory)

    if failed_node in nemesis.members[volume]:
        replace_disk(nemesis, volume, failed_node, restore_copy)
    else:
        shutil.rmtree(copy_directory)


def wait_for_stored_blocks(nemesis: Nemesis, node: str) -> None:
    nemesis.wait_until(
        lambda: has_enough_blocks(nemesis.cluster.get_data_directory(node)),
        "stored blocks",
    )


def corrupt_replica(nemesis: Nemesis, volume: str) -> None:
    """Reads from a majority that includes corrupt blocks, which a scrub must then repair."""
    cluster, failed_node = nemesis.cluster, nemesis.choose_killable_member(volume)
    other = next(n for n in nemesis.list_members(volume) if n != failed_node)
    wait_for_stored_blocks(nemesis, failed_node)
    nemesis.inject_fault([failed_node], "stop")
    count = corrupt_blocks(cluster.get_data_directory(failed_node), nemesis.generator)
    nemesis.log_note(f"  corrupt {count} blocks on {failed_node}")
    if count_corrupt_blocks(cluster.get_data_directory(failed_node)) < count:
        nemesis.report_violation(f"the scan of {failed_node} misses corrupt blocks")
    nemesis.end_fault([failed_node])
    nemesis.inject_fault([other])
    nemesis.read_volumes()
    nemesis.restore_cluster()
    for name in cluster.volumes:
        nemesis.wait_until(
            partial(cluster.try_command, "volume", "scrub", name), f"a scrub of {name}"
        )
    nemesis.wait_until(
        lambda: count_corrupt_blocks(cluster.get_data_directory(failed_node)) == 0,
        f"the repair of {failed_node}",
    )


def choose_crashing_member(nemesis: Nemesis, volume: str) -> list[str]:
    """Returns the members, first the controller's if it may be killed: none witnesses its last writes."""
    first = nemesis.statuses[volume]["controller"]
    if first not in nemesis.members[volume].intersection(nemesis.killable_nodes):
        first = nemesis.choose_killable_member(volume)
    return [first, *(n for n in nemesis.list_members(volume) if n != first)]


def make_member_stale(nemesis: Nemesis, node: str) -> None:
    """A killed node is preferred, since a paused one finds the missed writes in its sockets."""
    nemesis.inject_fault([node], "kill" if node in nemesis.killable_nodes else "pause")
    nemesis.wait_for_progress()


def restart_without_witnesses(
    nemesis: Nemesis, volume: str, nodes: list[str], is_in_doubt: bool
) -> None:
    """Runs only the two `nodes` for 2 s, each with a reader. If the first `is_in_doubt`, they are no majority."""
    others = [n for n in NODES if n not in nodes]
    nemesis.inject_fault(others, "pause")
    if is_in_doubt:
        nemesis.recorder.append_event("no_majority", [volume])
    nemesis.impaired_nodes.add(nodes[0])
    nemesis.end_fault(nodes)
    readers = [nemesis.open_client(volume, node, is_writer=False) for node in nodes]
    nemesis.record_outage()
    time.sleep(2)
    nemesis.recorder.append_event("no_majority", [])
    nemesis.end_fault(others)
    nemesis.recorder.read_volumes(readers)
    for reader in readers:
        nemesis.recorder.close_client(reader)


def corrupt_last_batch(nemesis: Nemesis, volume: str) -> None:
    """A node crashes at an acknowledgement, that write rots in its WAL, and the other holder is late."""
    cluster, recorder = nemesis.cluster, nemesis.recorder
    failed_node, stale, _ = choose_crashing_member(nemesis, volume)
    writer = nemesis.replace_writer(volume, failed_node)
    failed_pid = cluster.get_pids()[failed_node]
    make_member_stale(nemesis, stale)
    # The writers only read meanwhile, so that no batch follows and none overwrites the block.
    writers = [c for c in recorder.clients if c.is_writer]
    for client in writers:
        client.is_writer = False
    nemesis.wait_for_progress()
    first = nemesis.generator.randrange(
        0, writer.volume.sector_count, SECTORS_PER_BLOCK
    )
    sectors = range(first, first + SECTORS_PER_BLOCK)
    with recorder.lock:
        write_id = writer.submit_request("write", sectors, False)
    recorder.wait_until(
        lambda: write_id not in writer.requests, PROGRESS_TIMEOUT_SECONDS, 0.001
    )
    os.kill(failed_pid, signal.SIGSTOP)
    nemesis.inject_fault([failed_node], "kill")
    payload = encode_sectors(write_id, writer.volume.salt, sectors)[:16]
    defect = corrupt_wal(
        cluster.get_data_directory(failed_node) / MAPPED_DIRECTORY / "wal",
        payload,
        nemesis.generator,
    )
    nemesis.log_note(f"  damage to the batch of write {write_id}: {defect}")
    if defect is None and nemesis.are_members_unchanged():
        nemesis.report_violation(
            f"acknowledged write {write_id} is not in the WAL of {failed_node}"
        )
    restart_without_witnesses(nemesis, volume, [failed_node, stale], is_in_doubt=False)
    for client in writers:
        client.is_writer = True


def stop_during_checkpoint(nemesis: Nemesis, volume: str) -> None:
    """Reads from a majority that includes a node whose last checkpoint was torn."""
    failed_node = nemesis.choose_killable_member(volume)
    other = next(n for n in nemesis.list_members(volume) if n != failed_node)
    nemesis.inject_fault([failed_node], nemesis.generator.choice(["stop", "kill"]))
    tear_checkpoint(nemesis.cluster.get_data_directory(failed_node), nemesis.generator)
    nemesis.end_fault([failed_node])
    nemesis.inject_fault([other])
    nemesis.read_volumes()


def take_snapshot(nemesis: Nemesis, node: str) -> Path:
    """Copies the directory of a running node."""
    directory = nemesis.cluster.get_data_directory(node)
    snapshot = directory.with_suffix(".snapshot")
    nemesis.inject_fault([node], "pause")
    copy_files(directory, snapshot)
    nemesis.end_fault([node])
    return snapshot


def restore_snapshot(nemesis: Nemesis, volume: str) -> None:
    """A disk returns to a snapshot of the same start, beside a member that never saw a later state."""
    failed_node, stale, _ = choose_crashing_member(nemesis, volume)
    directory = nemesis.cluster.get_data_directory(failed_node)
    # Without a write after the snapshot, the restore equals a crash, and the replica may vote.
    if nemesis.frontends[nemesis.writers[volume]] == stale:
        nemesis.replace_writer(volume, failed_node)
    make_member_stale(nemesis, stale)
    snapshot = take_snapshot(nemesis, failed_node)
    if not nemesis.wait_for_reply(nemesis.writers[volume]):
        nemesis.report_violation(f"no write to {volume} followed the snapshot")
    nemesis.wait_for_progress()
    time.sleep(SNAPSHOT_AGE_SECONDS)
    nemesis.inject_fault([failed_node], "kill")
    is_in_place = nemesis.generator.random() < 0.7
    nemesis.log_note(
        f"  restore the snapshot {'in place' if is_in_place else 'as a copy'}"
    )
    if not is_in_place:
        shutil.rmtree(directory)
    copy_files(snapshot, directory)
    shutil.rmtree(snapshot)
    restart_without_witnesses(nemesis, volume, [failed_node, stale], is_in_doubt=True)


def wait_for_write_back(nemesis: Nemesis, node: str) -> None:
    """Waits for two checkpoints, since the write-back of the first may be over already."""
    path = nemesis.cluster.get_data_directory(node) / MAPPED_DIRECTORY / "checkpoint-0"
    headers: set[bytes] = set()

    def has_changed_twice() -> bool:
        with path.open("rb") as file:
            headers.add(file.read(BLOCK_BYTES))
        return len(headers) > 2

    nemesis.wait_until(has_changed_twice, f"two checkpoints of {node}")


def crash_after_write_back(nemesis: Nemesis, volume: str, failed_node: str) -> str:
    """Kills `failed_node`, and returns a member that lacks the last writes."""
    wait_for_write_back(nemesis, failed_node)
    nemesis.wait_for_health()
    stale = next(n for n in nemesis.list_members(volume) if n != failed_node)
    make_member_stale(nemesis, stale)
    nemesis.inject_fault([failed_node], "kill")
    return stale


def restore_replica_files(nemesis: Nemesis, volume: str) -> None:
    """Some files return to an older state, beside a current WAL."""
    failed_node = choose_crashing_member(nemesis, volume)[0]
    wait_for_stored_blocks(nemesis, failed_node)
    snapshot = take_snapshot(nemesis, failed_node)
    stale = crash_after_write_back(nemesis, volume, failed_node)
    directory = nemesis.cluster.get_data_directory(failed_node)
    names = nemesis.generator.choice(RESTORED_FILES)
    nemesis.log_note(f"  restore {names or 'the blocks of data'}")
    for path in (Path(MAPPED_DIRECTORY, name) for name in names):
        copy_files(snapshot / path, directory / path)
    if not names:
        restore_blocks(directory, snapshot)
    shutil.rmtree(snapshot)
    # Old blocks under a current map are corrupt blocks, which cause no doubt. Nor does old free space.
    restart_without_witnesses(nemesis, volume, [failed_node, stale], "data-0" in names)
    if not names:
        # One that nobody has read would add to the next scenario's damage.
        nemesis.restore_cluster()
        nemesis.inject_fault([failed_node], "kill")
        nemesis.cluster.run_command("dev", "node", "wipe", failed_node)


def truncate_replica_files(nemesis: Nemesis, volume: str) -> None:
    failed_node = choose_crashing_member(nemesis, volume)[0]
    stale = crash_after_write_back(nemesis, volume, failed_node)
    length = nemesis.generator.choice([0, BLOCK_BYTES, 8 * BLOCK_BYTES])
    directory = nemesis.cluster.get_data_directory(failed_node) / MAPPED_DIRECTORY
    names = nemesis.generator.choice([it for it in RESTORED_FILES if "data-0" in it])
    nemesis.log_note(f"  truncate {names} to {length} bytes")
    for path in (directory / name for name in names):
        os.truncate(path, min(length, path.stat().st_size))
    restart_without_witnesses(nemesis, volume, [failed_node, stale], is_in_doubt=True)


def move_to_new_inodes(nemesis: Nemesis, nodes: list[str], fault: str) -> None:
    """Moves each node's data directory to new inodes, as to another disk."""
    nemesis.inject_fault(nodes, fault)
    for directory in map(nemesis.cluster.get_data_directory, nodes):
        original = directory.rename(directory.with_suffix(".original"))
        copy_files(original, directory)
        shutil.rmtree(original)


def move_directories(nemesis: Nemesis, volume: str) -> None:
    """Two directories that were moved after a clean stop are a majority by themselves."""
    *moved, third = nemesis.list_members(volume)
    move_to_new_inodes(nemesis, moved, "stop")
    nemesis.inject_fault([third])
    nemesis.end_fault(moved)
    nemesis.hold_faults(0)


def declare_copies_exact(nemesis: Nemesis, volume: str) -> None:
    """Two directories that were copied after a crash do not vote until the operator declares them."""
    moved = nemesis.list_members(volume)[:2]
    move_to_new_inodes(nemesis, moved, "kill")
    nemesis.impaired_nodes.update(moved)
    nemesis.recorder.append_event("no_majority", [volume])
    nemesis.end_fault(moved)
    time.sleep(1.5)
    nemesis.recorder.append_event("no_majority", [])
    nemesis.run_until_success("host", "declare-exact", moved[0])
    nemesis.impaired_nodes.remove(moved[0])
    nemesis.record_outage()
    nemesis.hold_faults(0)


def hang_guest_disk(nemesis: Nemesis, volume: str) -> None:
    """The disk of a member hangs under its own guest. No client may block, not even a new one there."""
    cluster, host = nemesis.cluster, nemesis.choose_killable_member(volume)
    directory = cluster.get_data_directory(host)
    with mount_loop_disk(cluster.directory / "loop") as disk:
        nemesis.inject_fault([host], "stop")
        copy_files(directory, disk.mount_point / "data")
        shutil.rmtree(directory)
        directory.symlink_to(disk.mount_point / "data")
        nemesis.end_fault([host])
        # A tool that has reconnected releases the role only after it has written again.
        nemesis.wait_for_reply(nemesis.writers[volume])
        writer = nemesis.replace_writer(volume, host)
        nemesis.wait_for_health()
        # The controller reads its own disk. After several failovers it moves only in a minute.
        deadline = time.monotonic() + CONTROLLER_WAIT_SECONDS
        nemesis.wait_until(
            lambda: (
                cluster.get_volume(volume)["controller"] == host
                or time.monotonic() > deadline
            ),
            f"a controller on {host}",
        )
        nemesis.log_note(f"  hang the disk of {host}")
        with disk.hang():
            # The cache is cold, so these reads fill the device's queue.
            nemesis.recorder.read_volumes([writer])
            time.sleep(HANG_SECONDS)
            nemesis.wait_for_progress()
            status = cluster.get_volume(volume)
            if any(
                (r["node"], r["state"]) == (host, "complete")
                for r in status["replicas"]
            ):
                nemesis.report_violation(
                    f"the replica on the hung disk of {host} is complete"
                )
            uri = cluster.get_uri(host, f"{volume}@after-hang", is_local=True)
            nemesis.replace_writer(volume, host, uri)
            nemesis.read_volumes()
        nemesis.restore_cluster()
        nemesis.inject_fault([host], "stop")
        directory.unlink()
        copy_files(disk.mount_point / "data", directory)
