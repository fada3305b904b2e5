"""A corrupt copy of a block of zeroes from 0.1.0 is repaired from the intact copy."""

import time

from harness.blocks import BLOCK_SIZE, build_block, flip_bit
from harness.dev_cluster import DevCluster
from harness.processes import get_program
from harness.verdicts import check_promise, log_message, register_case


@register_case("missed", "two_flips", "control")
def corrupt_zero_block_is_repaired(variant):
    """Block 1 holds written zeroes, and one bit of node1's copy has flipped.

    node3 has missed the write in `missed`, has a flipped bit too in `two_flips`, and has an
    intact copy in `control`. After a scrub, node2 loses its disk.
    """
    cluster = DevCluster(3, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    with cluster.connect_at_controller() as client:
        if variant == "missed":
            cluster.stop_nodes("node3")
        client.write(0, build_block("data", 0) + bytes(BLOCK_SIZE))
        for index in range(2, 32):
            client.write_block(index)
    names = ["node1", "node3"] if variant == "two_flips" else ["node1"]
    locations = [cluster.find_block(name) for name in names]
    time.sleep(2)
    cluster.stop_nodes(*filter(cluster.is_node_running, cluster.nodes))
    for path, offset in locations:
        flip_bit(path, offset + BLOCK_SIZE)
    cluster.program = get_program()
    # node2 starts 2 s later, so that node1 is the source of node3's resync.
    cluster.start_nodes("node1", "node3")
    cluster.write_block("node1", index=1000)
    time.sleep(2)
    cluster.start_nodes("node2")
    cluster.wait_until_healthy()
    cluster.run_cli("volume scrub disk")
    time.sleep(12)
    start_time = time.monotonic()
    assert cluster.try_read_label("node1", index=1) == "zeroes"
    read_seconds = time.monotonic() - start_time
    problem_kinds = cluster.list_problem_kinds()
    cluster.kill_nodes("node2")
    cluster.wipe_node("node2")
    cluster.start_nodes("node2")
    final_label = cluster.try_read_label("node1", index=1, timeout=20)
    message = f"after a scrub, {read_seconds=:.1f}, {problem_kinds=}; after node2's wipe, {final_label=}"
    log_message(message)
    check_promise(read_seconds < 5 and final_label == "zeroes", message)
