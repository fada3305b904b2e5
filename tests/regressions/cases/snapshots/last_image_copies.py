"""The image of a deleted volume cannot be recomputed, so its last copies must repair and outlast the others."""

import time

from harness.blocks import BLOCK_SIZE, MIB, build_block, flip_bit
from harness.dev_cluster import DevCluster
from harness.mapped_files import locate_address, read_maps
from harness.nbd_client import WRITE
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case, require_condition, wait_until

MIB_COUNT = 48
# `volume recover` gives up after 20 s without progress.
COPY_SECONDS = 23


def list_whole_copies(cluster):
    [image] = cluster.query_json("image list")
    return [copy for copy in image["copies"] if copy["is_whole"]]


@register_case()
def each_map_has_another_damaged_leaf():
    cluster, indexes = DevCluster(3, {"wal_size": "4MiB"}), range(0, 8192, 2)
    cluster.create_volume(size="64MiB")
    with cluster.connect_client() as client:
        client.complete_requests(
            [(WRITE, it * BLOCK_SIZE, build_block("golden", it)) for it in indexes]
        )
    cluster.run_cli("snapshot create disk golden")
    cluster.run_cli("volume clone disk/golden vm")
    cluster.retry_cli("volume delete disk")
    # The write-back of an idle disk starts after 3 s.
    time.sleep(6)
    cluster.stop_nodes(*cluster.nodes)
    for node, block in zip(cluster.nodes.values(), (500, 1300, 2100)):
        [image_map] = (it for it in read_maps(node.data_directory) if it.runs)
        *_, leaf = (it for it in image_map.leaves if it.first_block <= block)
        path, offset = locate_address(node.data_directory, leaf.address)
        flip_bit(path, offset + BLOCK_SIZE - 1)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy("vm")
    cluster.run_cli("volume scrub vm")
    require_condition(
        lambda: len(cluster.search_logs("an image is damaged")) >= 3, 20, "the damage"
    )
    time.sleep(1)
    is_repaired = wait_until(lambda: len(list_whole_copies(cluster)) == 3, 40)
    check_promise(is_repaired, f"the whole copies are {list_whole_copies(cluster)}")
    with cluster.connect_client(export="vm") as client:
        labels = {client.read_label(it) for it in indexes}
    check_promise(labels == {"golden"}, f"the clone has {labels}")


@register_case()
def recovery_while_a_learner_copies_the_image():
    """node4 drains, and is the last voter. The learner on node1 has only the clone's own blocks."""
    cluster = DevCluster(6, options="--disks 2")
    cluster.create_volume("base", size=f"{MIB_COUNT}MiB")
    cluster.fill_volume("node4", MIB_COUNT, "base")
    cluster.run_cli("snapshot create base golden")
    cluster.run_cli("volume clone base/golden disk --nodes node4,node2,node3")
    cluster.retry_cli("volume delete base")
    cluster.write_block("node4")
    cluster.run_cli("host resync-limits --max-rate 512KiB")
    cluster.run_cli("volume move disk --from node4 --to node1 --no-wait")
    cluster.run_cli("host drain node4 --no-wait")
    require_condition(
        lambda: any(
            it["role"] == "learner" and it["allocated_bytes"]
            for it in cluster.show_volume()["replicas"]
        ),
        20,
        "the learner's own blocks",
    )
    old_id = cluster.show_volume()["id"]
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --dry-run")
    survivor = cluster.read_json("volume recover disk --dry-run")["survivor"]
    check_promise(survivor == "node4", f"the plan takes the copy on {survivor}")

    thread = start_thread(lambda: cluster.recover_volume("--from node1", timeout=120))
    require_condition(
        lambda: len(cluster.query_json("volume list")) == 2, 20, "the new volume"
    )
    deadline = time.monotonic() + COPY_SECONDS
    cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
    [copy] = list_whole_copies(cluster)
    for command in ["host remove node4", f"disk remove node4 {copy['slot']}"]:
        is_refused = wait_until(
            lambda it=command: "last copy of the image" in cluster.try_cli(it).text, 10
        )
        check_promise(is_refused, f"`{command}` does not protect the image")
    thread.join(max(0, deadline - time.monotonic()))
    check_promise(thread.is_alive(), "recover ended while the image was being copied")

    cluster.try_cli("host resync-limits --reset")
    thread.join()
    offset = MIB_COUNT * MIB - BLOCK_SIZE
    outcome = cluster.try_client(
        "node1", None, 20, lambda it: any(it.read(offset, BLOCK_SIZE))
    )
    check_promise(outcome is True, f"the read of an image block gave {outcome}")
    cluster.retry_cli("host remove node4")


@register_case()
def removal_of_host_with_last_intact_block():
    """node4 has the image but no replica, and is down. One block is corrupt on the other hosts."""
    cluster, members = DevCluster(4), ("node1", "node2", "node3")
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    cluster.run_cli("snapshot create disk golden")
    cluster.run_cli("image publish disk/golden --hosts 4")
    cluster.run_cli(f"volume clone disk/golden vm --nodes {','.join(members)}")
    cluster.retry_cli("volume delete disk")
    time.sleep(6)
    cluster.stop_nodes(*cluster.nodes)
    for node in map(cluster.nodes.get, members):
        [image_map] = (it for it in read_maps(node.data_directory) if it.runs)
        flip_bit(*locate_address(node.data_directory, image_map.runs[0].address))
    cluster.start_nodes(*members)
    cluster.wait_until_healthy("vm")
    cluster.run_cli("volume scrub vm")
    require_condition(
        lambda: "data_corrupt" in cluster.list_problem_kinds(), 30, "the damage"
    )
    removal = cluster.try_cli("host remove node4")
    check_promise("last copy of the image" in removal.text, removal.text)
    cluster.start_nodes("node4")
    cluster.retry_cli("host remove node4")
    label = cluster.try_read_label("node1", "vm")
    check_promise(label == "data", f"the clone has {label=}")
