"""One member is full, and another's disk hangs. New data fails, and holds up no overwrite or discard."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import TRIM, WRITE
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def write_to_hole():
    cluster = DevCluster(
        3,
        {"wal_size": "16MiB"},
        disk={"size": 220 * MIB},
        disk_nodes=["node2", "node3"],
    )
    cluster.create_volume()
    client = cluster.connect_at_controller()
    client.write(0, b"a" * (8 * MIB))
    # Outlasts the write-back.
    time.sleep(4)
    cluster.disks["node2"].fill_free_space()
    require_condition(
        lambda: cluster.query_json("disk list")[1]["state"] == "full", 30, "a full disk"
    )
    cluster.disks["node3"].freeze_file_system()
    client.write_block(0)
    time.sleep(2)
    client.socket.settimeout(15)
    requests = {
        "new data": (WRITE, 100 * MIB, b"b" * (4 * MIB)),
        "overwrite": (WRITE, 0, b"c" * BLOCK_SIZE),
        "trim": (TRIM, 4 * MIB, MIB),
    }
    results = {name: client.try_request(*it) for name, it in requests.items()}
    check_promise(list(results.values()) == ["ENOSPC", "done", "done"], f"{results=}")


@register_case()
def slow_disk_is_not_hung():
    """node3's disk has room, and takes 300 ms for each request."""
    cluster = DevCluster(
        3,
        {"wal_size": "16MiB"},
        disk={"size": 300 * MIB, "is_volatile": True},
        disk_nodes=["node2", "node3"],
    )
    names = [f"disk-{index + 1}" for index in range(8)]
    cluster.run_cli(f"volume create disk --count {len(names)} --size 1GiB")
    clients = [cluster.connect_client("node1", name, 25) for name in names]
    for client in clients:
        client.write_block(0)
    cluster.disks["node2"].fill_free_space()
    require_condition(
        lambda: cluster.query_json("disk list")[1]["state"] == "full", 30, "a full disk"
    )
    cluster.disks["node3"].send_command("io_delay 300000")
    outcomes, deadline = set(), time.monotonic() + 15

    def write_holes(client):
        for offset in range(MIB, 17 * MIB, 2 * MIB):
            if outcomes <= {"done"} and time.monotonic() < deadline:
                outcomes.add(client.try_request(WRITE, offset, b"b" * (2 * MIB)))

    with ThreadPoolExecutor(len(clients)) as executor:
        list(executor.map(write_holes, clients))
    cluster.disks["node3"].send_command("io_delay 0")
    check_promise("ENOSPC" not in outcomes, f"{outcomes=}")
