"""A zeroed block of 0.1.0 does not replace an intact copy that is in doubt, or briefly unreadable."""

import time

from harness.blocks import BLOCK_SIZE, flip_bit, overwrite_file
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.processes import get_program
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
)


@register_case("zeroed", "unread", "flipped", "no_doubt")
def intact_copy_is_in_doubt(variant):
    """node3 has missed the write, node1's device has zeroed it, and node2 has lost its marker.

    In `unread`, no client reads before node2's replacement.
    In the control `flipped`, node1's copy fails its CRC32C. In `no_doubt`, node2 keeps its marker.
    """
    cluster = DevCluster(3, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    with cluster.connect_at_controller() as client:
        cluster.stop_nodes("node3")
        for index in range(32):
            client.write_block(index)
    path, offset = cluster.find_block("node1")
    time.sleep(2)
    cluster.stop_nodes("node1", "node2")
    if variant == "flipped":
        flip_bit(path, offset)
    else:
        overwrite_file(path, offset, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes("node2")
    time.sleep(2)
    cluster.stop_nodes("node2")
    if variant != "no_doubt":
        next(cluster.nodes["node2"].state_directory.glob("*.marker")).unlink()
    cluster.start_nodes("node2")
    time.sleep(1)
    cluster.start_nodes("node1", "node3")
    labels = [] if variant == "unread" else [cluster.try_read_label("node1")]
    cluster.wait_until_healthy()
    time.sleep(3)
    cluster.try_cli("volume scrub disk")
    labels.append(cluster.try_read_label("node1"))
    cluster.try_cli("volume show disk")
    log_message(*cluster.search_logs("repairing|doubt|lost|delet|releas"))
    check_promise(
        set(labels) == {"data"}, f"reads before and after a scrub gave {labels}"
    )


@register_case("zeroed", "flipped", "resynced")
def intact_copy_has_read_error(variant):
    """As above, but node2 keeps its vote, and reads of its copy fail for under 10 s.

    In `resynced`, node3 copies the zeroes during that time.
    """
    cluster = DevCluster(
        3, program="QVOL_OLD", disk=VOLATILE_DISK, disk_nodes=["node2"]
    )
    cluster.create_volume(size="64MiB")
    with cluster.connect_at_controller() as client:
        cluster.stop_nodes("node3")
        for index in range(32):
            client.write_block(index)
    location, intact_location = map(cluster.find_block, ("node1", "node2"))
    time.sleep(2)
    cluster.stop_nodes("node1", "node2")
    if variant == "flipped":
        flip_bit(*location)
    else:
        overwrite_file(*location, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes("node2")
    cluster.disks["node2"].add_bad_sectors(*intact_location)
    start = time.monotonic()
    cluster.start_nodes("node1")
    if variant == "resynced":
        cluster.start_nodes("node3")
        cluster.connect_at_controller().disconnect()
    first_label = cluster.try_read_label("node1", timeout=5)
    cluster.disks["node2"].send_command("bad_end 0")
    log_message(f"the read error lasted {time.monotonic() - start:.1f} s")
    time.sleep(4)
    if variant != "resynced":
        cluster.start_nodes("node3")
    cluster.wait_until_healthy()
    final_label = cluster.try_read_label("node1")
    check_promise(
        first_label != "zeroes" and final_label == "data",
        f"{first_label=}, {final_label=}",
    )


@register_case("down", "doubt", "doubt_and_down", "wiped")
def read_ordinary_zeroes(variant):
    """Blocks of zeroes that 0.1.0 stored on all hosts stay readable whatever state node2 is in."""
    block_count = 128
    # The replacement takes 32 s, for which the lost replica stays a member.
    rates = {"resync_min_rate": "1MiB", "resync_max_rate": "1MiB"}
    cluster = DevCluster(3, rates, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 32)
    with cluster.connect_at_controller() as client:
        client.write(0, (bytes(BLOCK_SIZE) + b"x" * BLOCK_SIZE) * block_count)
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    cluster.connect_at_controller().disconnect()
    cluster.stop_nodes("node2")
    if variant == "wiped":
        cluster.wipe_node("node2")
    elif variant != "down":
        next(cluster.nodes["node2"].state_directory.glob("*.marker")).unlink()
    with cluster.connect_client("node1") as client:
        if variant != "down":
            cluster.start_nodes("node2")
            require_condition(
                lambda: "lost" in cluster.try_cli("volume show disk").text,
                30,
                "a lost replica",
            )
        if variant == "doubt_and_down":
            cluster.kill_nodes("node2")
        start = time.monotonic()
        for index in range(block_count):
            data = client.read(2 * index * BLOCK_SIZE, BLOCK_SIZE)
            seconds = time.monotonic() - start
            check_promise(
                data == bytes(BLOCK_SIZE) and seconds < 20,
                f"read {index} of {block_count} gave {data[:8]!r} after {seconds=:.1f}",
            )
