"""Backups and hosts return with a volume that was deleted before thousands of others."""

import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cases.naming.recovered_names import read_labels
from harness.dev_cluster import DevCluster
from harness.processes import start_process
from harness.verdicts import check_promise, register_case, require_condition, wait_until

MAX_DISK_TOMBSTONE_COUNT, MAX_STORE_TOMBSTONE_COUNT = 2048, 4096
BATCH_SIZE = 50


def delete_volumes(cluster):
    """Deletes `disk`, and then more volumes than anything keeps tombstones of."""
    cluster.retry_cli("volume delete disk")

    def run_batch(first_index):
        names = [f"job{first_index + index}" for index in range(BATCH_SIZE)]
        cluster.call_api("POST", "/v1/volumes", {"names": names, "size_bytes": 4096})
        connection = cluster.connect_api("node1")
        for name in names:
            connection.request("DELETE", f"/v1/volumes/{name}")
            response = connection.getresponse()
            body = response.read()
            assert response.status < 300, body

    with ThreadPoolExecutor(4) as executor:
        indexes = range(0, MAX_STORE_TOMBSTONE_COUNT + 100, BATCH_SIZE)
        list(executor.map(run_batch, indexes))


def forget_volume(cluster, store):
    """Every host but the first three must be unreachable."""
    volume_id = cluster.show_volume()["id"]
    delete_volumes(cluster)

    def is_forgotten():
        query = "SELECT key FROM entries WHERE key LIKE 'deleted/%' AND value NOT NULL"
        keys = [key for (key,) in store.execute(query)]
        expected = {"unsettled": 0, "settled": MAX_DISK_TOMBSTONE_COUNT}
        return (
            len(keys) == MAX_STORE_TOMBSTONE_COUNT
            and f"deleted/{volume_id}" not in keys
            and all(
                cluster.get_metrics(name)[f'qvol_tombstones{{state="{state}"}}']
                == count
                for name in ("node1", "node2", "node3")
                for state, count in expected.items()
            )
        )

    check_promise(wait_until(is_forgotten, 90, 2), "the old tombstones stay")


def start_cluster():
    cluster = DevCluster(3)
    cluster.create_volume()
    cluster.write_block("node1")
    # Each node checks its new listings every 5 s.
    time.sleep(6)
    return cluster


def check_name_is_free(cluster):
    def create_volume():
        return cluster.try_cli("volume create disk --size 1MiB").returncode == 0

    check_promise(wait_until(create_volume, 90, 2), "the name stays taken")
    check_promise(
        wait_until(lambda: not cluster.list_problem_kinds(), 60, 1),
        f"status reports {cluster.list_problem_kinds()}",
    )


@register_case(core_count=2, timeout=480)
def restored_store():
    cluster = start_cluster()
    store, backup = cluster.back_up_store()
    forget_volume(cluster, store)
    backup.backup(store)
    require_condition(lambda: cluster.query_json("volume list"), 60, "the old listing")
    check_name_is_free(cluster)


@register_case(core_count=2, timeout=480)
def restored_data_directory():
    """The replica stays until the command that status prints."""
    cluster = start_cluster()
    directory = cluster.nodes["node3"].data_directory
    cluster.stop_nodes("node3")
    backup = shutil.copytree(directory, cluster.directory / "backup")
    cluster.start_nodes("node3")
    forget_volume(cluster, cluster.back_up_store()[0])
    # Their gateways have cached the deletion.
    cluster.stop_nodes(*cluster.nodes)
    shutil.copytree(backup, directory, dirs_exist_ok=True)
    cluster.start_nodes(*cluster.nodes)
    time.sleep(40)
    actions = " ".join(it["action"] for it in cluster.query_json("status")["problems"])
    command = re.search(r"`qvol (volume delete disk [^`]*)`", actions)
    check_promise(command, f"status advises only: {actions}")
    cluster.run_cli(command[1])
    replica_count = cluster.get_metrics("node3")['qvol_replicas{condition="lost"}']
    check_promise(replica_count == 0, f"node3 keeps {replica_count} replicas")
    cluster.retry_cli("volume delete disk")
    check_name_is_free(cluster)


def restore_store(cluster, store, backup, node_state):
    names = cluster.nodes if node_state == "stopped" else ()
    cluster.stop_nodes(*names)
    backup.backup(store)
    cluster.start_nodes(*names)


def block_create(cluster, store, condition, via="node1"):
    """Starts to create `disk`. The store rejects each write of its intent that meets `condition`."""
    store.execute(
        "CREATE TRIGGER block_create BEFORE INSERT ON entries "
        f"WHEN NEW.key = 'intents/create/disk' AND ({condition}) "
        "BEGIN SELECT RAISE(ABORT, 'blocked by the test'); END"
    )
    command = "volume create disk --size 1GiB --nodes node1,node2,node3"
    start_process(*cluster.build_command(command, via), log_name="create")
    require_condition(lambda: has_create_intent(store), 30, "the intent", 0.01)
    time.sleep(0.5)


def has_create_intent(store):
    query = "SELECT 1 FROM entries WHERE key = 'intents/create/disk' AND value NOT NULL"
    return bool(store.execute(query).fetchall())


def finish_create(cluster, store):
    require_condition(lambda: not has_create_intent(store), 90, "the create's end", 1)
    cluster.write_block("node1")


def check_volume_is_absent(cluster):
    volume_ids, labels = list_volume_ids(cluster), read_labels(cluster, "disk")
    is_refused = all(label.startswith("refused") for label in labels.values())
    check_promise(not volume_ids and is_refused, f"{volume_ids=}, {labels=}")


@register_case("running", "stopped", core_count=2, timeout=480)
def restored_create(node_state):
    """The backup has the placed intent of a create whose volume is forgotten."""
    cluster = DevCluster(3)
    block_create(cluster, cluster.back_up_store()[0], "NEW.value IS NULL")
    store, backup = cluster.back_up_store()
    for connection in store, backup:
        connection.execute("DROP TRIGGER block_create")
    finish_create(cluster, store)
    forget_volume(cluster, store)
    restore_store(cluster, store, backup, node_state)
    require_condition(lambda: not has_create_intent(store), 90, "the intent's end", 1)
    check_volume_is_absent(cluster)


@register_case(core_count=2, timeout=480)
def paused_create():
    """Its node resumes after the reconciler has finished it, and the volume is forgotten."""
    cluster = DevCluster(4)
    store = cluster.back_up_store()[0]
    block_create(cluster, store, "NEW.value LIKE '%\"placement\":[%'", via="node4")
    # With this lock, the node cannot pause in a transaction.
    store.execute("BEGIN IMMEDIATE")
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    store.execute("DROP TRIGGER block_create")
    store.commit()
    finish_create(cluster, store)
    forget_volume(cluster, store)
    cluster.signal_nodes(signal.SIGCONT, "node4")
    time.sleep(20)
    check_volume_is_absent(cluster)


def restore_reused_name(node_state):
    """Returns the cluster and the id of the new `disk`. The store lists the forgotten one."""
    cluster = start_cluster()
    store, backup = cluster.back_up_store()
    forget_volume(cluster, store)
    new_id = cluster.create_volume()
    cluster.write_block("node1", "new")
    restore_store(cluster, store, backup, node_state)
    return cluster, new_id


def list_volume_ids(cluster):
    return [volume["id"] for volume in cluster.query_json("volume list")]


@register_case("running", "stopped", core_count=2, timeout=480)
def restored_store_after_reuse_of_name(node_state):
    cluster, new_id = restore_reused_name(node_state)

    def has_new_owner():
        labels = read_labels(cluster, "disk", 30)
        check_promise(set(labels.values()) == {"new"}, f"the plain name gave {labels}")
        return list_volume_ids(cluster) == [new_id]

    check_promise(wait_until(has_new_owner, 90, 2), "the forgotten volume has the name")


@register_case(core_count=2, timeout=480)
def restart_after_restore_of_reused_name():
    cluster, new_id = restore_reused_name("stopped")
    time.sleep(10)
    assert cluster.try_read_label("node1", f"disk:{new_id}") == "new"
    cluster.restart_nodes(*cluster.nodes)

    def has_new_owner():
        labels = set(read_labels(cluster, "disk").values())
        return labels == {"new"} and list_volume_ids(cluster) == [new_id]

    check_promise(wait_until(has_new_owner, 60, 2), "the forgotten volume has the name")


@register_case(core_count=2, timeout=480)
def former_majority_returns():
    cluster = DevCluster(5, {"replace_delay": "3s"})
    cluster.create_volume()
    cluster.write_block("node1")
    former_hosts, hosts = ("node3", "node2"), ("node1", "node4", "node5")
    for name in former_hosts:
        cluster.kill_nodes(name)
        require_condition(
            lambda name=name: name not in cluster.list_replica_hosts(), 90, "a move", 1
        )
        cluster.wait_until_healthy()
    delete_volumes(cluster)
    # The store prunes every 20 s.
    time.sleep(25)
    cluster.stop_nodes(*hosts)
    cluster.start_nodes(*former_hosts)
    labels = read_labels(cluster, "disk")
    check_promise("data" not in labels.values(), f"the former members gave {labels}")
    cluster.start_nodes(*hosts)

    def count_replicas_and_unsettled_tombstones():
        prefixes = ("qvol_replicas{", 'qvol_tombstones{state="unsettled"}')
        metrics = (
            it for name in cluster.nodes for it in cluster.get_metrics(name).items()
        )
        return sum(value for key, value in metrics if key.startswith(prefixes))

    check_promise(
        wait_until(lambda: count_replicas_and_unsettled_tombstones() == 0, 120, 2),
        "a replica or an unsettled tombstone stays",
    )
    check_name_is_free(cluster)
