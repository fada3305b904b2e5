"""The image commands: publication, its interruptions, full disks and repair."""

import signal

from harness.blocks import MIB, build_block, find_content
from harness.dev_cluster import DevCluster
from harness.snapshots import ModelledVolume
from harness.verdicts import check_promise, register_case, require_condition, wait_until

INVALID, NOT_FOUND, REFUSED = 2, 4, 5
SLOW_RATES = {"resync_max_rate": "4MiB", "resync_min_rate": "4MiB"}


def list_copies(cluster):
    return [it for image in cluster.read_json("image list") for it in image["copies"]]


def create_snapshot(cluster, data_mib):
    """Returns the volume. Its last block has data too."""
    volume = ModelledVolume(cluster, 256 * MIB)
    volume.write_random(0, data_mib * MIB - 4096)
    volume.write_data(100 * MIB, bytes(MIB))
    volume.create_snapshot("base")
    return volume


def start_publication(cluster):
    process = cluster.start_cli("image publish disk/base --hosts 3")
    require_condition(
        lambda: sum(it["copied_bytes"] > 2 * MIB for it in list_copies(cluster)) == 3,
        20,
        "three partial copies",
    )
    return process


def check_no_copies(cluster):
    is_freed = wait_until(lambda: not list_copies(cluster), 5)
    check_promise(is_freed, f"copies remain: {list_copies(cluster)}")


@register_case()
def image_lifecycle_without_store():
    cluster = DevCluster(5)
    volume = create_snapshot(cluster, 8)
    cluster.run_cli("dev store stall")
    report = cluster.read_json("image publish disk/base")
    check_promise(len(report["hosts"]) == 3, f"{report=}")
    volume.delete_snapshot("base")
    path = f"disk/base:{report['snapshot_id']}"
    report = cluster.read_json(f"image publish {path} --hosts all")
    check_promise(len(report["hosts"]) == 5, f"{report=}")
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes)
    require_condition(lambda: len(list_copies(cluster)) == 5, 20, "five copies")
    [image] = cluster.read_json("image list")
    check_promise(
        image["data_bytes"] == 8 * MIB
        and all(it["is_whole"] for it in image["copies"]),
        f"{image=}",
    )
    image_bytes = cluster.read_json("df")["cluster"]["image_bytes"]
    check_promise(40 * MIB <= image_bytes < 42 * MIB, f"{image_bytes=}")
    for command, expected in [
        ("image list", 0),
        ("image publish disk/base", NOT_FOUND),
        ("image publish disk", INVALID),
        (f"image publish {path} --hosts 0", INVALID),
        (f"image publish {path} --hosts 6", REFUSED),
        ("image delete disk/other", NOT_FOUND),
        ("image delete disk/base", 0),
        (f"image delete {image['id']}", NOT_FOUND),
        (f"image publish {path}", NOT_FOUND),
    ]:
        code = cluster.try_cli(command).returncode
        check_promise(code == expected, f"`{command}` exits with {code}, {expected=}")
    check_no_copies(cluster)


@register_case()
def publication_is_cancelled_resumed_and_overtaken_by_a_deletion():
    cluster = DevCluster(4, SLOW_RATES)
    volume = create_snapshot(cluster, 32)
    process = start_publication(cluster)
    process.send_signal(signal.SIGINT)
    check_promise(process.wait(10) != 0, "a cancelled publication succeeds")
    check_no_copies(cluster)

    start_publication(cluster).kill()
    volume.disconnect_writer()
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    copies = list_copies(cluster)
    is_kept = [it["copied_bytes"] > MIB and not it["is_whole"] for it in copies]
    check_promise(is_kept == [True] * 3, f"{copies=}")
    process = cluster.start_cli("image publish disk/base")
    cluster.kill_nodes(copies[0]["host"])
    check_promise(process.wait(90) == 0, "the publication fails with one host down")
    cluster.start_nodes(copies[0]["host"])
    require_condition(lambda: len(list_copies(cluster)) == 4, 20, "four copies")
    cluster.run_cli("image delete disk/base")

    process = start_publication(cluster)
    volume.delete_snapshot("base")
    code = process.wait(20)
    check_promise(code == NOT_FOUND, f"the publication exits with {code}")
    check_no_copies(cluster)


@register_case()
def full_disk_refuses_an_image():
    cluster = DevCluster(4, {"wal_size": "4MiB"}, disk={"size": 300 * MIB})
    volume = create_snapshot(cluster, 16)
    [other] = set(cluster.nodes) - set(cluster.list_replica_hosts())
    cluster.disks[other].fill_free_space()
    require_condition(
        lambda: cluster.get_host(other)["free_bytes"] < 64 * MIB,
        20,
        "the lack of space",
    )
    result = cluster.try_cli("image publish disk/base --hosts 4")
    check_promise(
        result.returncode == REFUSED and "too little disk space" in result.text,
        f"the publication says: {result.text}",
    )
    hosts = cluster.read_json("image publish disk/base")["hosts"]
    check_promise(len(hosts) == 3 and other not in hosts, f"{hosts=}, {other=}")
    volume.check_snapshots()


@register_case()
def corrupt_image_blocks_are_repaired_and_not_spread():
    cluster = DevCluster(5, {"wal_size": "4MiB"})
    volume = ModelledVolume(cluster, 16 * MIB)
    for index in range(3):
        volume.write_data(index * 4096, build_block("data", index))
    volume.write_random(MIB, 12 * MIB)
    snapshot = volume.create_snapshot("base")
    holders = cluster.read_json("image publish disk/base")["hosts"]
    [expected] = cluster.read_json("image list")
    volume.disconnect_writer()
    volume.delete_snapshot("base")
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes(*cluster.nodes)
    # Each block stays intact on one holder only. A holder may have a replica too.
    pairs = [(it, n) for it in holders for n in range(3) if n != holders.index(it)]
    for host, index in pairs:
        cluster.corrupt_block(host, "data", index)
        while find_content(cluster.list_block_files(host), build_block("data", index)):
            cluster.corrupt_block(host, "data", index)
    cluster.wait_for_hosts()
    cluster.run_cli(f"image publish disk/base:{snapshot['id']} --hosts all")
    [image] = cluster.read_json("image list")
    check_promise(image["content_hash"] == expected["content_hash"], f"{image=}")

    def count_intact_blocks(host):
        files = cluster.list_block_files(host)
        return sum(bool(find_content(files, build_block("data", n))) for n in range(3))

    def count_repaired_blocks():
        return sum(
            cluster.get_metrics(it)["qvol_repaired_blocks_total"] for it in holders
        )

    check_promise(wait_until(count_repaired_blocks, 10), "a holder repairs its copy")
    for host in set(cluster.nodes) - set(holders):
        require_condition(lambda it=host: count_intact_blocks(it) == 3, 30, host)
