"""A drain or cancellation for an absent host survives the store's loss and the host's return."""

import shutil
import time

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case

SETTINGS = {"resync_min_rate": "1MiB", "resync_max_rate": "1MiB"}


def create_cluster():
    """Returns the cluster, and a member of its volume that is not the reconciler."""
    cluster = Deployment(4, SETTINGS)
    cluster.create_volume()
    cluster.fill_volume("node1", 96)
    return cluster, "node2" if cluster.get_reconciler() == "node3" else "node3"


def restart_store(cluster, variant):
    """The backup is newer than every drain command, and lacks only an unrelated resize."""
    directory, backup = cluster.directory / "etcd", cluster.directory / "backup"
    cluster.etcd.terminate()
    cluster.etcd.wait()
    shutil.copytree(directory, backup)
    cluster.start_etcd()
    cluster.retry_cli("volume resize disk --size 2GiB")
    time.sleep(2)
    cluster.etcd.terminate()
    cluster.etcd.wait()
    if variant != "kept":
        shutil.rmtree(directory)
    if variant == "restored":
        backup.rename(directory)
    cluster.start_etcd()
    time.sleep(15)
    cluster.try_cli("status --intents")


def start_host(cluster, host):
    """Returns the host's draining flag and the volume's hosts, after any move."""
    cluster.start_nodes(host)
    time.sleep(12)
    cluster.run_cli("host resync-limits --max-rate 200MiB --min-rate 200MiB")
    time.sleep(12)
    cluster.try_cli("status --intents")
    return cluster.get_host(host)["is_draining"], cluster.list_replica_hosts()


@register_case("restored", "wiped", "kept")
def cancel_while_host_is_down(variant):
    cluster, host = create_cluster()
    cluster.run_cli(f"host drain {host} --no-wait")
    time.sleep(3)
    cluster.kill_nodes(host)
    cluster.retry_cli(f"host drain {host} --cancel")
    time.sleep(3)
    restart_store(cluster, variant)
    assert not cluster.get_host(host)["is_draining"]
    assert host in cluster.list_replica_hosts()
    is_draining, hosts = start_host(cluster, host)
    check_promise(
        not is_draining and host in hosts,
        f"{host} has {is_draining=}, and the volume has {hosts=}",
    )


@register_case("restored", "wiped", "kept")
def drain_while_host_is_down(variant):
    cluster, host = create_cluster()
    cluster.kill_nodes(host)
    cluster.retry_cli(f"host drain {host} --no-wait")
    time.sleep(3)
    restart_store(cluster, variant)
    assert cluster.get_host(host)["is_draining"]
    is_draining, hosts = start_host(cluster, host)
    check_promise(
        is_draining and host not in hosts,
        f"{host} has {is_draining=}, and the volume has {hosts=}",
    )
