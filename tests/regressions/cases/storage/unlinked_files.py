"""An interrupted `mv` to another file system takes files of running nodes, but not their WALs."""

import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.mapped_files import read_maps
from harness.nbd_client import WRITE
from harness.processes import run_command
from harness.verdicts import BugShown, check_promise, register_case, require_condition

BLOCK_INDEX = 100_000


def wait_for_checkpoints(cluster):
    """Writes a last block, and waits until each node's checkpoint has it."""
    index = BLOCK_INDEX + 1000
    cluster.write_block("node1", "last", index=index)

    def has_block(node):
        maps = read_maps(node.data_directory)
        return any(run.first_block == index for it in maps for run in it.runs)

    require_condition(
        lambda: all(map(has_block, cluster.nodes.values())), 30, "the checkpoints"
    )


def check_documented_repair(pattern, delay_seconds, is_pinned=False):
    """Moves the files that match `pattern`, writes a block, and follows the runbook after `delay_seconds`."""
    cluster = DevCluster(3)
    if is_pinned:
        cluster.pin_disks()
    cluster.create_volume()
    for label in ("first", "old"):
        cluster.write_block("node1", label, index=BLOCK_INDEX)
        cluster.fill_volume("node1", 40)
    # The write-backs must end before the move.
    wait_for_checkpoints(cluster)
    target = cluster.directory / "target"
    target.mkdir()
    run_command("mount", "-t", "tmpfs", "tmpfs", target)
    for name, node in cluster.nodes.items():
        (target / name).mkdir()
        paths = node.mapped_directory.glob(pattern)
        result = run_command("mv", *paths, target / name, check=False)
        check_promise((result.returncode != 0) == is_pinned, f"mv says {result.text!r}")
    outcome = cluster.try_client(
        "node1", "disk", 30, lambda client: client.try_write_block(BLOCK_INDEX, "new")
    )
    time.sleep(delay_seconds)
    cluster.stop_nodes(*cluster.nodes)
    for name, node in cluster.nodes.items():
        if not is_pinned:
            run_command("mv", *(target / name).iterdir(), node.mapped_directory)
    run_command("umount", target)
    cluster.start_nodes(*cluster.nodes)
    label = cluster.try_read_label("node1", timeout=10, index=BLOCK_INDEX)
    recovered_label = None
    if label == "timeout":
        cluster.try_recover_volume()
        recovered_label = cluster.try_read_label("node1", timeout=2, index=BLOCK_INDEX)
    if recovered_label == "timeout":
        cluster.try_recover_volume("--from node1")
        recovered_label = cluster.try_read_label("node1", timeout=5, index=BLOCK_INDEX)
    check_promise(
        label == "new" or (label == "old" and outcome != "done" and not is_pinned),
        f"after a write of 'new' with {outcome=}, the block has {label=}, and {recovered_label=}",
    )


def replace_with_copies(cluster, paths):
    """Would unlink the inodes that the nodes have open, if their disks were not pinned."""
    for path in paths:
        run_command("cp", "-a", path, cluster.directory / "copy")
        result = run_command("mv", cluster.directory / "copy", path, check=False)
        check_promise("not permitted" in result.text, f"mv says {result.text!r}")


@register_case("late_stop", "immediate_stop")
def move_is_interrupted_at_wal(variant):
    check_documented_repair("[!w]*", 16 if variant == "late_stop" else 0)


@register_case("pinned", "unpinned")
def only_block_files_are_moved(variant):
    check_documented_repair("data-*", 16, variant == "pinned")


@register_case()
def status_of_unaffected_volume():
    """On two nodes, someone tries to replace the file that holds the volume `idle`."""
    cluster = DevCluster()
    cluster.pin_disks()
    cluster.create_volume("idle")
    cluster.write_block("node1", export="idle")
    paths = [cluster.find_block(name)[0] for name in ("node2", "node3")]
    cluster.create_volume()
    # Twice the WAL's size forces a checkpoint, so the files of `idle` need no further sync.
    cluster.fill_volume("node1", 64)
    client = cluster.connect_at_controller("node2")
    replace_with_copies(cluster, paths)

    def check_write(index):
        outcome = client.try_write_block(index)
        check_promise(outcome == "done", f"the write of block {index} has {outcome=}")

    for index in range(16):
        check_write(index)
        time.sleep(0.5)
    cluster.try_cli("status")
    state = cluster.show_volume().get("state")
    check_write(0)
    check_promise(
        state not in (None, "unknown", "unavailable"),
        f"a volume with intact files that serves writes has {state=}",
    )


@register_case()
def writes_of_unaffected_volume():
    """On two nodes, someone tries to replace the files of idle volumes, which are then written."""
    cluster = DevCluster()
    cluster.pin_disks()
    names = [f"idle{index}" for index in range(2)]
    paths = []
    for name in names:
        cluster.create_volume(name)
        cluster.write_block("node1", name, export=name)
        paths += [cluster.find_block(host, name)[0] for host in ("node2", "node3")]
    cluster.create_volume()
    cluster.fill_volume("node1", 64)
    client = cluster.connect_at_controller("node2")
    replace_with_copies(cluster, paths)
    latencies = []
    for name in names:
        # The failing write-back must contain no write of `disk`.
        time.sleep(1.5)
        cluster.try_write_block("node1", export=name, index=BLOCK_INDEX)
        time.sleep(1)
        for _ in range(96):
            start_time = time.monotonic()
            if (outcome := client.try_request(WRITE, 0, b"x" * MIB)) != "done":
                raise BugShown(f"a write to a volume with intact files has {outcome=}")
            latencies.append(round(time.monotonic() - start_time, 1))
    stall_seconds = [latency for latency in latencies if latency > 1]
    check_promise(
        max(latencies) < 5, f"a volume with intact files has {stall_seconds=}"
    )
