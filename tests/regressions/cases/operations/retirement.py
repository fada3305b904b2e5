"""Removed hosts and revoked certificates are refused, also after a restart without the store."""

import shutil

import nbd
from harness.deployment import Deployment
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def removed_host_joins_again_only_with_empty_disks():
    cluster = Deployment(4)
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.run_cli("host drain node3")
    cluster.retry_cli("host remove node3", via="node1")
    cluster.run_cli("host remove node3", via="node1")
    cluster.restart_nodes("node3")
    is_revived = wait_until(lambda: len(cluster.read_json("host list")) > 3, 3, 0.5)
    check_promise(not is_revived, "the removed host is listed again")

    cluster.stop_nodes("node3")
    shutil.rmtree(cluster.directory / "node3" / "credentials")
    join = cluster.build_host_command("node3", "join")
    result = run_command(*join, input=cluster.create_invitation("node3"), check=False)
    check_promise(result.returncode != 0, "the removed host joined with its old disk")
    shutil.rmtree(cluster.nodes["node3"].data_directory)
    cluster.join_host("node3")
    cluster.start_nodes("node3")
    cluster.wait_for_hosts()
    cluster.retry_cli("volume create second --size 8MiB --nodes node3")

    cluster.kill_nodes("node2")
    refusal = cluster.try_cli("host remove node4", via="node1")
    check_promise(refusal.returncode != 0, "a removal took the volume's majority")
    check_promise(cluster.try_read_label("node1") == "data", "the volume lost a write")
    report = cluster.read_json("upgrade finalize")
    assert (report["cluster_version"], report["can_roll_back"]) == (1, False)


def connect_with_tls(cluster, name):
    client = nbd.NBD()
    client.set_tls(nbd.TLS_REQUIRE)
    client.set_tls_certificates(str(cluster.directory / name))
    client.set_export_name("disk")
    client.connect_tcp(*cluster.nodes["node2"].nbd_address.split(":"))
    return client


def is_refused(function):
    try:
        function()
    except nbd.Error:
        return True
    return False


@register_case()
def revocation_closes_connections_and_outlives_a_restart_without_the_store():
    cluster = Deployment(3)
    cluster.create_volume()
    for name in ["kept", "stolen"]:
        directory = cluster.directory / name
        cluster.run_cli(f"cert issue nbd-client {name} --output-directory {directory}")
    kept, stolen = (connect_with_tls(cluster, name) for name in ["kept", "stolen"])
    stolen.pread(4096, 0)
    serials = {it["name"]: it["serial"] for it in cluster.read_json("cert list")}
    cluster.run_cli(f"cert revoke {serials['stolen']}", via="node1")
    revoked = [it["name"] for it in cluster.read_json("cert list") if it["is_revoked"]]
    assert revoked == ["stolen"]
    is_closed = wait_until(lambda: is_refused(lambda: stolen.pread(4096, 0)), 5, 0.2)
    check_promise(is_closed, "the revoked client still reads")
    kept.pread(4096, 0)

    cluster.etcd.kill()
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes("node2")
    cluster.start_nodes("node1", "node3")
    connect_with_tls(cluster, "kept").pread(4096, 0)
    check_promise(
        is_refused(lambda: connect_with_tls(cluster, "stolen")),
        "the revoked client connected after the restart",
    )
