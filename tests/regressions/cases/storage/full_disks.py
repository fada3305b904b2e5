"""A full disk refuses only writes that need new space."""

import contextlib
import errno
import multiprocessing
import os
import shlex
import signal
import time

from harness.blocks import BLOCK_SIZE, GIB, KIB, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, TRIM, WRITE
from harness.processes import (
    cleanup_stack,
    create_directory,
    get_program,
    run_command,
    start_process,
)
from harness.verdicts import (
    BugShown,
    check_promise,
    register_case,
    require_condition,
    wait_until,
)

WRITE_SIZE, TIMEOUT = 60 * KIB, 35


def fill_disks(client, offset=0):
    failure_count = 0
    while failure_count < 6:
        if (outcome := client.try_request(WRITE, offset, b"f" * MIB)) == "done":
            offset, failure_count = offset + MIB, 0
        else:
            assert outcome == "ENOSPC" and offset < client.size, outcome
            failure_count += 1
            time.sleep(1)


@register_case("start", "end")
def unaligned_trim(edge):
    """`end` is the first request of a Linux guest's blkdiscard."""
    cluster = DevCluster(3, {"wal_size": "8MiB", "capacity": "64MiB"})
    cluster.create_volume(size="8GiB")
    client = cluster.connect_client()
    fill_disks(client)
    offset, length = (63 * 512, 8 * MIB) if edge == "start" else (0, 4_194_303 * 512)
    outcome = client.try_request(TRIM, offset, length)
    check_promise(
        outcome == "done", f"TRIM with {offset=} and {length=} gave {outcome}"
    )


@register_case()
def overwrites():
    cluster = DevCluster(3, {"wal_size": "16MiB", "capacity": "256MiB"})
    for name in ("disk", "filler"):
        cluster.create_volume(name)
    cluster.fill_volume("node1", 8)
    fill_disks(cluster.connect_client("node1", "filler"))
    client, lengths = cluster.connect_client(), [BLOCK_SIZE, 256 * KIB] * 10
    outcomes = {
        client.try_request(WRITE, index * 256 * KIB, b"b" * length)
        for index, length in enumerate(lengths)
    }
    check_promise(
        outcomes == {"done"}, f"overwrites of allocated blocks gave {outcomes}"
    )


SMALL_DISKS = {"wal_size": "8MiB", "capacity": "96MiB"}


@register_case()
def move_off_full_disks():
    """The volume's three hosts are full, and three others are empty."""
    settings = {f"node{number}.capacity": "64MiB" for number in (1, 2, 3)}
    cluster = DevCluster(6, {"wal_size": "8MiB", **settings})
    cluster.run_cli("rebalance pause")
    cluster.create_volume("disk", ["node1", "node2", "node3"])
    fill_disks(cluster.connect_client())
    for source, target in [("node3", "node4"), ("node2", "node5")]:
        cluster.retry_cli(f"volume move disk --from {source} --to {target} --no-wait")
        check_promise(
            wait_until(
                lambda source=source: source not in cluster.list_replica_hosts(), 60, 1
            ),
            f"the move from {source} did not end in 60 s",
        )


@register_case("discard", "discard_and_write")
def member_that_missed(requests):
    """node3 is down while the guest trims high offsets, and writes low ones."""
    cluster = DevCluster(3, SMALL_DISKS | {"node3.capacity": "64MiB"})
    cluster.create_volume()
    client = cluster.connect_client()
    fill_disks(client, 16 * MIB)
    cluster.stop_nodes("node3")
    client.complete_requests([(TRIM, 16 * MIB, 128 * MIB)])
    if requests == "discard_and_write":
        require_condition(
            lambda: client.try_request(WRITE, 0, b"w" * 12 * MIB) == "done", 30, "space"
        )
    cluster.start_nodes("node3")
    check_promise(
        wait_until(lambda: cluster.show_volume()["state"] == "healthy", 60, 1),
        "node3 is still full or stale 60 s after a trim of all its data",
    )


@register_case()
def missed_discard_below_resync_cursor():
    """node3 fills during a resync. It is down while the guest trims what that has copied."""
    cluster = DevCluster(3, {"wal_size": "8MiB", "node3.capacity": "96MiB"})
    cluster.create_volume()
    client = cluster.connect_client()
    cluster.stop_nodes("node3")
    client.complete_requests([(WRITE, it * MIB, b"f" * MIB) for it in range(90)], 1)
    cluster.start_nodes("node3")
    require_condition(
        lambda: cluster.get_metrics("node3")["qvol_disk_full"], 30, "a full disk"
    )
    time.sleep(8)
    cluster.stop_nodes("node3")
    client.complete_requests([(TRIM, 0, 48 * MIB)])
    cluster.start_nodes("node3")
    check_promise(
        wait_until(lambda: cluster.show_volume()["state"] == "healthy", 60, 1),
        "node3 is still full or stale 60 s after a trim of most of its data",
    )


@register_case()
def trim_behind_blocked_writes():
    """node3 is full and node2 is dead, so the writes before the TRIM have no majority with room."""
    cluster = DevCluster(3, {"wal_size": "8MiB", "node3.capacity": "64MiB"})
    cluster.create_volume()
    client = cluster.connect_client(timeout=TIMEOUT)
    client.complete_requests([(WRITE, it * MIB, b"f" * MIB) for it in range(80)], 1)
    cluster.kill_nodes("node2")
    time.sleep(5)
    writes = [(WRITE, it * MIB, b"w" * MIB) for it in range(100, 112)]
    try:
        replies = client.run_requests([*writes, (TRIM, 70 * MIB, MIB)])
    except TimeoutError:
        raise BugShown(f"requests got no answer in {TIMEOUT} s") from None
    errors = sorted(reply.errno for reply in replies)
    assert errors == [0] + [errno.ENOSPC] * len(writes), errors


@register_case(core_count=2)
def discards_of_holes():
    """Each would take a table page, and all together more than the reserve."""
    cluster = DevCluster(3, {"wal_size": "4MiB"}, disk={"size": 64 * MIB})
    cluster.create_volume(size="64GiB")
    client = cluster.connect_client(timeout=TIMEOUT)
    fill_disks(client)
    requests = [(TRIM, GIB + index * MIB, 512 * KIB) for index in range(30_000)]
    try:
        client.complete_requests([*requests, (TRIM, 0, GIB)])
    except TimeoutError:
        raise BugShown(f"a discard got no answer in {TIMEOUT} s") from None
    check_promise(
        wait_until(lambda: client.try_write_block(0) == "done", 30),
        "writes fail after a discard of all data",
    )


@register_case(core_count=2)
def exhausted_inodes():
    """Another program takes all inodes of two hosts, so a new volume's files cannot be created."""
    settings, mount_points = (
        {"wal_size": "8MiB"},
        [create_directory() for _ in range(2)],
    )
    for name, path in zip(["node2", "node3"], mount_points, strict=True):
        run_command("mount", "-t", "tmpfs", "-o", "nr_inodes=200", "tmpfs", path)
        cleanup_stack.callback(run_command, "umount", "--lazy", path)
        settings[f"{name}.data_directory"] = str(path / "data")
    cluster = DevCluster(3, settings)
    for name in ("disk", "new"):
        cluster.create_volume(name)
    client = cluster.connect_client(timeout=TIMEOUT)
    client.write(0, b"a" * WRITE_SIZE)
    time.sleep(5)
    for path in mount_points:
        for index in range(os.statvfs(path).f_favail):
            (path / str(index)).touch()
        assert os.statvfs(path).f_favail == 0
    time.sleep(5)
    cluster.try_write_block("node1", "new")
    for index in range(400):
        outcome = client.try_request(WRITE, 0, b"b" * WRITE_SIZE)
        check_promise(outcome == "done", f"overwrite {index} gave {outcome}")


def write_until_stopped(cluster, index, is_stopping):
    requests = [
        (WRITE, number * WRITE_SIZE, b"w" * WRITE_SIZE) for number in range(128)
    ]
    with cluster.connect_client(
        f"node{1 + index % 3}", f"disk{index}", TIMEOUT
    ) as client:
        while not is_stopping.is_set():
            client.run_requests(requests, 128)


@register_case(core_count=6)
def mapped_checkpoint_with_long_tails():
    """One volume fills the file systems and is trimmed, so all free space is inside the data files."""
    cluster = DevCluster(3, {"wal_size": "8MiB"}, disk={"size": 672 * MIB})
    for name in [*(f"disk{index}" for index in range(45)), "scratch", "probe"]:
        cluster.create_volume(name, size="4GiB")
    probe, offset = cluster.connect_client("node1", "probe", TIMEOUT), 0
    probe.write(0, b"p" * MIB)
    with cluster.connect_client("node1", "scratch") as client:
        while client.try_request(WRITE, offset, b"s" * MIB) == "done":
            offset += MIB
        client.complete_requests([(TRIM, 0, offset + MIB)])
    time.sleep(5)
    cluster.wait_until_healthy("scratch")
    is_stopping = multiprocessing.Event()
    writers = [
        multiprocessing.Process(
            target=write_until_stopped, args=(cluster, index, is_stopping)
        )
        for index in range(45)
    ]
    for writer in writers:
        writer.start()
    time.sleep(8)
    is_stopping.set()
    wait_until(lambda: not any(writer.is_alive() for writer in writers), TIMEOUT + 10)
    blocked_count = sum(writer.exitcode != 0 for writer in writers)
    check_promise(not blocked_count, f"{blocked_count} of 45 writers got no answer")
    for index in range(256):
        if probe.try_request(TRIM, index * BLOCK_SIZE, BLOCK_SIZE) == "timeout":
            raise BugShown(
                f"a later TRIM of an idle volume got no answer in {TIMEOUT} s"
            )


@register_case(core_count=3)
def mapped_trim_without_data():
    """Another program has filled the file systems."""
    cluster = DevCluster(3, {"wal_size": "4MiB"}, disk={"size": 1560 * MIB})
    cluster.create_volume(size="10GiB")
    cluster.fill_volume("node1", 1350)
    client = cluster.connect_client(timeout=40)
    # Throttled writes use up the regions that a backlog added, which would hide the bug.
    for offset in range(1350 * MIB, 1400 * MIB, MIB):
        client.write(offset, b"f" * MIB)
        time.sleep(0.1)
    time.sleep(4)
    for disk in cluster.disks.values():
        disk.fill_free_space()

    def count_full_disks():
        return sum(
            cluster.get_metrics(name)["qvol_disk_full"] for name in cluster.nodes
        )

    wait_until(lambda: count_full_disks() == 3, 15)
    # A data file can have more free space than the reserve. Writes use it until two disks are full.
    fill_disks(client, 1400 * MIB)
    require_condition(lambda: count_full_disks() >= 2, 15, "two full disks")
    for name, node in cluster.nodes.items():
        # Only the data file has free space, less 1/64 of the data for the map. Its size varies.
        file_bytes = (node.mapped_directory / "data-0").stat().st_blocks * 512
        max_free_bytes = max(0, file_bytes - 1400 * MIB * 65 // 64)
        free_bytes = cluster.get_metrics(name)["qvol_disk_free_bytes"]
        assert free_bytes <= max_free_bytes, f"{name}: {free_bytes=}, {file_bytes=}"
    for request in [
        (TRIM, 0, MIB),
        (TRIM, 5 * GIB, MIB),
        (READ, 8 * MIB, BLOCK_SIZE),
        (TRIM, 100 * MIB, 300 * MIB),
    ]:
        outcome = client.try_request(*request)
        check_promise(outcome == "done", f"{request=} gave {outcome}")
        time.sleep(2)


@register_case(core_count=3)
def mapped_start_with_long_wal():
    """One slow sync makes the WAL long. Another program fills the file systems, and the nodes crash."""
    settings = {
        "wal_size": "256MiB",
        "io_backend": "threads",
    }
    cluster = DevCluster(3, settings, disk={"size": 1600 * MIB})
    for name in ("disk", "old"):
        cluster.create_volume(name, size="4GiB")
    cluster.fill_volume("node1", 8, "old")
    time.sleep(5)
    command = shlex.split(
        "strace -qq -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=90s"
    )
    tracers = [
        start_process(*command, "-P", node.mapped_directory / "data-0", "-p", node.pid)
        for node in cluster.nodes.values()
    ]
    time.sleep(1)
    client, end_offset = cluster.connect_client("node1", "disk@guest"), 0
    client.socket.settimeout(2)
    while (
        end_offset < 220 * MIB
        and client.try_request(WRITE, end_offset, b"g" * WRITE_SIZE) == "done"
    ):
        end_offset += WRITE_SIZE
    for disk in cluster.disks.values():
        disk.fill_free_space()
    cluster.signal_nodes(signal.SIGKILL, *cluster.nodes)
    for tracer in tracers:
        tracer.kill()
    cluster.restart_nodes(*cluster.nodes)
    time.sleep(5)
    cluster.try_cli("volume delete old --force")
    time.sleep(5)
    requests = [
        (TRIM, offset, BLOCK_SIZE) for offset in range(0, end_offset, BLOCK_SIZE)
    ]
    outcome = cluster.try_client(
        "node1",
        "disk@guest",
        TIMEOUT,
        lambda client: len(client.run_requests(requests)),
    )
    check_promise(
        outcome == len(requests), f"{len(requests)} discards of data gave {outcome}"
    )


@register_case(core_count=2)
def large_record_in_smallest_wal():
    """The most fences, 512, enlarge one volume's record. A `wal_size` of 1 MiB counts as 2 MiB."""
    cluster = DevCluster(3, {"wal_size": "1MiB"})
    for name in ("disk", "other"):
        cluster.create_volume(name)
    other = cluster.connect_client("node1", "other", TIMEOUT)
    other.write_block(0)
    fence_count = 0
    with contextlib.suppress(TimeoutError):
        while fence_count < 512:
            with contextlib.closing(
                cluster.connect_client("node1", f"disk@{fence_count:018}", 10)
            ) as client:
                client.write_block(0)
                if cluster.try_cli("volume handover disk").returncode != 0:
                    break
            fence_count += 1
    outcome = other.try_write_block(0)
    check_promise(
        outcome == "done",
        f"after {fence_count} fences, a write to another volume gave {outcome}",
    )
    assert fence_count == 512, fence_count


@register_case("small_wal", "default_wal", core_count=2, needs_disk=True)
def mapped_overwrite_beside_many_replicas(variant):
    """The longest tails of 9 or 1,000 replicas would not fit in the free space."""
    settings, replica_count = {
        "small_wal": (SMALL_DISKS, 9),
        "default_wal": ({"wal_size": "256MiB", "capacity": "1300MiB"}, 1000),
    }[variant]
    cluster = DevCluster(3, settings)
    cluster.create_volume()
    names = [f"idle{index}" for index in range(1, replica_count)]
    status, body = cluster.call_api(
        "POST", "/v1/volumes", {"names": names, "size_bytes": MIB}
    )
    assert status < 300, body
    require_condition(
        lambda: cluster.get_host("node1")["replica_count"] == replica_count,
        30,
        f"{replica_count} replicas on node1",
    )
    client = cluster.connect_client()
    fill_disks(client)
    requests = [(WRITE, it % 8 * MIB, b"o" * MIB) for it in range(64)]
    errors = {reply.errno for reply in client.run_requests(requests, 16)}
    check_promise(errors == {0}, f"overwrites of 1 MiB gave {errors=}")
    outcome = client.try_write_block(0)
    check_promise(outcome == "done", f"an overwrite gave {outcome}")


@register_case()
def migration_without_ballast():
    """Another program has taken all space, and that of the ballast, before the upgrade from 0.1.0.

    The disks wait, and serve without a restart once the space that the upgrade needs is free.
    """
    cluster = DevCluster(
        3, {"wal_size": "8MiB"}, program="QVOL_OLD", disk={"size": 96 * MIB}
    )
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.kill_nodes(*cluster.nodes)
    for name, disk in cluster.disks.items():
        (cluster.nodes[name].data_directory / "ballast").unlink()
        disk.fill_free_space()
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes, wait=False)
    time.sleep(3)
    label = cluster.try_read_label("node1", timeout=5)
    check_promise(label in ("data", "timeout"), f"without space, a read gave {label}")
    for disk in cluster.disks.values():
        (disk.mount_point / "filler").unlink()
    label = cluster.try_read_label("node1", timeout=20)
    check_promise(label == "data", f"a read gave {label}")


@register_case()
def overwrites_in_sparse_extents():
    """Each extent holds 256 KiB, on side B. Another volume then fills the ext4 disks."""
    cluster = DevCluster(3, {"wal_size": "8MiB"}, disk={"size": 400 * MIB})
    cluster.create_volume(size="64GiB")
    cluster.create_volume("filler")
    client = cluster.connect_client(timeout=35)
    offsets = range(0, 400 * 64 * MIB, 64 * MIB)
    for byte in (b"a", b"b"):
        client.complete_requests([(WRITE, it, byte * 256 * KIB) for it in offsets], 1)
        time.sleep(6)
    filler, offset = cluster.connect_client("node1", "filler", timeout=35), 0
    for _ in range(3):
        while filler.try_request(WRITE, offset, b"f" * 64 * KIB) == "done":
            offset += 64 * KIB
        time.sleep(3)
    failed_count = 0
    for depth in (1, 32, 32, 32):
        requests = [(WRITE, it, b"c" * 256 * KIB) for it in offsets]
        replies = client.run_requests(requests, depth)
        failed_count += sum(reply.errno != 0 for reply in replies)
    check_promise(not failed_count, f"{failed_count} of 1,600 overwrites failed")


@register_case(timeout=400)
def discards_of_skipped_writes():
    """node3 is full and gets no data. It gets each discard, which takes a new table page."""
    cluster = DevCluster(
        3,
        {"wal_size": "8MiB", "node3.wal_size": "4MiB"},
        disk={"size": 64 * MIB},
        disk_nodes=["node3"],
    )
    cluster.create_volume(size="256GiB")
    cluster.create_volume("other")
    cluster.fill_volume("node1", 2, "other")
    client = cluster.connect_client(timeout=35)
    other = cluster.connect_client("node1", "other", timeout=35)
    offset = 0
    for _ in range(3):
        while not cluster.get_metrics("node3")["qvol_disk_full"]:
            client.write(offset, b"f" * MIB)
            offset += MIB
            time.sleep(0.02)
        time.sleep(4)
    for batch in range(60):
        offsets = [2 * GIB + (batch * 1000 + it) * MIB for it in range(1000)]
        client.complete_requests([(WRITE, it, b"t" * BLOCK_SIZE) for it in offsets])
        client.complete_requests([(TRIM, it, BLOCK_SIZE) for it in offsets])
    time.sleep(20)
    cluster.kill_nodes("node2")
    time.sleep(3)
    outcomes = {
        "overwrite": other.try_write_block(0),
        "discard": other.try_request(TRIM, MIB, MIB),
    }
    check_promise(set(outcomes.values()) == {"done"}, f"another volume got {outcomes}")


@register_case(
    "peer_down", "peer_down_with_enospc", "aligned_then_healing", "long", timeout=500
)
def discards_on_full_member(variant):
    """node3 is full and skips scattered writes. The guest trims them by the MiB, or while node2 is down.

    `peer_down_with_enospc` lets those discards fail whose versions node3 has no space for.
    Those of `held_offsets` must succeed, because node3 already has their table pages.
    With `long`, each covers 16 table pages.
    """
    cluster = DevCluster(
        3,
        {"wal_size": "8MiB", "node3.wal_size": "4MiB"},
        disk={"size": 64 * MIB},
        disk_nodes=["node3"],
    )
    cluster.create_volume(size="256GiB")
    cluster.create_volume("other")
    cluster.fill_volume("node1", 2, "other")
    client = cluster.connect_client(timeout=35)
    other = cluster.connect_client("node1", "other", timeout=35)
    count, length = (15_000, 16 * MIB) if variant == "long" else (60_000, MIB)
    offsets = range(2 * GIB, 2 * GIB + count * length, length)
    held_offsets = offsets[::1000] if "enospc" in variant else ()
    client.complete_requests([(WRITE, it, b"h" * BLOCK_SIZE) for it in held_offsets])
    offset = 0
    for _ in range(3):
        while not cluster.get_metrics("node3")["qvol_disk_full"]:
            client.write(offset, b"f" * MIB)
            offset += MIB
            time.sleep(0.02)
        time.sleep(4)
    client.complete_requests([(WRITE, it, b"t" * BLOCK_SIZE) for it in offsets])
    if "peer_down" in variant:
        cluster.kill_nodes("node2")
        length = BLOCK_SIZE
    outcomes = {}
    try:
        replies = client.run_requests([(TRIM, it, length) for it in offsets])
        errors = {errno.errorcode[it.errno] for it in replies if it.errno}
        if errors - ({"ENOSPC"} if "enospc" in variant else set()):
            outcomes["scattered discards"] = ", ".join(errors)
        for offset, reply in zip(offsets, replies, strict=True):
            if reply.errno and offset in held_offsets:
                outcomes["discards of held blocks"] = errno.errorcode[reply.errno]
    except TimeoutError:
        outcomes["scattered discards"] = "timeout"
        client.close()
    time.sleep(10)
    if "peer_down" not in variant:
        cluster.kill_nodes("node2")
        time.sleep(3)
    outcomes["overwrite"] = other.try_write_block(0)
    outcomes["discard"] = other.try_request(TRIM, MIB, MIB)
    cluster.start_nodes("node2")
    client.close()
    client = cluster.connect_client(timeout=35)
    client.complete_requests([(TRIM, it * GIB, GIB) for it in range(256)])
    is_healthy = wait_until(lambda: cluster.show_volume()["state"] == "healthy", 60, 1)
    cluster.try_cli("status")
    check_promise(
        set(outcomes.values()) == {"done"} and is_healthy,
        f"{outcomes=}. 60 s after a discard of the whole volume, {is_healthy=}",
    )
