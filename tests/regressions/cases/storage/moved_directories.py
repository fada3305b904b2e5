"""A data directory is moved, deleted or unmounted while its node runs."""

import shutil
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import WRITE, NbdError
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until


@register_case("deleted", "replaced_by_copy", "moved_files")
def wal_leaves_directory(variant):
    cluster = DevCluster()
    cluster.create_volume()
    cluster.write_block("node1", "old")
    cluster.retry_cli("host ok-to-stop node3")

    def move_directory(name):
        path = cluster.nodes[name].data_directory
        new_path = path.with_suffix(".new")
        if variant == "moved_files":
            new_path.mkdir()
            run_command("mv", *path.iterdir(), new_path)
        else:
            run_command("cp", "-a", path, new_path)
            shutil.rmtree(path)
        if variant == "replaced_by_copy":
            new_path.rename(path)

    def count_unavailable_disks():
        return cluster.list_problem_kinds().count("disk_unavailable")

    move_directory("node2")
    result = cluster.try_cli("host ok-to-stop node3")
    check_promise(result.returncode != 0, f"ok-to-stop says {result.text!r}")
    is_reported = wait_until(lambda: count_unavailable_disks() == 1, 15)
    check_promise(is_reported, f"status lists {cluster.list_problem_kinds()}")
    move_directory("node3")
    assert wait_until(lambda: count_unavailable_disks() == 2, 15)
    outcome = cluster.try_write_block("node1", timeout=2)
    check_promise(outcome == "timeout", f"without two WALs, a write has {outcome=}")


@register_case("rename", "lazy_unmount")
def path_names_empty_directory(variant):
    """The nodes create their replicas' files afterwards, and restart on the original directories."""
    cluster = DevCluster()
    paths = [node.data_directory for node in cluster.nodes.values()]
    if variant == "lazy_unmount":
        cluster.stop_nodes(*cluster.nodes)
    for path in paths:
        path.rename(path.with_suffix(".original"))
        path.mkdir()

    def start_on_originals():
        for path in paths:
            run_command("mount", "--bind", path.with_suffix(".original"), path)
        cluster.start_nodes(*cluster.nodes)
        cluster.wait_for_hosts()

    if variant == "lazy_unmount":
        start_on_originals()
        run_command("umount", "--lazy", *paths)
    cluster.create_volume()
    cluster.write_block("node1", index=100_000)
    # Twice the WAL's size forces a write-back and a checkpoint.
    cluster.fill_volume("node1", 64)
    cluster.stop_nodes(*cluster.nodes)
    start_on_originals()
    label = cluster.try_read_label("node1", timeout=15, index=100_000)
    run_command("umount", "--lazy", *paths)
    check_promise(label == "data", f"after the restart, the block has {label=}")
    cluster.wait_until_healthy()


@register_case()
def interrupted_move():
    """`mv DIRECTORY/* TARGET` moves the WAL last. It ends early, and the files are moved back."""
    cluster = DevCluster()
    cluster.create_volume()
    index = 100_000

    def write_and_checkpoint(label):
        cluster.write_block("node1", label, index=index)
        cluster.fill_volume("node1", 64)

    write_and_checkpoint("first")
    write_and_checkpoint("old")
    target = cluster.directory / "target"
    target.mkdir()
    run_command("mount", "-t", "tmpfs", "tmpfs", target)
    for name, node in cluster.nodes.items():
        cluster.retry_cli(f"host ok-to-stop {name}")
        run_command("mv", *node.mapped_directory.glob("data-*"), target)
        run_command("mv", *target.iterdir(), node.mapped_directory)
        time.sleep(3)
        if cluster.list_problem_kinds():
            cluster.restart_nodes(name)
        cluster.wait_until_healthy()
    run_command("umount", target)
    write_and_checkpoint("new")
    cluster.restart_nodes(*cluster.nodes)
    label = cluster.try_read_label("node1", timeout=10, index=index)
    recovered_label = None
    if label == "timeout":
        cluster.try_cli("status")
        cluster.try_recover_volume("--from node1")
        recovered_label = cluster.try_read_label("node1", timeout=5, index=index)
    check_promise(
        label == "new",
        f"the block that was acknowledged as 'new' has {label=}, and {recovered_label=}",
    )


@register_case()
def majority_moves_under_running_nodes():
    """As in `mv` to another file system, a write is acknowledged between the copy and the deletion."""
    cluster = DevCluster()
    cluster.pin_disks()
    cluster.create_volume()
    cluster.write_block("node1", "old")
    paths = [node.data_directory for node in cluster.nodes.values()]
    for path in paths:
        run_command("cp", "-a", path, path.with_suffix(".new"))
    cluster.write_block("node1", "new")
    for path in paths:
        run_command("rm", "-rf", path, check=False)
    cluster.kill_nodes(*cluster.nodes)
    # The operator uses the copy only if the move has ended without an error.
    for path in (path for path in paths if not path.exists()):
        path.with_suffix(".new").rename(path)
    cluster.start_nodes(*cluster.nodes)
    labels = [cluster.try_read_label("node1", timeout=5)]
    if labels == ["timeout"]:
        cluster.recover_volume("--from node1")
        labels.append(cluster.try_read_label("node1"))
    check_promise(labels[-1] == "new", f"the block written as 'new' has {labels=}")


def move_unpinned_disks(variant):
    """Writes `new` between the copy and the deletion, and starts the nodes on the copies."""
    cluster = DevCluster(3)
    cluster.create_volume()
    cluster.write_block("node1", "old")
    time.sleep(4)
    paths = [
        node.mapped_directory / "data-0"
        if variant == "data_file"
        else node.data_directory
        for node in cluster.nodes.values()
    ]
    for path in paths:
        run_command("cp", "-a", path, path.with_suffix(".new"))
    cluster.write_block("node1", "new")
    time.sleep(4)
    run_command("rm", "-r", *paths)
    (cluster.stop_nodes if variant == "stopped" else cluster.kill_nodes)(*cluster.nodes)
    for path in paths:
        path.with_suffix(".new").rename(path)
    cluster.start_nodes(*cluster.nodes)
    return cluster


@register_case("killed", "stopped", "data_file")
def copies_of_unpinned_disks_serve_no_old_block(variant):
    """The move has destroyed every copy of a write. That must never pass unnoticed."""
    cluster = move_unpinned_disks(variant)
    label = cluster.try_read_label("node1", timeout=3)
    kinds = cluster.list_problem_kinds()
    check_promise(label in ("new", "timeout") and kinds, f"{label=}, {kinds=}")


@register_case()
def move_of_unpinned_disks_keeps_write():
    cluster = move_unpinned_disks("killed")
    for name in cluster.nodes:
        cluster.try_cli(f"host declare-exact {name}")
    label = cluster.try_read_label("node1", timeout=5)
    check_promise(label == "new", f"the block written as 'new' has {label=}")


@register_case()
def capacity_of_renamed_directory():
    """A client writes 192 MiB to disks with a `capacity` of 64 MiB."""
    cluster = DevCluster(3, {"wal_size": "8MiB", "capacity": "64MiB"})
    cluster.create_volume()
    for node in cluster.nodes.values():
        node.data_directory.rename(node.data_directory.with_suffix(".original"))
        node.data_directory.mkdir()
    client = cluster.connect_client(timeout=60)
    for index in range(192):
        if (outcome := client.try_request(WRITE, index * MIB, b"w" * MIB)) != "done":
            break
        time.sleep(0.02)
    check_promise(outcome == "ENOSPC", f"the write at {index} MiB has {outcome=}")


@register_case()
def overwrites_with_capacity_limit():
    """The client overwrites the same 16 MiB, in total with twice the bytes of `capacity`."""
    cluster = DevCluster(3, {"capacity": "512MiB"})
    cluster.create_volume(size="64MiB")
    client = cluster.connect_client()
    for node in cluster.nodes.values():
        node.data_directory.rename(node.data_directory.with_suffix(".new"))
    for mib_count in range(1024):
        client.write((mib_count % 16) << 20, b"x" * (1 << 20))
        # The nodes must have time to measure their space.
        time.sleep(0.01)
    time.sleep(5)
    cluster.try_cli("status")
    error = None
    try:
        client.write_block(10_000)
    except NbdError as exception:
        error = exception
    check_promise(error is None, f"with 16 MiB of data, a new block has {error=}")
