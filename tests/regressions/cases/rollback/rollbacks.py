"""A disk or a machine that is rolled back in place loses no acknowledged write."""

import shutil
import signal
import time

from harness.dev_cluster import DevCluster
from harness.disks import revert_snapshot, take_snapshot
from harness.verdicts import check_promise, register_case


@register_case(
    "disk",
    "both_directories",
    "moved_socket",
    "machine",
    "machine_without_markers",
    "machine_without_client",
    "machine_without_client_or_delay",
)
def rollback_while_holder_crashes(scope):
    """node3 is down. node1 and node2 crash just after a write, and node2 is rolled back.

    Only the last four scopes reboot it. `machine` is the rollback that docs/guarantees.md shows to be
    undetectable while node1 stays down. `machine_without_markers` follows the rule that avoids it.
    In `machine_without_client`, nobody asks for the volume before node1 returns, and the crash
    comes 2 s after the write. In `machine_without_client_or_delay` it comes at once.
    `moved_socket` also changes `nbd_socket`.
    """
    cluster = DevCluster()
    cluster.create_volume(size="16MiB")
    client = cluster.connect_at_controller()
    client.write_block(0, "old")
    time.sleep(1)
    cluster.kill_nodes("node3")
    time.sleep(5)
    node = cluster.nodes["node2"]
    cluster.signal_nodes(signal.SIGSTOP, "node2")
    snapshot = take_snapshot(
        node.data_directory, *([node.state_directory] if scope != "disk" else [])
    )
    cluster.signal_nodes(signal.SIGCONT, "node2")
    time.sleep(0.02)
    client.write_block(0, "new")
    if scope == "machine_without_client":
        # node1 stores node2's stamp within about a second.
        time.sleep(2)
    cluster.kill_nodes("node2", "node1")
    client.close()
    revert_snapshot(snapshot, reboots=scope.startswith("machine"))
    if scope == "machine_without_markers":
        next(node.state_directory.glob("*.marker")).unlink()
    if scope == "moved_socket":
        config = cluster.config_path.read_text()
        assert "node2.sock" in config
        cluster.config_path.write_text(config.replace("node2.sock", "moved.sock"))
        node.nbd_socket = node.nbd_socket.with_name("moved.sock")
    cluster.start_nodes("node2", "node3")
    if scope.startswith("machine_without_client"):
        time.sleep(10)
        labels = ["timeout"]
    else:
        labels = [cluster.try_read_label("node2", timeout=12)]
    check_promise(labels != ["old"], "without node1, the block 'new' reads as 'old'")
    cluster.start_nodes("node1")
    time.sleep(10)
    labels.append(cluster.connect_client().read_label(0))
    check_promise(
        labels in (["timeout", "new"], ["new", "new"]),
        f"without and with node1, the block that was acknowledged as 'new' reads as {labels}",
    )


@register_case(timeout=400, core_count=2)
def rollback_beside_running_witness():
    """node6's machine is reverted to before node8 replaced node7. node8 runs throughout. A race."""
    for _ in range(7):
        cluster = DevCluster(20, {"wal_size": "8MiB"})
        cluster.create_volume(nodes=["node5", "node6", "node7"], size="16MiB")
        cluster.write_block("node5", "old")
        time.sleep(2)
        cluster.kill_nodes("node7", "node6")
        snapshot = take_snapshot(
            cluster.nodes["node6"].data_directory,
            cluster.nodes["node6"].state_directory,
        )
        cluster.start_nodes("node6")
        time.sleep(3)
        cluster.run_cli("volume move disk --from node7 --to node8")
        cluster.write_block("node5", "new")
        time.sleep(4)
        cluster.kill_nodes("node5", "node6")
        revert_snapshot(snapshot)
        time.sleep(5)
        cluster.start_nodes("node7", wait=False)
        time.sleep(0.8)
        cluster.start_nodes("node6")
        time.sleep(3)
        label = cluster.try_read_label("node6", timeout=5)
        check_promise(
            label != "old",
            f"with a witness up, the block that was acknowledged as 'new' reads as {label!r}",
        )
        cluster.kill_nodes(*cluster.nodes)
        shutil.rmtree(cluster.directory)


@register_case()
def takeovers_beside_diverged_replica():
    """node2's machine is rolled back, and goes on with node3. node1 returns with writes that they lack."""
    rates = {"resync_min_rate": "2MiB", "resync_max_rate": "2MiB"}
    cluster = DevCluster(3, {"wal_size": "8MiB", **rates})
    cluster.create_volume()
    cluster.fill_volume("node1", 64)
    cluster.wait_until_healthy()
    cluster.kill_nodes("node2", "node3")
    node = cluster.nodes["node2"]
    snapshot = take_snapshot(node.data_directory, node.state_directory)
    cluster.start_nodes("node2")
    for index in range(5):
        cluster.write_block("node1", "new", index=index)
    time.sleep(2)
    cluster.kill_nodes("node1", "node2")
    revert_snapshot(snapshot)
    cluster.start_nodes("node2", "node3")
    cluster.write_block("node2", "other", index=5)
    time.sleep(3)
    cluster.start_nodes("node1")
    time.sleep(5)
    first_count = len(cluster.search_logs("controller on"))
    assert first_count > 0
    time.sleep(15)
    takeover_count = len(cluster.search_logs("controller on")) - first_count
    check_promise(takeover_count < 3, f"{takeover_count=} in 15 s")
