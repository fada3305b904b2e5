"""A raw block device keeps the promises of a data directory."""

import itertools
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.blocks import BLOCK_SIZE, KIB, MIB
from harness.dev_cluster import DevCluster
from harness.disks import MKFS_COMMANDS, LoopDisk, attach_loop_device
from harness.nbd_client import TRIM, WRITE
from harness.processes import create_directory, get_program, run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until

NAMES = ("node1", "node2", "node3")
DEVICE_SIZE = 160 * MIB
SUPERBLOCK_OFFSETS = (0, 4 * MIB)


def create_device(*options, size=DEVICE_SIZE, content=b""):
    image = create_directory() / "image"
    image.write_bytes(content)
    os.truncate(image, size)
    return attach_loop_device(image, *options)


def format_device(device, check=True):
    return run_command(get_program(), "format", "--device", device, check=check)


def read_device(device):
    run_command("blockdev", "--flushbufs", device)
    return Path(device).read_bytes()


def write_device(device, offset, data):
    with open(device, "r+b") as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def start_cluster(devices=None):
    """Returns the cluster, which has a volume, and the device of each node."""
    devices = dict(zip(NAMES, devices or [create_device() for _ in NAMES], strict=True))
    for device in devices.values():
        format_device(device)
    cluster = DevCluster(3, {f"{name}.data_directory": devices[name] for name in NAMES})
    cluster.create_volume()
    return cluster, devices


def list_lost_hosts(cluster):
    replicas = cluster.show_volume().get("replicas", [])
    return sorted(it["node"] for it in replicas if it["fault"] == "lost")


def write_at_random(client, expected, seed, write_count):
    """Mixes writes through the WAL with staged ones, and applies them to `expected`."""
    generator = random.Random(seed)
    for _ in range(write_count):
        data = generator.randbytes(generator.choice([4 * KIB, 12 * KIB, 256 * KIB]))
        offset = generator.randrange(0, len(expected) - len(data), BLOCK_SIZE)
        client.write(offset, data)
        expected[offset : offset + len(data)] = data


def check_content(cluster, expected, name="node3"):
    with cluster.connect_client(name) as client:
        for offset in range(0, len(expected), MIB):
            is_equal = client.read(offset, MIB) == expected[offset : offset + MIB]
            check_promise(is_equal, f"the MiB at {offset=} differs")


def check_no_damage(cluster):
    cluster.wait_until_healthy()
    events = str(cluster.show_volume()["events"])
    check_promise("learner" not in events, f"a replica was replaced: {events}")
    check_promise(not cluster.search_logs("corrupt|damaged"), "a node found damage")


@register_case("512", "4096")
def kills_under_load(sector_size):
    """The devices begin full of random bytes, and have sectors of `sector_size` bytes."""
    options = ("--sector-size", sector_size)
    content = random.Random(1).randbytes(DEVICE_SIZE)
    cluster, _ = start_cluster(
        [create_device(*options, content=content) for _ in NAMES]
    )
    expected = bytearray(32 * MIB)

    def kill_in_turn():
        for name in ("node1", "node2") * 2:
            time.sleep(0.5)
            cluster.kill_nodes(name)
            cluster.start_nodes(name)

    with cluster.connect_client("node3") as client, ThreadPoolExecutor() as executor:
        kills, seeds = executor.submit(kill_in_turn), itertools.count()
        while not kills.done():
            write_at_random(client, expected, next(seeds), 20)
        kills.result()
    cluster.kill_nodes(*NAMES)
    cluster.start_nodes(*NAMES)
    check_content(cluster, expected)
    for name in NAMES:
        cluster.wait_until_healthy()
        cluster.stop_nodes(name)
        check_content(cluster, expected, "node1" if name == "node3" else "node3")
        cluster.start_nodes(name)
    check_no_damage(cluster)


def create_volatile_disk():
    return LoopDisk(DEVICE_SIZE, None, is_volatile=True)


def get_image_path(device):
    path = Path(f"/sys/block/{Path(device).name}/loop/backing_file")
    return Path(path.read_text().strip())


@register_case("0", "20")
def power_cuts(flush_error_rate):
    """All three devices drop their caches after a write is acknowledged, and at each failed flush."""
    disks = [create_volatile_disk() for _ in NAMES]
    cluster, _ = start_cluster([disk.device for disk in disks])
    expected = bytearray(32 * MIB)
    for seed in range(4):
        for disk in disks:
            disk.send_command(f"flush_error {flush_error_rate}")
        with cluster.connect_client("node3") as client:
            write_at_random(client, expected, seed, 150)
        for disk in disks:
            disk.send_command("cut")
            disk.send_command("flush_error 0")
        cluster.kill_nodes(*NAMES)
        for disk in disks:
            disk.send_command("restore")
        cluster.start_nodes(*NAMES)
        check_content(cluster, expected)
    check_no_damage(cluster)


@register_case(timeout=300)
def full_device():
    cluster, devices = start_cluster()
    expected = bytearray()
    with cluster.connect_client("node3") as client:
        while True:
            data = os.urandom(MIB)
            if (outcome := client.try_request(WRITE, len(expected), data)) != "done":
                break
            expected += data
        check_promise(outcome == "ENOSPC", f"a write gave {outcome}")
        check_promise(len(expected) > 64 * MIB, f"only {len(expected)} bytes fit")
        write_at_random(client, expected, 0, 100)
    cluster.kill_nodes(*NAMES)
    cluster.start_nodes(*NAMES)
    check_content(cluster, expected)
    image = get_image_path(devices["node1"])
    full_bytes = image.stat().st_blocks * 512
    with cluster.connect_client("node3") as client:
        client.complete_requests([(TRIM, 0, len(expected))])
    require_condition(
        lambda: image.stat().st_blocks * 512 < full_bytes - 32 * MIB, 180, "discards"
    )
    # The free space is known again after a start.
    cluster.restart_nodes(*NAMES)
    cluster.fill_volume("node3", 64)
    check_no_damage(cluster)


@register_case()
def damaged_superblocks():
    cluster, devices = start_cluster()
    cluster.write_block("node3")
    for offset in SUPERBLOCK_OFFSETS:
        cluster.kill_nodes(*NAMES)
        for device in devices.values():
            write_device(device, offset + 40, b"damage")
        cluster.start_nodes(*NAMES)
        check_promise(cluster.try_read_label("node3") == "data", f"damage at {offset=}")
    cluster.kill_nodes("node1")
    for offset in SUPERBLOCK_OFFSETS:
        write_device(devices["node1"], offset + 40, b"damage")
    check_start_is_refused(cluster, devices["node1"], "no valid superblock")
    check_format_is_refused(devices["node1"], "holds a qvol disk")


def check_start_is_refused(cluster, device, expected_text):
    """node1 has --format-if-empty."""
    content = read_device(device)
    cluster.start_nodes("node1")
    [state] = cluster.read_json("disk list")[:1]
    check_promise(
        state["state"] != "up" and expected_text in state["error"], f"{state=}"
    )
    cluster.stop_nodes("node1")
    check_promise(read_device(device) == content, f"the node wrote to {device}")


def check_format_is_refused(device, expected_text):
    content = read_device(device)
    result = format_device(device, check=False)
    check_promise(result.returncode and expected_text in result.text, result.text)
    check_promise(read_device(device) == content, f"the format wrote to {device}")


@register_case()
def format_refusals():
    device, mount_point = create_device(), create_directory()
    run_command(*MKFS_COMMANDS["ext4"].split(), device)
    check_format_is_refused(device, "type ext4")
    run_command("mount", "-o", "ro", device, mount_point)
    check_format_is_refused(device, "is in use")
    run_command("umount", mount_point)
    # One partition of type 0x83, at sector 2,048.
    entry = bytes.fromhex("00 000000 83 000000 00080000 00080000")
    table = bytes(446) + entry + bytes(48) + b"\x55\xaa"
    check_format_is_refused(create_device(content=table), "type dos")
    check_format_is_refused(create_device(size=64 * MIB), "needs at least")
    device = create_device()
    format_device(device)
    check_format_is_refused(device, "holds a qvol disk")
    (mount_point / "file").write_bytes(b"data")
    result = format_device(mount_point / "file", check=False)
    check_promise("Block device required" in result.text, result.text)


@register_case()
def start_refusals():
    cluster, devices = start_cluster()
    device = devices["node1"]
    result = format_device(device, check=False)
    check_promise("is in use" in result.text, result.text)
    cluster.kill_nodes("node1")
    # The kernel releases a killed node's device with a delay. mkswap keeps the second superblock.
    require_condition(
        lambda: run_command("mkswap", device, check=False).returncode == 0, 30, "mkswap"
    )
    check_start_is_refused(cluster, device, "type swap")
    write_device(device, 0, bytes(8 * MIB))
    check_start_is_refused(cluster, device, "no valid superblock")
    short_device = create_device(size=130 * MIB, content=read_device(devices["node2"]))
    cluster.edit_config(f'"{device}"', f'"{short_device}"')
    check_start_is_refused(cluster, short_device, "needs at least")


@register_case("copy", "restore", "format")
def lost_state(cause):
    """A majority of the devices changes after a crash, and so must not vote."""
    cluster, devices = start_cluster()
    cluster.write_block("node3", "old")
    cluster.stop_nodes(*NAMES)
    old_contents = {name: read_device(devices[name]) for name in NAMES[:2]}
    cluster.start_nodes(*NAMES)
    cluster.write_block("node3", "new")
    cluster.wait_until_healthy()
    cluster.kill_nodes(*NAMES)
    for name, old_content in old_contents.items():
        device = devices[name]
        if cause == "copy":
            copy = create_device(content=read_device(device))
            cluster.edit_config(f'"{device}"', f'"{copy}"')
        elif cause == "restore":
            write_device(device, 0, old_content)
        else:
            write_device(device, 0, bytes(8 * MIB))
            format_device(device)
    cluster.start_nodes(*NAMES[:2])
    label = cluster.try_read_label("node1", timeout=5)
    check_promise(label not in ("old", "new"), f"a read gave {label}")
    if cause == "format":
        counts = [it["replica_count"] for it in cluster.read_json("disk list")]
        check_promise(counts[:2] == [0, 0], f"the disks have replica {counts=}")
        return
    cluster.start_nodes("node3")
    require_condition(lambda: list_lost_hosts(cluster) == list(NAMES[:2]), 30, "doubt")
    if cause == "copy":
        cluster.run_cli("host declare-exact node1")
        check_promise(
            cluster.try_read_label("node3") == "new", "the copy lacks a write"
        )


@register_case()
def moved_devices():
    """After a crash, the same images return under other device names."""
    cluster, devices = start_cluster()
    cluster.write_block("node3")
    cluster.kill_nodes(*NAMES)
    for device in devices.values():
        new_device = attach_loop_device(get_image_path(device))
        cluster.edit_config(f'"{device}"', f'"{new_device}"')
    cluster.start_nodes(*NAMES)
    check_promise(cluster.try_read_label("node3") == "data", "the block is lost")
    check_no_damage(cluster)


@register_case()
def added_device():
    """A device takes over the replica of node1's directory."""
    cluster, device = DevCluster(), create_device()
    cluster.create_volume()
    cluster.write_block("node3")
    result = cluster.try_cli(f"disk add node1 {device}")
    check_promise("no valid superblock" in result.text, result.text)
    check_promise(read_device(device) == bytes(DEVICE_SIZE), "`disk add` wrote to it")
    result = cluster.try_cli("disk add node1 /dev/qvol-absent")
    is_created = os.path.exists("/dev/qvol-absent")
    check_promise("is missing" in result.text and not is_created, result.text)
    format_device(device)
    cluster.run_cli(f"disk add node1 {device}")
    result = cluster.try_cli(f"disk add node2 {device}")
    check_promise("another host" in result.text, result.text)
    cluster.run_cli("disk drain node1 0")
    cluster.run_cli("disk remove node1 0")
    cluster.kill_nodes("node1")
    cluster.start_nodes("node1")
    check_promise(
        "no pinning" in cluster.run_pin_command("node1").text, "`pin` differs"
    )
    cluster.wait_until_healthy()
    cluster.stop_nodes("node2")
    check_promise(cluster.try_read_label("node1") == "data", "the block is lost")


@register_case()
def bad_sectors_in_records():
    """One copy of a record is unreadable: of the superblock, of the label, and of one that is unused."""
    disk = create_volatile_disk()
    cluster, _ = start_cluster([disk.device, create_device(), create_device()])
    cluster.write_block("node3")
    cluster.wait_until_healthy()
    cluster.stop_nodes("node2")
    for offset in (0, MIB, 1536 * KIB):
        cluster.kill_nodes("node1")
        disk.send_command(f"bad_start {offset // 512}")
        disk.send_command(f"bad_end {offset // 512 + 8}")
        cluster.start_nodes("node1")
        label = cluster.try_read_label("node3", timeout=15)
        check_promise(label == "data", f"with a bad {offset=}, a read gave {label}")


def resize_device(device, size):
    os.truncate(get_image_path(device), size)
    run_command("losetup", "--set-capacity", device)


@register_case()
def resized_devices():
    """node1's device loses an unused part of its data file, and then gets more than it had."""
    cluster, devices = start_cluster()
    cluster.write_block("node3")
    cluster.wait_until_healthy()
    resize_device(devices["node1"], DEVICE_SIZE - 10 * MIB)
    is_reported = wait_until(
        lambda: "disk_unavailable" in cluster.list_problem_kinds(), 20
    )
    check_promise(is_reported, "status does not report the device")
    cluster.kill_nodes("node1", "node2")
    resize_device(devices["node1"], 2 * DEVICE_SIZE)
    cluster.start_nodes("node1")
    check_promise(cluster.try_read_label("node1") == "data", "the block is lost")


@register_case()
def reformatted_devices():
    """Another cluster formats the devices after a crash. They keep its predecessor's WALs and data."""
    cluster, devices = start_cluster()
    with cluster.connect_client("node3") as client:
        write_at_random(client, bytearray(32 * MIB), 0, 300)
    cluster.kill_nodes(*NAMES)
    for device in devices.values():
        write_device(device, 0, bytes(8 * MIB))
        write_device(device, DEVICE_SIZE - 512, b"EFI PART")
    cluster, _ = start_cluster(list(devices.values()))
    is_erased = not any(read_device(devices["node1"])[-512:])
    check_promise(is_erased, "the format has left a backup GPT")
    expected = bytearray(32 * MIB)
    with cluster.connect_client("node3") as client:
        client.write(512, b"partial")
        expected[512:519] = b"partial"
        write_at_random(client, expected, 1, 20)
    cluster.kill_nodes(*NAMES)
    cluster.start_nodes(*NAMES)
    check_content(cluster, expected)
    counts = [it["replica_count"] for it in cluster.read_json("disk list")]
    check_promise(counts == [1, 1, 1], f"the disks have replica {counts=}")
    check_no_damage(cluster)


@register_case()
def table_is_lost_after_a_change():
    """The node is killed as soon as it has answered. Its slow devices hold the only backups."""
    disks = [create_volatile_disk() for _ in range(2)]
    for disk in disks:
        format_device(disk.device)
    cluster = DevCluster(3, {"node1.data_directory": disks[0].device})
    cluster.run_cli(f"disk add node1 {disks[1].device}")
    time.sleep(1)
    for disk in disks:
        disk.send_command("io_delay 50000")
    cluster.run_cli("disk drain node1 1 --no-wait")
    cluster.kill_nodes("node1")
    for disk in disks:
        disk.send_command("io_delay 0")
    [table_path] = cluster.nodes["node1"].state_directory.rglob("disks.json")
    table_path.unlink()
    cluster.start_nodes("node1")

    def list_states():
        return [disk["state"] for disk in cluster.read_json("disk list")[:2]]

    is_kept = wait_until(lambda: list_states() == ["up", "draining"], 10)
    check_promise(is_kept, f"the disks are {list_states()}")
