"""No block of a torn last WAL batch of 0.1.0 is served after the upgrade."""

import signal
import time

from harness.blocks import (
    BLOCK_SIZE,
    build_block,
    build_blocks,
    find_content,
    overwrite_file,
)
from harness.deployment import Deployment
from harness.processes import get_program
from harness.verdicts import Skipped, check_promise, log_message, register_case


@register_case("torn", "colliding", "control")
def entry_that_other_voters_committed(variant):
    """node2 and node3 commit a write of two blocks. A power cut tears it on node1."""
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    client = cluster.connect_at_controller("node2")
    time.sleep(2)
    cluster.signal_nodes(signal.SIGSTOP, "node1")
    with client:
        client.write(0, build_blocks("new", range(2)))
        client.write_block(9)
    cluster.kill_nodes("node2", "node3")
    cluster.signal_nodes(signal.SIGCONT, "node1")
    time.sleep(0.05)
    cluster.kill_nodes("node1")
    wal_path = cluster.nodes["node1"].data_directory / "wal"
    if not (match := find_content([wal_path], build_block("new", 0))):
        raise Skipped("node1 did not store the entry")
    if variant == "torn":
        # The write ends after one sector of data. The rest of the ring is on its first lap.
        overwrite_file(wal_path, match[1] + 512, bytes(32 * BLOCK_SIZE))
    elif variant == "colliding":
        # The ring keeps the blocks of its previous lap, which have the same CRC32C.
        overwrite_file(wal_path, match[1], build_blocks("old", range(2)))
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    client = cluster.connect_at_controller("node1")
    labels = []
    for _ in range(3):
        labels.append([client.read_label(index) for index in range(2)])
        time.sleep(1.5)
    log_message("\n".join(cluster.search_logs("ERROR|WARN")))
    check_promise(
        labels == [["new"] * 2] * 3, f"three reads of both blocks gave {labels}"
    )
