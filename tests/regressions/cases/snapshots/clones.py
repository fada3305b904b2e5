"""Clones stay exact without their parent and the store, through damage and on full disks."""

import json
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from cases.snapshots.commands import INVALID, NOT_FOUND, REFUSED, check_exit_codes
from cases.storage.full_disks import fill_disks
from harness.blocks import BLOCK_SIZE, MIB, build_block, find_content
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE_ZEROES
from harness.processes import run_command
from harness.snapshots import ModelledVolume, read_export
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
    wait_until,
)

FIRST_HOSTS = "node1,node2,node3"


def create_golden_image(cluster, size=8 * MIB):
    """Returns the content of disk/golden, whose second half is a hole, and its id."""
    volume = ModelledVolume(cluster, size)
    volume.write_random(0, size // 2)
    volume.write_data(0, build_block("golden", 0))
    snapshot_id = volume.create_snapshot("golden")["id"]
    volume.write_random(0, MIB)
    volume.disconnect_writer()
    return bytearray(volume.snapshots["golden"]), snapshot_id


def change_clone(cluster, name, content, seed):
    """Applies unaligned writes, trims and zeroings to the clone and to `content`."""
    generator = random.Random(seed)
    with cluster.connect_client("node1", name) as client:
        for command in [None, TRIM, WRITE_ZEROES] * 4:
            length = generator.choice([512, BLOCK_SIZE, 100_352])
            offset = generator.randrange(0, len(content) - length, 512)
            data = bytes(length) if command else generator.randbytes(length)
            if command:
                client.complete_requests([(command, offset, length)])
            else:
                client.write(offset, data)
            content[offset : offset + length] = data
        client.disconnect()


def check_content(cluster, export, expected, node="node1"):
    is_exact = read_export(cluster, export, node) == expected
    check_promise(is_exact, f"{export} through {node}: {is_exact=}")


@register_case()
def commands_and_backups():
    cluster = DevCluster(4)
    content, snapshot_id = create_golden_image(cluster)
    [created] = cluster.read_json("volume clone disk/golden big --size 12MiB")
    assert created["name"] == "big"
    report = cluster.show_volume("big")
    assert report["image"]["snapshot_id"] == snapshot_id
    assert [it["allocated_bytes"] for it in report["replicas"]] == [0] * 3
    assert "disk/golden" in cluster.run_cli("volume list").stdout
    for index, host in enumerate(cluster.nodes):
        cluster.run_cli(f"volume clone disk/golden near{index} --near {host}")
        assert host in cluster.list_replica_hosts(f"near{index}")
    check_exit_codes(
        cluster,
        [
            ("volume clone disk/golden big", REFUSED),
            ("volume clone disk/golden small --size 1MiB", INVALID),
            ("volume clone disk/golden huge --size 8TiB", REFUSED),
            ("volume clone disk/absent other", NOT_FOUND),
            ("volume clone disk/golden:0123456789abcdef other", NOT_FOUND),
            ("volume clone disk/golden a/b", INVALID),
            ("volume clone disk/golden other --nodes node9", REFUSED),
            ("volume clone disk/golden other --nodes node1,node1", INVALID),
            (f"volume clone disk/golden x --nodes {FIRST_HOSTS} --near node4", INVALID),
            ("image delete disk/golden", REFUSED),
        ],
    )

    golden, content = bytes(content), content + bytes(4 * MIB)
    check_content(cluster, "big", content)
    for seed, name in enumerate(["old", "new"]):
        change_clone(cluster, "big", content, seed)
        cluster.run_cli(f"snapshot create big {name}")
    cluster.run_cli("snapshot export big/old old.qcow2")
    cluster.run_cli("snapshot export big/new new.qcow2 --from old")
    cluster.run_cli("volume import restored new.qcow2")
    check_content(cluster, "restored", content)
    # It copies only what block status reports as data.
    run_command("nbdcopy", cluster.get_uri("node2", "big"), "copy.raw")
    with open("copy.raw", "rb") as copy:
        check_promise(copy.read() == content, "nbdcopy's copy is exact")
    check_content(cluster, "near0", golden)


@register_case()
def without_parent_hosts_and_store():
    cluster = DevCluster(6, {"replace_delay": "2s"})
    content, snapshot_id = create_golden_image(cluster)
    golden = bytes(content)
    cluster.run_cli(f"volume clone disk/golden vm --nodes {FIRST_HOSTS}")
    change_clone(cluster, "vm", content, 1)
    cluster.run_cli("volume delete disk")
    cluster.run_cli("dev store stall")
    for node in ("node1", "node2", "node3"):
        cluster.kill_nodes(node)
        require_condition(
            lambda node=node: (
                (report := cluster.show_volume("vm", "node6")).get("state") == "healthy"
                and node not in [it["node"] for it in report["replicas"]]
            ),
            60,
            f"the replacement of {node}",
        )
    check_content(cluster, "vm", content, "node4")
    command = f"volume clone disk/golden:{snapshot_id} job --generate-name --count 3"
    for name in cluster.run_cli(command, "node6").stdout.split():
        check_content(cluster, name, golden, "node5")


@register_case()
def damaged_image_and_recovery():
    cluster = DevCluster(5, {"wal_size": "4MiB"})
    content, _ = create_golden_image(cluster)
    cluster.run_cli("volume clone disk/golden vm --nodes node1,node4,node5")
    cluster.run_cli("volume delete disk")
    cluster.corrupt_block("node4", "golden")
    with cluster.connect_at_controller("node4", "vm") as client:
        content[-BLOCK_SIZE:] = b"x" * BLOCK_SIZE
        client.complete_requests([(TRIM, BLOCK_SIZE, MIB)])
        content[BLOCK_SIZE : BLOCK_SIZE + MIB] = bytes(MIB)
        check_content(cluster, "vm", content, "node4")
        client.disconnect()
    # Only the repair puts the block on this disk again.
    cluster.find_block("node4", "golden")
    cluster.kill_nodes("node1", "node5")
    cluster.volume_name = "vm"
    recovered = cluster.recover_volume()
    cluster.wait_until_healthy()
    cluster.kill_nodes("node4")
    check_content(cluster, recovered, content, "node2")


@register_case("named", "generated")
def right_after_the_loss_of_a_holder(naming):
    cluster = DevCluster(5)
    content, _ = create_golden_image(cluster)
    cluster.run_cli("volume clone disk/golden first", "node1")
    cluster.kill_nodes(cluster.list_replica_hosts("first")[-1])
    option = "--generate-name" * (naming == "generated")
    result = cluster.try_cli(
        f"volume clone disk/golden next {option} --json", via="node1"
    )
    check_promise(result.returncode == 0, f"the clone's result is {result.text}")
    check_content(cluster, json.loads(result.stdout)[0]["name"], content)


@register_case()
def last_intact_image_block_on_a_stopped_host():
    cluster = DevCluster(4, {"wal_size": "4MiB"})
    content, _ = create_golden_image(cluster)
    cluster.run_cli(f"volume clone disk/golden vm --nodes {FIRST_HOSTS}")
    cluster.run_cli("volume delete disk")
    cluster.stop_nodes("node3")
    for node in ("node1", "node2"):
        cluster.find_block(node, "golden")
        while find_content(cluster.list_block_files(node), build_block("golden", 0)):
            cluster.corrupt_block(node, "golden")
    cluster.try_cli("volume scrub vm")

    def is_reported():
        problems = cluster.query_json("status")["problems"]
        return any(it["subject"] == "image disk/golden" for it in problems)

    check_promise(wait_until(is_reported, 30), "the status names the image")
    cluster.start_nodes("node3")
    check_promise(wait_until(lambda: not is_reported(), 30), "the problem clears")
    check_content(cluster, "vm", content)


@register_case()
def revert_and_removal_of_a_disk_and_a_host():
    cluster = DevCluster(5)
    content, _ = create_golden_image(cluster)
    cluster.run_cli(f"volume clone disk/golden vm --nodes {FIRST_HOSTS}")
    cluster.run_cli("volume delete disk")
    change_clone(cluster, "vm", content, 1)
    cluster.run_cli("snapshot create vm kept")
    change_clone(cluster, "vm", bytearray(content), 2)
    cluster.run_cli("snapshot revert vm kept")

    os.mkdir("added")
    cluster.run_cli(f"disk add node2 {os.path.abspath('added')}")
    cluster.run_cli("disk drain node2 0")
    cluster.retry_cli("disk remove node2 0")
    cluster.run_cli("host drain node3")
    cluster.stop_nodes("node3")
    cluster.retry_cli("host remove node3")
    # Both remaining copies of the image were made by the drains.
    cluster.kill_nodes("node1")
    check_content(cluster, "vm", content, "node2")
    cluster.run_cli("volume clone vm/kept successor", "node2")
    cluster.run_cli("snapshot delete vm kept", "node2")
    for name in ("vm", "successor"):
        check_content(cluster, name, content, "node4")


@register_case()
def zeroing_on_full_disks():
    cluster = DevCluster(3, {"wal_size": "8MiB", "capacity": "96MiB"})
    content, _ = create_golden_image(cluster)
    cluster.run_cli("volume clone disk/golden vm")
    cluster.create_volume("filler")
    with cluster.connect_client("node1", "vm", 60) as client:
        client.write(0, bytes(content[:BLOCK_SIZE]))
        fill_disks(cluster.connect_client("node1", "filler"))
        results = []
        for command, offset, length in [
            (TRIM, BLOCK_SIZE, BLOCK_SIZE),
            (WRITE_ZEROES, MIB, MIB),
            (WRITE_ZEROES, 3 * MIB + 512, 512),
        ]:
            results.append(client.try_request(command, offset, length))
            if results[-1] == "done":
                content[offset : offset + length] = bytes(length)
        # The last would store a block that only the image has.
        is_expected = results == ["done", "done", "ENOSPC"]
        check_promise(is_expected, f"the zeroings return {results=}")
    check_content(cluster, "vm", content)
    cluster.restart_nodes("node1", "node2", "node3")
    check_content(cluster, "vm", content, "node2")


@register_case()
def chain_of_generations():
    cluster = DevCluster(3)
    content, _ = create_golden_image(cluster, 2 * MIB)
    parent = "disk"
    for generation in range(20):
        name = f"generation{generation}"
        cluster.run_cli(f"volume clone {parent}/golden {name}")
        cluster.run_cli(f"volume delete {parent}")
        change_clone(cluster, name, content, generation)
        cluster.run_cli(f"snapshot create {name} golden")
        parent = name
    check_content(cluster, parent, content)


@register_case()
def holders_grow_with_the_clones():
    cluster = DevCluster(6)
    content, _ = create_golden_image(cluster)
    cluster.run_cli("volume clone disk/golden first")
    assert len(cluster.read_json("image list")[0]["copies"]) == 3
    outcomes = cluster.read_json("volume clone disk/golden job --count 64")
    assert [it["name"] for it in outcomes] == [f"job-{it}" for it in range(1, 65)]
    require_condition(
        lambda: len(cluster.read_json("image list")[0]["copies"]) == 6,
        30,
        "a copy on each host",
    )
    check_content(cluster, "job-64", content)


@register_case(core_count=2)
def concurrent_clones_need_neither_parent_nor_all_hosts():
    """Among 24 hosts, each clones the image that it holds. The store and the parent's hosts hang."""
    cluster = DevCluster(24, {"wal_size": "8MiB"})
    content, snapshot_id = create_golden_image(cluster, MIB * 2)
    cluster.run_cli("image publish disk/golden --hosts all")
    cluster.run_cli("dev store stall")
    cluster.signal_nodes(signal.SIGSTOP, *FIRST_HOSTS.split(","))

    def clone_and_read(node):
        command = (
            f"volume clone disk/golden:{snapshot_id} boot --generate-name --near {node}"
        )
        start_time = time.monotonic()
        name = cluster.run_cli(command, via=node).stdout.strip()
        log_message(f"{name} took {time.monotonic() - start_time:.3f} s")
        return read_export(cluster, name, node) == content

    with ThreadPoolExecutor(4) as executor:
        results = list(executor.map(clone_and_read, list(cluster.nodes)[3:]))
    check_promise(all(results), f"the clones equal the image: {results}")


@register_case()
def right_after_the_drain_of_a_holders_disk():
    """No other host could take a copy, and the publication's view of the holders is outdated."""
    cluster = DevCluster(3, options="--disks 2")
    cluster.create_volume(size="16MiB")
    cluster.fill_volume("node1", 4)
    cluster.run_cli("snapshot create disk golden")
    cluster.run_cli("volume clone disk/golden first")
    cluster.run_cli("host resync-limits --max-rate 1MiB")
    replica = cluster.show_volume("first")["replicas"][0]
    cluster.run_cli(f"disk drain {replica['node']} {replica['slot']} --no-wait")
    result = cluster.try_cli("volume clone disk/golden second")
    check_promise(result.returncode == 0, result.text)
