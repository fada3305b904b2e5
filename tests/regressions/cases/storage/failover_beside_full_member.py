"""One host is full, and a second one crashes with writes in flight. The volumes are still served."""

import contextlib
import itertools
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE
from harness.processes import start_thread
from harness.verdicts import Skipped, check_promise, register_case

NAMES = [f"disk-{index + 1}" for index in range(45)]


def write_until_closed(client):
    """Cycles over 6 MiB, which bounds the space that node1 and node3 need."""
    with contextlib.suppress(OSError):
        for index in itertools.cycle(range(1, 7)):
            client.run_requests([(WRITE, index * MIB, b"x" * MIB)])


@register_case(core_count=2)
def crash_of_one_host():
    cluster = DevCluster(3, {"node2.capacity": "200MiB"})
    cluster.run_cli(f"volume create disk --count {len(NAMES)} --size 1GiB")
    for name in NAMES:
        cluster.write_block("node3", export=name)
    for client in [cluster.connect_client("node3", name) for name in NAMES]:
        start_thread(lambda client=client: write_until_closed(client))
    time.sleep(10)
    free_bytes = cluster.read_json("disk list")[1]["free_bytes"]
    cluster.kill_nodes("node3")
    with ThreadPoolExecutor(len(NAMES)) as executor:
        labels = executor.map(lambda it: cluster.try_read_label("node1", it, 25), NAMES)
    blocked_count = sum(it != "data" for it in labels)
    check_promise(
        blocked_count == 0,
        f"{blocked_count} volumes serve no read; before the crash, node2 had {free_bytes=}",
    )


@register_case("other_blocks", "written_blocks")
def power_loss(variant):
    """Only node1 has the last writes. Another program fills node2's disk, and node3 stays off."""
    names = NAMES[:20]
    cluster = DevCluster(
        3, {"wal_size": "8MiB"}, disk={"size": 300 * MIB}, disk_nodes=["node2"]
    )
    cluster.run_cli(f"volume create disk --count {len(names)} --size 1GiB")
    clients = [cluster.connect_client("node1", name) for name in names]
    for client in clients * 2:
        client.write_block(0)
    cluster.signal_nodes(signal.SIGSTOP, "node2", "node3")
    for client in clients:
        client.send_request(WRITE, MIB, b"x" * (3 * MIB))
    time.sleep(1)
    cluster.kill_nodes(*cluster.nodes)
    cluster.disks["node2"].fill_free_space()
    cluster.start_nodes("node1", "node2")
    with ThreadPoolExecutor(len(names)) as executor:
        labels = list(
            executor.map(lambda it: cluster.try_read_label("node1", it, 25), names)
        )
        check_promise(set(labels) == {"data"}, f"block 0 has {labels=}")

        def try_read(name):
            return cluster.try_client(
                "node1", name, 5, lambda it: it.try_request(READ, MIB, 3 * MIB)
            )

        outcomes = dict(zip(names, executor.map(try_read, names)))
    blocked = [name for name, outcome in outcomes.items() if outcome != "done"]
    if variant == "written_blocks":
        check_promise(not blocked, f"the last write of {blocked} cannot be read")
    elif not blocked:
        raise Skipped("node2 had room for all recovered entries")
    else:
        result = cluster.try_cli(f"volume delete {blocked[0]} --force")
        check_promise(result.returncode == 0, f"the delete gave {result.text}")
