"""A host's start neither cancels its drain nor revives a cancelled one."""

import time

from cases.moves.absent_host_drains import create_cluster, start_host
from cases.naming.recovered_names import wipe_etcd
from harness.verdicts import check_promise, register_case


@register_case("early_crash", "new_address")
def cancel_while_host_is_down(variant):
    cluster, host = create_cluster()
    cluster.run_cli(f"host drain {host} --no-wait")
    time.sleep(0 if variant == "early_crash" else 3)
    cluster.kill_nodes(host)
    time.sleep(3)
    cluster.retry_cli(f"host drain {host} --cancel")
    time.sleep(3)
    wipe_etcd(cluster)
    cluster.start_etcd()
    time.sleep(12)
    assert not cluster.get_host(host)["is_draining"]
    if variant == "new_address":
        path = cluster.directory / host / "qvol.toml"
        address = cluster.nodes[host].nbd_address
        path.write_text(path.read_text().replace(address, "127.0.0.1:7999"))
    is_draining, hosts = start_host(cluster, host)
    check_promise(
        not is_draining and host in hosts,
        f"{host} has {is_draining=}, and the volume has {hosts=}",
    )


@register_case()
def flag_after_return_during_move():
    """The host is down at the drain request. The store never fails."""
    cluster, host = create_cluster()
    reconciler = cluster.get_reconciler()
    cluster.kill_nodes(host)
    cluster.retry_cli(f"host drain {host} --no-wait", via=reconciler)
    time.sleep(8)
    cluster.start_nodes(host)
    time.sleep(20)
    is_draining = cluster.get_host(host)["is_draining"]
    cluster.try_cli("status --intents")
    hosts = set()
    for index in range(4):
        cluster.run_cli(f"volume create new{index} --size 8MiB")
        hosts.update(cluster.list_replica_hosts(f"new{index}"))
    check_promise(is_draining, f"{host} has {is_draining=}; new volumes have {hosts=}")
