"""Faults beside saturating neighbours, and under rate limits."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

from cluster import ATTACH_NODES, NODES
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


def reconnect_throttled_client(
    nemesis: Nemesis, volume: str, has_id: bool, frontends: list[str]
) -> None:
    """A writer leaves a backlog on the first of `frontends`, and overwrites those blocks through the last."""
    cluster, recorder, generator = nemesis.cluster, nemesis.recorder, nemesis.generator
    # A client that moves can leave a fence, so no ID is used twice.
    export = f"{volume}@throttled{next(nemesis.client_numbers)}" if has_id else volume
    # `qvol attach` has no TCP port, and a change of transport would make another client.
    is_local = generator.random() < 0.5 or not set(frontends).issubset(NODES)
    nemesis.log_note(f"  {export} on {frontends}; Unix socket: {is_local}")
    client = nemesis.replace_writer(
        volume, frontends[0], cluster.get_uri(frontends[0], export, is_local)
    )
    sectors = range(THROTTLED_BLOCK_COUNT * SECTORS_PER_BLOCK)
    recorder.stop_requests(client)
    with limit_volume(nemesis, volume, MIN_IOPS, 0):
        with recorder.lock:
            for first in sectors[::SECTORS_PER_BLOCK]:
                client.submit_request(
                    "write", range(first, first + SECTORS_PER_BLOCK), False
                )
        time.sleep(0.3)
        controller = cluster.get_volume(volume)["controller"]
        if controller != frontends[-1] and generator.random() < 0.3:
            nemesis.inject_fault([controller])
        with recorder.lock:
            client.disconnect()
            client.uri = cluster.get_uri(frontends[-1], export, is_local)
            nemesis.frontends[client] = frontends[-1]
            client.queued.append(("write", sectors, False))
        nemesis.record_outage()
        recorder.stop_requests(client)
        if nemesis.faults:
            nemesis.end_fault(list(nemesis.faults))
    # Without the limit, any write that is still queued takes effect at once.
    time.sleep(0.3)
    recorder.read_volumes([client])
    # The client may have reconnected since its last write, and only a connection that has written
    # releases the role. This follows the read, so it hides no late write.
    # After a takeover or a write of the backlog, a connection's first write closes it instead.
    start_time = time.monotonic()

    def try_write() -> bool:
        with recorder.lock:
            client.queued.append(("write", sectors[:SECTORS_PER_BLOCK], False))
        recorder.stop_requests(client)
        return nemesis.has_progressed(client, start_time)

    nemesis.wait_until(try_write, f"a write of {export} to succeed")
    client.is_generating = True


def close_throttled_connections(nemesis: Nemesis, volume: str) -> None:
    """A client reconnects while its writes wait for a limit: to the same frontend, and then to others."""
    recorder, generator = nemesis.recorder, nemesis.generator
    # At `MIN_IOPS`, the backlog of the readers alone would take seconds.
    readers = [
        c
        for c in recorder.clients
        if c.volume.name == volume and c != nemesis.writers[volume]
    ]
    for reader in readers:
        recorder.close_client(reader)
    nodes = generator.sample(NODES, 2)
    reconnect_throttled_client(nemesis, volume, generator.random() < 0.5, nodes[:1])
    # With an ID, the role moves without waiting for the old node's writes.
    reconnect_throttled_client(nemesis, volume, True, nodes)
    # These two prefer the same controller, so the backlog outlasts the change of writer.
    frontends = generator.sample(generator.choice(list(ATTACH_NODES.items())), 2)
    reconnect_throttled_client(nemesis, volume, True, frontends)
    for reader in readers:
        nemesis.open_client(volume, nemesis.frontends[reader], is_writer=False)
