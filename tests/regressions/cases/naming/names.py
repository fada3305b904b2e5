"""A name never leads to a deleted volume, and a live volume is never called unknown."""

import signal
import threading
import time

from harness.dev_cluster import DevCluster
from harness.verdicts import (
    Skipped,
    check_promise,
    register_case,
    require_condition,
    wait_until,
)

FIRST_HOSTS, LAST_HOSTS = ("node1", "node2", "node3"), ("node4", "node5", "node6")


def restore_store_beside_paused_hosts():
    """Only the paused hosts know `disk`. node4 was down since before its creation."""
    cluster = DevCluster(4)
    time.sleep(3)
    cluster.stop_nodes("node4")
    store, backup = cluster.back_up_store()
    cluster.create_volume()
    cluster.write_block("node1")
    store.execute("BEGIN EXCLUSIVE")  # No node may hold the lock while it is paused.
    cluster.signal_nodes(signal.SIGSTOP, *FIRST_HOSTS)
    time.sleep(0.1)
    store.rollback()
    backup.backup(store)
    cluster.start_nodes("node4")
    time.sleep(2)
    return cluster


@register_case()
def api_after_unnoticed_store_restore():
    cluster = restore_store_beside_paused_hosts()
    status, body = cluster.call_api("GET", "/v1/volumes/disk", via="node4")
    check_promise(
        status == 503, f"for the live volume, the API answers {status} {body}"
    )
    cluster.signal_nodes(signal.SIGCONT, "node1", "node2")
    require_condition(
        lambda: cluster.show_volume(via="node4").get("controller"), 30, "a controller"
    )
    # No name is known to be unused until the store is repaired.
    is_refused = wait_until(
        lambda: cluster.call_api("GET", "/v1/volumes/other", via="node4")[0] == 404, 40
    )
    check_promise(is_refused, f"with one host down, a typo has {is_refused=}")


@register_case()
def paused_hosts_after_unnoticed_store_restore():
    cluster = restore_store_beside_paused_hosts()
    threading.Timer(3, cluster.signal_nodes, (signal.SIGCONT, *FIRST_HOSTS)).start()
    label = cluster.try_read_label("node4")
    check_promise(
        label == "data" or "cannot determine" in label,
        f"a read of the live volume gave {label!r}",
    )


@register_case()
def recover_of_deleted_volume():
    """Only the store and two hosts know of the deletion, and they are down."""
    cluster = DevCluster(options="--store etcd")
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(5)
    cluster.kill_nodes("node3")
    cluster.retry_cli("volume delete disk")
    time.sleep(1)
    cluster.kill_nodes("node1", "node2")
    cluster.run_cli("dev store kill")
    cluster.start_nodes("node3")
    time.sleep(5)
    result = cluster.try_cli("volume recover disk --yes")
    check_promise(
        result.returncode != 0, f"`recover` of a deleted volume says {result.text!r}"
    )


@register_case(timeout=400, core_count=2)
def interrupted_create():
    """Two hosts die for good during a batch of creates."""
    for _ in range(5):
        cluster = DevCluster(5, options="--store etcd")
        process = cluster.start_cli(
            "volume create disk --size 1MiB --count 700", log_name="create"
        )
        require_condition(
            lambda cluster=cluster: (
                cluster.get_metrics("node5").get('qvol_replicas{condition="intact"}', 0)
                > 200
            ),
            60,
            "200 replicas",
            0.002,
        )
        cluster.kill_nodes("node4", "node5")
        time.sleep(25)
        pending_names = {
            intent["name"] for intent in cluster.query_json("status --intents")
        }
        volumes = [
            it
            for it in cluster.query_json("volume list")
            if it["state"] == "unavailable" and it["name"] in pending_names
        ]
        if volumes:
            break
        process.kill()
        cluster.run_cli("dev down")
    else:
        raise Skipped("no create was interrupted in 5 attempts")
    name = volumes[0]["name"]
    cluster.run_cli(f"volume delete {name} --id {volumes[0]['id']} --without-majority")
    time.sleep(80)
    result = cluster.try_cli(f"volume create {name} --size 1MiB")
    check_promise(
        "reserved" in result.text,
        f"80 s after the deletion, a create says {result.text!r}",
    )


@register_case()
def store_restore_after_delete_without_majority():
    cluster = DevCluster(6)
    volume_id = cluster.create_volume(nodes=LAST_HOSTS)
    store, backup = cluster.back_up_store()
    cluster.kill_nodes("node5", "node6")
    time.sleep(8)
    cluster.run_cli(f"volume delete disk --id {volume_id} --without-majority")
    time.sleep(5)
    backup.backup(store)
    time.sleep(70)
    result = cluster.try_cli("volume create disk --size 16MiB")
    volumes = cluster.query_json("volume list")
    check_promise(
        "reserved" in result.text and volumes == [],
        f"70 s after the restore, {volumes=}, and a create says {result.text!r}",
    )


@register_case()
def plain_name_without_any_witness():
    """The store and all other hosts are down when the hosts of an abandoned volume return."""
    cluster = DevCluster(6, {"wal_size": "8MiB"}, "--store etcd")
    old_id = cluster.create_volume()
    cluster.write_block("node1", "deleted")
    cluster.kill_nodes(*FIRST_HOSTS)
    cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
    result = cluster.try_cli("volume create disk --size 1GiB")
    cluster.run_cli("dev store kill")
    cluster.kill_nodes(*LAST_HOSTS)
    cluster.start_nodes(*FIRST_HOSTS)
    label = cluster.try_read_label("node2", timeout=40)
    check_promise(
        "reserved" in result.text and label == "deleted",
        f"a create says {result.text!r}, and the plain name on node2 gave {label!r}",
    )
