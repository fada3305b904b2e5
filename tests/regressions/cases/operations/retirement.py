"""Removed hosts and revoked certificates are refused, also after a restart without the store."""

import json
import shutil

import nbd
from harness.deployment import Deployment, read_store, run_etcdctl
from harness.processes import run_command, start_process
from harness.verdicts import check_promise, register_case, require_condition, wait_until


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
        cluster.run_cli(
            f"cert issue nbd-client {name} --all-tenants --output-directory {directory}"
        )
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


@register_case()
def commands_reach_a_live_node_with_all_seeds_removed_and_running():
    cluster = Deployment(6)
    cluster.run_cli("volume create disk --size 8MiB --nodes node4,node5,node6")
    cluster.write_block("node4")
    for name in ["node1", "node2", "node3"]:
        cluster.retry_cli(f"host remove {name}", via=name)
    status = cluster.read_json("status")
    check_promise(status["node"] > "node3", "a removed host reported the status")
    assert cluster.list_problem_kinds() == ["no_live_seed"]
    cluster.run_cli("volume create second --size 8MiB")

    path = cluster.directory / "removed.sock"
    command = cluster.build_host_command("node1", f"attach --socket {path}")
    start_process(*command, log_name="removed")
    require_condition(path.exists, 20, path)
    uri = f"nbd+unix:///disk?socket={path}"
    result = run_command("timeout", "3", "nbdinfo", "--size", uri, check=False)
    check_promise(result.returncode != 0, "a removed host's frontend opened a volume")
    assert cluster.search_logs("was removed: empty its disks")


@register_case()
def disk_is_accepted_only_in_the_generation_that_formatted_it():
    cluster = Deployment(2)
    node, old_disk = cluster.nodes["node2"], cluster.directory / "old-disk"
    credentials = cluster.directory / "node2" / "credentials"
    cluster.stop_nodes("node2")
    cluster.retry_cli("host remove node2")
    node.data_directory.rename(old_disk)
    # The second join follows a new installation of the system, and keeps the data.
    for _ in range(2):
        shutil.rmtree(credentials)
        cluster.join_host("node2")
    shutil.rmtree(node.data_directory)
    old_disk.rename(node.data_directory)
    cluster.start_nodes("node2", wait=False)
    is_disk_refused = wait_until(lambda: cluster.search_logs("only with empty"), 10)
    check_promise(is_disk_refused, "a disk from before the removal was opened")


@register_case()
def admin_is_revoked_only_by_another_and_loses_its_open_connection():
    cluster = Deployment(1)
    directory = cluster.directory / "other"
    cluster.run_cli(
        f"cert issue admin other --all-tenants --output-directory {directory}"
    )
    serials = {it["name"]: it["serial"] for it in cluster.read_json("cert list")}
    refusal = cluster.try_cli(f"cert revoke {serials['admin']}")
    check_promise("own certificate" in refusal.text, "an admin revoked itself")
    assert "mistyped" in cluster.run_cli(f"cert revoke {serials['other'][:-1]}").text

    connection = cluster.connect_api("node1", directory)

    def is_closed():
        try:
            connection.request("GET", "/v1/node")
            connection.getresponse().read()
        except OSError:
            return True
        return False

    assert not is_closed()
    cluster.run_cli(f"cert revoke {serials['other']}")
    check_promise(wait_until(is_closed, 5, 0.2), "the revoked admin is still connected")


@register_case()
def binary_below_the_cluster_version_neither_starts_nor_replaces_a_node():
    cluster = Deployment(3)
    require_condition(lambda: "policy" in read_store(), 20, "the stored policy")
    keys = run_etcdctl("get", "--prefix", "/qvol/", "--keys-only").stdout.split()
    key = next(key for key in keys if key.endswith("/policy"))
    run_etcdctl("put", key, json.dumps({"cluster_version": 1000}))
    run_etcdctl("put", f"{key}-token", "1")
    caches = cluster.nodes["node1"].state_directory.glob
    # In CBOR, with the value 1000.
    field = b"cluster_version\x19\x03\xe8"
    require_condition(
        lambda: any(field in path.read_bytes() for path in caches("**/catalog")),
        20,
        "the cached version",
    )
    refusal = cluster.try_cli(f"reload --force {cluster.nodes['node1'].pid}")
    check_promise(cluster.is_node_running("node1"), "the refused reload ended the node")
    assert "feature level 1000" in refusal.text
    cluster.stop_nodes("node1")
    result = run_command(*cluster.build_host_command("node1", "node"), check=False)
    check_promise("feature level 1000" in result.text, "the node started")
