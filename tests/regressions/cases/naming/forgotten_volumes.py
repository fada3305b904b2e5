"""Backups return with a volume whose tombstones the disks and the store have forgotten."""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, require_condition, wait_until

MAX_DISK_TOMBSTONE_COUNT, MAX_STORE_TOMBSTONE_COUNT = 2048, 4096
BATCH_SIZE = 50


def forget_volume(cluster, store):
    """Deletes `disk`, and then more volumes than anything keeps tombstones of."""
    volume_id = cluster.show_volume()["id"]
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
                for name in cluster.nodes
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
