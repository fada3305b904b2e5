"""Faults beside saturating neighbours, and under rate limits."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import NODES
from nemesis import Nemesis
from sectors import SECTORS_PER_BLOCK
from temporary_volumes import create_volume, delete_volume
from workload import HEAVY_LOADS, HeavyLoad

NEIGHBOUR_SIZE = "48MiB"
# Each is (IOPS, bytes a second), and under half of what a volume's clients offer by default.
LIMITS = [(300, 0), (0, 2**21), (400, 2**21)]
MIN_IOPS = 10
# At `MIN_IOPS`, these take twice as long as a client may wait.
THROTTLED_BLOCK_COUNT = 200


def start_heavy_load(
    nemesis: Nemesis, volume: str, frontend: str, load: HeavyLoad
) -> None:
    uri = nemesis.cluster.get_uri(frontend, f"{volume}@heavy", is_local=True)
    nemesis.open_client(volume, frontend, True, uri).volume.heavy_load = load


def add_heavy_neighbours(nemesis: Nemesis) -> None:
    """Needs the store. These volumes stay for the whole run."""
    for name, load in HEAVY_LOADS.items():
        nemesis.cluster.create_volume(name, NEIGHBOUR_SIZE)
        start_heavy_load(nemesis, name, nemesis.choose_frontend(), load)


def fail_beside_heavy_neighbours(nemesis: Nemesis, volume: str) -> None:
    """Three recorded writers saturate the volume's disks, while its controller and then a member fail."""
    members, neighbours = nemesis.list_members(volume), []
    with nemesis.cluster.run_store():
        for name in HEAVY_LOADS:
            nodes = nemesis.generator.sample(members, len(members))
            neighbours.append(
                create_volume(nemesis, f"{volume}-{name}", nodes, NEIGHBOUR_SIZE)
            )
    for neighbour, load in zip(neighbours, HEAVY_LOADS.values()):
        start_heavy_load(nemesis, neighbour, nemesis.choose_frontend(), load)
    time.sleep(1)
    for failed_node in (nemesis.statuses[volume]["controller"], members[0]):
        nemesis.inject_fault([failed_node])
        nemesis.hold_faults(1)
        nemesis.end_fault([failed_node])
        nemesis.wait_for_progress()
    with nemesis.cluster.run_store():
        for neighbour in neighbours:
            delete_volume(nemesis, neighbour)


def set_limit(nemesis: Nemesis, volume: str, iops: int, bytes_per_second: int) -> None:
    nemesis.log_note(f"  limit {volume} to {iops} IOPS and {bytes_per_second} B/s")
    nemesis.recorder.append_event("limit", volume, 0, 0)
    options = ["--iops", str(iops), "--bandwidth", f"{bytes_per_second}B"]
    nemesis.run_until_success("volume", "set", volume, *options)
    nemesis.recorder.append_event("limit", volume, iops, bytes_per_second)


@contextmanager
def limit_volume(
    nemesis: Nemesis, volume: str, iops: int, bytes_per_second: int
) -> Iterator[None]:
    set_limit(nemesis, volume, iops, bytes_per_second)
    yield
    set_limit(nemesis, volume, nemesis.statuses[volume]["limits"]["iops"] or 0, 0)


def throttle_through_failover(nemesis: Nemesis, volume: str) -> None:
    """A limit holds for all of a volume's clients together, under the next controller too."""
    cluster = nemesis.cluster
    iops, bytes_per_second = nemesis.generator.choice(LIMITS)
    with limit_volume(nemesis, volume, iops, bytes_per_second):
        time.sleep(1)
        nemesis.inject_fault([nemesis.statuses[volume]["controller"]])
        nemesis.wait_for_progress()
        time.sleep(1)
        nemesis.end_fault(list(nemesis.faults))

        def is_listed_with_limits() -> bool:
            return any(
                (
                    row["name"],
                    row["limits"]["iops"] or 0,
                    row["limits"]["bytes_per_second"] or 0,
                )
                == (volume, iops, bytes_per_second)
                for row in json.loads(
                    cluster.run_command("top", "--json", "--count", "100")
                )["volumes"]
            )

        nemesis.wait_until(is_listed_with_limits, f"`qvol top` to list {volume}")


def close_throttled_connections(nemesis: Nemesis, volume: str) -> None:
    """A connection closes with writes that wait for a limit, and its successor overwrites them.

    The client reconnects to the same frontend, and then to another, perhaps during a failover.
    """
    cluster, recorder, generator = nemesis.cluster, nemesis.recorder, nemesis.generator
    export = generator.choice([volume, f"{volume}@throttled"])
    is_local = generator.random() < 0.5
    first_node, second_node, *other_nodes = generator.sample(NODES, len(NODES))
    nemesis.log_note(
        f"  {export} on {first_node}, then {second_node}; Unix socket: {is_local}"
    )
    client = nemesis.replace_writer(
        volume, first_node, cluster.get_uri(first_node, export, is_local)
    )
    readers = [c for c in recorder.clients if c.volume.name == volume and c != client]
    sectors = range(THROTTLED_BLOCK_COUNT * SECTORS_PER_BLOCK)
    for node in (first_node, second_node):
        recorder.stop_requests(client)
        # At this limit, the backlog of the readers alone takes seconds.
        for reader in readers:
            recorder.stop_requests(reader)
        with limit_volume(nemesis, volume, MIN_IOPS, 0):
            with recorder.lock:
                for first in sectors[::SECTORS_PER_BLOCK]:
                    client.submit_request(
                        "write", range(first, first + SECTORS_PER_BLOCK), False
                    )
            time.sleep(0.3)
            controller = cluster.get_volume(volume)["controller"]
            if controller != node and generator.random() < 0.5:
                nemesis.inject_fault([controller])
            with recorder.lock:
                client.disconnect()
                client.uri, nemesis.frontends[client] = (
                    cluster.get_uri(node, export, is_local),
                    node,
                )
                client.queued.append(("write", sectors, False))
            nemesis.record_outage()
            recorder.stop_requests(client)
            if nemesis.faults:
                nemesis.end_fault(list(nemesis.faults))
        # Without the limit, any write that is still queued takes effect at once.
        for resumed in (client, *readers):
            resumed.is_generating, resumed.is_writer = True, False
        time.sleep(0.7)
        recorder.read_volumes([client])
    client.is_writer = True
    nemesis.replace_writer(volume, generator.choice(other_nodes))
