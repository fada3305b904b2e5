"""WRITE_ZEROES with NO_HOLE at a sector's offset tears no block inside the request."""

import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import FLAG_NO_HOLE, WRITE_ZEROES
from harness.verdicts import BugShown, check_promise, register_case


def is_torn(block):
    return 0 < block.count(0) < BLOCK_SIZE


@register_case("no_fault", "closed_connection", "killed_node")
def unaligned_write_zeroes(fault):
    cluster, size, start = DevCluster(), 32 * MIB, 63 * 512
    cluster.create_volume(size="32MiB")
    writer, reader = (
        cluster.connect_client("node1", "disk@guest"),
        cluster.connect_client("node2"),
    )
    writer.write(0, b"\xaa" * size)
    writer.send_request(WRITE_ZEROES, start, size - start, FLAG_NO_HOLE)
    first_offset = start // BLOCK_SIZE * BLOCK_SIZE
    for offset in range(
        first_offset + MIB, size if fault == "no_fault" else 4 * MIB, MIB
    ):
        while any(block := reader.read(offset, BLOCK_SIZE)):
            if fault == "no_fault" and is_torn(block):
                raise BugShown(f"the block at {offset} has {block.count(0)} zero bytes")
    if fault == "killed_node":
        cluster.kill_nodes("node1")
    writer.close()
    time.sleep(4)
    data = reader.read(0, size)
    offsets = [
        it
        for it in range(first_offset + BLOCK_SIZE, size, BLOCK_SIZE)
        if is_torn(data[it : it + BLOCK_SIZE])
    ]
    check_promise(not offsets, f"the blocks at {offsets} are torn")
