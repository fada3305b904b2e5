"""No step of an operator makes a volume's last good copies unreachable, or leaves it with too few."""

import signal
import time
from pathlib import Path

from harness.blocks import build_blocks
from harness.dev_cluster import DevCluster
from harness.disks import revert_snapshot, take_snapshot
from harness.processes import build_injection_prefix, run_command
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def write_after_recover():
    """The guest starts when `recover` returns. The source's host then dies."""
    cluster = recover_volume()
    cluster.connect_client("node1", f"{cluster.volume_name}@guest", 60).write(
        0, build_blocks("new", range(1024))
    )
    cluster.kill_nodes("node1")
    label = cluster.try_read_label("node4", timeout=12, index=1023)
    check_promise(
        label == "new",
        f"after the loss of one replica, the acknowledged block gave {label!r}",
    )


@register_case()
def second_voter_dies_after_recover():
    cluster = recover_volume()
    guest = cluster.connect_client("node1", f"{cluster.volume_name}@guest")

    def find_second_voter():
        return next(
            (
                it["node"]
                for it in cluster.show_volume()["replicas"]
                if it["role"] == "voter" and it["node"] != "node1"
            ),
            None,
        )

    name = require_condition(find_second_voter, 60, "a second voter")
    time.sleep(0.5)
    cluster.kill_nodes(name)
    outcome = guest.try_write_block(0)
    check_promise(
        outcome == "done", f"after the loss of one host, a write gave {outcome}"
    )


def recover_volume():
    cluster = DevCluster(
        6, {"wal_size": "16MiB", "replace_delay": "5s", "resync_max_rate": "16MiB"}
    )
    cluster.create_volume()
    cluster.fill_volume("node1", 96)
    time.sleep(1)
    cluster.kill_nodes("node2", "node3")
    time.sleep(6)
    cluster.recover_volume()
    return cluster


@register_case("old_copy", "crash_copy")
def return_from_copy_to_original(variant):
    """Two hosts start once on a copy that is in doubt, and then on their untouched directories."""
    cluster, names = DevCluster(), ("node1", "node2")
    directories = [cluster.nodes[name].data_directory for name in names]

    def swap_directories():
        for directory in directories:
            directory.rename(f"{directory}.swapped")
            Path(f"{directory}.other").rename(directory)
            Path(f"{directory}.swapped").rename(f"{directory}.other")
        cluster.start_nodes(*names)

    cluster.create_volume()
    cluster.write_block("node3", "new" if variant == "crash_copy" else "old")
    cluster.wait_until_healthy()
    cluster.stop_nodes(
        *names, number=signal.SIGKILL if variant == "crash_copy" else signal.SIGTERM
    )
    for directory in directories:
        run_command("cp", "-a", directory, f"{directory}.other")
    if variant == "old_copy":
        cluster.start_nodes(*names)
        cluster.write_block("node3", "new")
        cluster.wait_until_healthy()
        cluster.kill_nodes(*names)
    swap_directories()
    time.sleep(2)
    cluster.stop_nodes(*names)
    swap_directories()
    label = cluster.try_read_label("node3")
    check_promise(
        label == "new", f"on three directories with every write, a read gave {label!r}"
    )


def create_diverged_copy(cluster):
    """A rollback is found late, so that node1 keeps a diverged copy of `disk`."""
    cluster.create_volume(size="16MiB")
    with cluster.connect_at_controller() as client:
        client.write_block(0, "old")
        time.sleep(1)
        cluster.kill_nodes("node3")
        time.sleep(2)
        cluster.signal_nodes(signal.SIGSTOP, "node2")
        snapshot = take_snapshot(
            cluster.nodes["node2"].data_directory,
            cluster.nodes["node2"].state_directory,
        )
        cluster.signal_nodes(signal.SIGCONT, "node2")
        client.write_block(0, "new")
    time.sleep(1)
    cluster.stop_nodes("node2", "node1")
    revert_snapshot(snapshot)
    cluster.start_nodes("node2", "node3")
    # The snapshot's config names the writer on node1.
    cluster.retry_cli("volume handover disk")
    with cluster.connect_client("node3", "disk@second") as client:
        for index in range(1, 6):
            client.write_block(index)
    cluster.start_nodes("node1")
    require_condition(
        lambda: "replica_diverged" in cluster.list_problem_kinds(),
        20,
        "the divergence",
    )


@register_case()
def diverged_copy_beside_its_replacement():
    """With three hosts, node1 keeps its diverged copy and gets the new replica."""
    cluster = DevCluster()
    create_diverged_copy(cluster)
    cluster.wait_until_healthy()
    result = cluster.try_recover_volume("--from node1")
    check_promise(
        result.returncode == 0, f"the runbook's `recover` says {result.text!r}"
    )
    label = cluster.try_read_label("node1")
    check_promise(label == "new", f"the recovered volume gave {label!r}")


@register_case("dead_host", "closed_disk", "emptied_store")
def drain_of_diverged_copy(fault):
    """Only the host's last report in the store shows the copy, or nothing does."""
    cluster = DevCluster(4, options="--store etcd")
    cluster.stop_nodes("node4")  # As a witness, it could reveal the rollback in time.
    create_diverged_copy(cluster)
    cluster.start_nodes("node4")
    cluster.wait_for_hosts()
    cluster.wait_until_healthy()
    require_condition(
        lambda: "diverged" in cluster.run_etcdctl("get", "--prefix", "/qvol/").stdout,
        30,
        "node1's report",
    )
    cluster.stop_nodes("node1")
    if fault == "closed_disk":
        path = cluster.nodes["node1"].data_directory / "cluster-id"
        prefix = build_injection_prefix(path, "read", "1+")
        cluster.start_nodes("node1", prefix=prefix, wait=False)
        require_condition(
            lambda: "disk_unavailable" in cluster.list_problem_kinds(), 20, "node1"
        )
    elif fault == "emptied_store":
        cluster.run_etcdctl("del", "--prefix", "/qvol/")
        time.sleep(5)
    result = cluster.try_cli("host drain node1", timeout=90)
    check_promise(
        "holds no replica" not in result.text and "keep its disk" in result.text,
        f"the drain of the host with the diverged copy says {result.text!r}",
    )
