"""A recovery makes one copy a volume. The other copies may have what that one lacks."""

import shutil
import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.deployment import Deployment, read_store
from harness.dev_cluster import DevCluster
from harness.disks import remove_runtime_markers
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until

REFUSED = 5


def delete_markers(node):
    """Puts the replicas of the stopped `node` in doubt."""
    remove_runtime_markers(node.state_directory)
    for marker_path in list(node.state_directory.rglob("*.marker")):
        marker_path.unlink()


@register_case()
def source_has_corrupt_block():
    """Only the copies in doubt have the block intact, and nothing has read it on node1."""
    cluster = Deployment(3)
    volume_id = cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    for name in cluster.nodes:
        cluster.find_block(name)
    # The WAL no longer repairs the block once it has been written back.
    cluster.write_block("node1", "other", index=1)
    for name in cluster.nodes:
        cluster.find_block(name, "other", 1)
    cluster.stop_nodes(*cluster.nodes)
    cluster.corrupt_block("node1")
    delete_markers(cluster.nodes["node2"])
    delete_markers(cluster.nodes["node3"])
    cluster.start_nodes(*cluster.nodes)
    cluster.recover_volume("--from node1 --allow-single-copy")
    assert cluster.try_read_label("node1") == "EIO"
    require_condition(
        lambda: any(
            it["has_corrupt_blocks"] for it in cluster.show_volume()["replicas"]
        ),
        20,
        "the report of the corrupt block",
    )
    command = f"volume delete disk --id {volume_id} --without-majority"
    deletion = cluster.try_cli(command)
    check_promise(deletion.returncode == REFUSED, deletion.text)

    damaged_name, cluster.volume_name = cluster.volume_name, "disk"
    cluster.recover_volume("--from node2")
    assert cluster.try_read_label("node2") == "data"
    cluster.write_block("node1", export=damaged_name)
    cluster.retry_cli(command)


@register_case()
def old_majority_returns_with_intact_block():
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    for index, label in enumerate(["data", "other"]):
        cluster.write_block("node1", label, index=index)
        for name in cluster.nodes:
            cluster.find_block(name, label, index)
    cluster.stop_nodes(*cluster.nodes)
    cluster.corrupt_block("node1")
    cluster.start_nodes("node1")
    name = cluster.recover_volume("--allow-single-copy")
    cluster.start_nodes("node2", "node3")
    cluster.wait_until_healthy()
    cluster.wait_until_healthy("disk")
    require_condition(
        lambda: any(key.endswith(f"/{name}") for key in read_store()), 60, "its record"
    )
    # A read of the store makes the node's cached catalog current.
    cluster.retry_cli("status --intents", via="node1")
    deletion = cluster.try_cli("volume delete disk", via="node1")
    check_promise(
        deletion.returncode == REFUSED and name in deletion.text, deletion.text
    )
    assert cluster.try_read_label("node2", "disk") == "data"
    cluster.write_block("node1")
    cluster.retry_cli("volume delete disk")


def corrupt_first_copy(cluster):
    """Creates the volume, stops its hosts, and corrupts block 0 on node1. Returns the volume's id."""
    hosts = ("node1", "node2", "node3")
    volume_id = cluster.create_volume(size="16MiB")
    # The WAL no longer repairs the block once it has been written back.
    for index, label in enumerate(["data", "other"]):
        cluster.write_block("node1", label, index=index)
        for name in hosts:
            cluster.find_block(name, label, index)
    cluster.stop_nodes(*hosts)
    cluster.corrupt_block("node1")
    return volume_id


def wait_for_corruption_report(cluster):
    assert cluster.try_read_label("node1") == "EIO"
    require_condition(
        lambda: any(
            it["has_corrupt_blocks"] for it in cluster.show_volume()["replicas"]
        ),
        20,
        "the report of the corrupt block",
    )


@register_case(timeout=240)
def old_majority_returns_while_store_is_down():
    """No catalog lists the recovered volume."""
    cluster = Deployment(3)
    corrupt_first_copy(cluster)
    cluster.etcd.kill()
    cluster.start_nodes("node1")
    name = cluster.recover_volume("--allow-single-copy --without-store")
    cluster.start_nodes("node2", "node3")
    cluster.wait_until_healthy()
    cluster.wait_until_healthy("disk")
    wait_for_corruption_report(cluster)
    deletion = cluster.try_cli("volume delete disk", via="node1")
    check_promise(
        deletion.returncode == REFUSED and name in deletion.text, deletion.text
    )
    assert cluster.try_read_label("node2", "disk") == "data"
    cluster.write_block("node1")
    cluster.retry_cli("volume delete disk")


@register_case("running", "stopped", timeout=240)
def host_of_abandoned_copy_is_removed(variant):
    """The old volume is deleted while node2 and node3, which have the intact block, are down."""
    cluster = Deployment(5)
    volume_id = corrupt_first_copy(cluster)
    cluster.start_nodes("node1")
    name = cluster.recover_volume(via="node1")
    cluster.wait_until_healthy()
    wait_for_corruption_report(cluster)
    cluster.retry_cli(f"volume delete disk --id {volume_id} --without-majority")
    if variant == "running":
        cluster.start_nodes("node2")

    def try_removal():
        result = cluster.try_cli("host remove node2")
        check_promise(result.returncode != 0, result.text)
        return f"{name} may need the copy" in result.text

    require_condition(try_removal, 60, "a refusal that names the recovered volume")
    if variant == "stopped":
        cluster.retry_cli("host remove node3 --discard-last-copies")
        cluster.start_nodes("node2")
    cluster.volume_name = "disk"
    cluster.recover_volume(f"--id {volume_id} --from node2")
    assert cluster.try_read_label("node1") == "data"


@register_case("source_exists", "source_is_deleted", timeout=240)
def silent_recovery_of_other_generated_name(variant):
    """All `vm.g-ID` recover to `vm.r-ID`, so that name alone must not block a delete."""
    cluster = Deployment(6)

    def create_volume(hosts):
        options = f"--generate-name --size 16MiB --nodes {','.join(hosts)}"
        cluster.volume_name = cluster.read_json(f"volume create vm {options}")["name"]
        cluster.wait_until_healthy()
        return cluster.volume_name

    source_name = create_volume(["node4", "node5", "node6"])
    cluster.write_block("node1")
    cluster.stop_nodes("node5", "node6")
    recovered_name = cluster.recover_volume(via="node1")
    cluster.wait_until_healthy()
    hosts = cluster.list_replica_hosts()
    require_condition(
        lambda: any(key.endswith(f"/{recovered_name}") for key in read_store()),
        60,
        "its record",
    )
    cluster.start_nodes("node5", "node6")
    cluster.wait_for_hosts()
    if variant == "source_is_deleted":
        cluster.wait_until_healthy(source_name)
        cluster.retry_cli(f"volume delete {source_name}")
    other_hosts = [it for it in cluster.nodes if it not in hosts]
    command = f"volume delete {create_volume(other_hosts)}"
    cluster.kill_nodes(*hosts)
    # A read of the store makes the node's cached catalog current.
    cluster.retry_cli("status --intents", via=other_hosts[0])
    is_deleted = wait_until(
        lambda: cluster.try_cli(command, via=other_hosts[0]).returncode == 0, 30, 1
    )
    check_promise(is_deleted, f"{command!r} is refused beside {recovered_name}")


@register_case(timeout=240)
def old_copies_fill_the_disks():
    """The copies in doubt take the space that the recovered volume's second replica needs."""
    cluster = DevCluster(3, disk={"size": 400 * MIB})
    volume_id = cluster.create_volume(size="256MiB")
    cluster.fill_volume("node1", 200)
    cluster.write_block("node1")
    for name in cluster.nodes:
        cluster.find_block(name)
    cluster.stop_nodes(*cluster.nodes)
    for name in ("node2", "node3"):
        delete_markers(cluster.nodes[name])
    cluster.start_nodes(*cluster.nodes)
    name = cluster.recover_volume("--from node1")
    command = f"volume delete disk --id {volume_id} --without-majority"
    is_deleted = wait_until(lambda: cluster.try_cli(command).returncode == 0, 30, 3)
    check_promise(is_deleted, f"{name} has one replica, and {command!r} is refused")
    cluster.write_block("node1", index=1)


@register_case()
def source_has_unread_corrupt_block():
    """The resync rate keeps the copy to the second voter from reaching the block before the delete."""
    cluster = DevCluster(3, {"resync_min_rate": "64KiB", "resync_max_rate": "64KiB"})
    volume_id = cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 16)
    index = 16 * MIB // BLOCK_SIZE
    # The WAL no longer repairs the block once it has been written back.
    for label, block_index in [("data", index), ("other", index + 1)]:
        cluster.write_block("node1", label, index=block_index)
        for name in cluster.nodes:
            cluster.find_block(name, label, block_index)
    cluster.stop_nodes(*cluster.nodes)
    cluster.corrupt_block("node1", index=index)
    delete_markers(cluster.nodes["node2"])
    delete_markers(cluster.nodes["node3"])
    cluster.start_nodes(*cluster.nodes)
    damaged_name = cluster.recover_volume("--from node1 --allow-single-copy")
    command = f"volume delete disk --id {volume_id} --without-majority"

    def try_deletion():
        result = cluster.try_cli(command)
        check_promise(result.returncode == REFUSED, result.text)
        return "no second replica has verified" in result.text

    require_condition(try_deletion, 20, "a refusal because of unverified blocks")
    assert cluster.try_read_label("node1", index=index) == "EIO"

    cluster.run_cli("host resync-limits --max-rate 200MiB --min-rate 200MiB")
    cluster.volume_name = "disk"
    cluster.recover_volume("--from node2")
    assert cluster.try_read_label("node2", index=index) == "data"
    cluster.write_block("node1", export=damaged_name, index=index)
    cluster.retry_cli(command)


@register_case()
def recovered_volume_has_only_silent_hosts():
    """Only the catalog then shows it, and the old volume has the last copies that answer."""
    cluster = Deployment(3)
    volume_id = cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    cluster.find_block("node2")
    cluster.stop_nodes("node2", "node3")
    name = cluster.recover_volume("--from node1 --allow-single-copy")
    require_condition(
        lambda: any(key.endswith(f"/{name}") for key in read_store()), 60, "its record"
    )
    cluster.kill_nodes("node1")
    cluster.start_nodes("node2")
    require_condition(
        lambda: cluster.show_volume(via="node2").get("id"), 60, "its listing on node2"
    )
    command = f"volume delete disk --id {volume_id} --without-majority"

    def try_deletion():
        result = cluster.try_cli(command, via="node2")
        check_promise(result.returncode != 0, result.text)
        return name in result.text

    require_condition(try_deletion, 60, "a refusal that names the recovered volume")


@register_case(timeout=300)
def second_of_three_recoveries_is_deleted():
    """Only the first one's copies have the block that is corrupt in the third."""
    cluster = Deployment(5)
    cluster.create_volume(size="16MiB")
    cluster.stop_nodes("node4", "node5")

    def recover_from_node1(other_hosts, is_corrupt=False):
        """Returns the command that deletes the new volume."""
        cluster.stop_nodes(*cluster.nodes)
        if is_corrupt:
            cluster.corrupt_block("node1")
        for host in ("node2", "node3"):
            delete_markers(cluster.nodes[host])
        cluster.start_nodes("node1", *other_hosts)
        name = cluster.recover_volume("--from node1", via="node1")
        cluster.wait_until_healthy(via="node1")
        require_condition(
            lambda: any(key.endswith(f"/{name}") for key in read_store()),
            60,
            "its record",
        )
        return f"volume delete {name} --id {name[-16:]} --without-majority"

    first_deletion = recover_from_node1(["node2", "node3"])
    for index, label in enumerate(["data", "other"]):
        cluster.write_block("node1", label, index=index)
        for host in ("node1", "node2", "node3"):
            cluster.find_block(host, label, index)
    second_deletion = recover_from_node1(["node4", "node5"], is_corrupt=True)
    second_name = cluster.volume_name
    recover_from_node1(["node2", "node3"])
    cluster.retry_cli(second_deletion, via="node1")
    assert cluster.try_read_label("node1") == "EIO"
    require_condition(
        lambda: second_name not in cluster.try_cli("volume list", via="node1").text,
        30,
        "the deletion",
    )
    result = cluster.try_cli(first_deletion, via="node1")
    check_promise(result.returncode == REFUSED, result.text)


@register_case()
def recovered_volume_does_not_serve():
    """Nothing can then tell whether it has a corrupt block."""
    cluster = Deployment(3)
    volume_id = cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    cluster.stop_nodes(*cluster.nodes)
    delete_markers(cluster.nodes["node2"])
    delete_markers(cluster.nodes["node3"])
    cluster.start_nodes(*cluster.nodes)
    name = cluster.recover_volume("--from node1")
    cluster.wait_until_healthy()
    cluster.kill_nodes("node1", "node3")
    command = f"volume delete disk --id {volume_id} --without-majority"

    def try_deletion():
        result = cluster.try_cli(command, via="node2")
        check_promise(result.returncode != 0, result.text)
        return name in result.text

    require_condition(try_deletion, 60, "a refusal that names the recovered volume")


@register_case()
def export_of_other_incomplete_snapshot():
    """Two recoveries from different backups give one snapshot id different content."""
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    sources = ["node1", "node2"]
    for name in sources:
        cluster.write_block(name, name)
        cluster.find_block(name, name)
        cluster.stop_nodes(name)
        directory = cluster.nodes[name].data_directory
        run_command("cp", "-a", directory, f"{directory}.backup")
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
    cluster.write_block("node3")
    cluster.retry_cli("snapshot create disk daily")
    cluster.find_block("node3")
    cluster.stop_nodes(*cluster.nodes)
    for node in map(cluster.nodes.get, sources):
        shutil.rmtree(node.data_directory)
        shutil.move(f"{node.data_directory}.backup", node.data_directory)
    cluster.start_nodes(*cluster.nodes)

    def export_snapshot(name):
        path = cluster.directory / "daily.qcow2"
        return cluster.try_cli(f"snapshot export {name}/daily {path}")

    first_name = cluster.recover_volume("--from node1")
    cluster.volume_name = "disk"
    second_name = cluster.recover_volume("--from node2")
    for _ in range(2):
        assert export_snapshot(first_name).returncode == 0
    result = export_snapshot(second_name)
    check_promise(result.returncode == REFUSED, result.text)


@register_case(timeout=240)
def store_returns_before_it_lists_the_recovery():
    """A script repeats the refused delete while the store returns."""
    cluster = Deployment(5)
    corrupt_first_copy(cluster)
    cluster.etcd.kill()
    cluster.start_nodes("node1")
    cluster.recover_volume("--without-store", via="node1")
    cluster.start_nodes("node2", "node3")
    cluster.wait_until_healthy()
    cluster.wait_until_healthy("disk")
    wait_for_corruption_report(cluster)
    cluster.start_etcd()
    is_deleted = wait_until(
        lambda: cluster.try_cli("volume delete disk", via="node2").returncode == 0,
        15,
        0.05,
    )
    check_promise(not is_deleted, "the only intact copy of block 0 was deleted")


@register_case(timeout=240)
def unrelated_recoveries_lose_their_majorities():
    """Two volumes named `disk` are recovered and deleted in turn. Neither result needs the other."""
    cluster, names = Deployment(3), []
    for _ in range(2):
        cluster.volume_name = "disk"
        cluster.create_volume(size="16MiB")
        cluster.write_block("node1")
        cluster.stop_nodes("node2", "node3")
        names.append(cluster.recover_volume("--allow-single-copy", via="node1"))
        cluster.start_nodes("node2", "node3")
        cluster.wait_until_healthy()
        cluster.wait_until_healthy("disk")
        cluster.retry_cli("volume delete disk")
        time.sleep(5)
    volume_id = cluster.show_volume(names[0])["id"]
    cluster.stop_nodes("node2", "node3")
    time.sleep(10)
    command = f"volume delete {names[0]} --id {volume_id} --without-majority"
    deletion = cluster.try_cli(command, via="node1")
    check_promise(names[1] not in deletion.text, deletion.text)
