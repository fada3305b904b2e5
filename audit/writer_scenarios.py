"""Changes of the writer, and the fences that they leave."""

import json
import time
from collections.abc import Callable
from urllib.parse import urlparse

from client import Client
from cluster import DUPLICATE, FRONTENDS, NODES
from nemesis import PROGRESS_TIMEOUT_SECONDS, Nemesis

WRITER_TIMEOUT_SECONDS = 3


def build_guest_uri(
    nemesis: Nemesis, volume: str, frontend: str, is_local: bool
) -> str:
    """Returns a URI with the export that `volume uri` prints for a new guest."""
    report = nemesis.cluster.run_command("volume", "uri", volume, "--json")
    return nemesis.cluster.get_uri(
        frontend, json.loads(report)["guest_export"], is_local
    )


def start_guest(nemesis: Nemesis, volume: str, frontend: str, is_local: bool) -> Client:
    uri = build_guest_uri(nemesis, volume, frontend, is_local)
    return nemesis.replace_writer(volume, frontend, uri)


def get_export(client: Client) -> str:
    return urlparse(client.uri).path[1:]


def move_clients(nemesis: Nemesis, volume: str) -> None:
    """Clients close with requests in flight, and open the volume elsewhere during a fault."""
    controller = nemesis.statuses[volume]["controller"]
    clients = [c for c in nemesis.recorder.clients if c.volume.name == volume]
    for client in clients:
        nemesis.recorder.close_client(client)
    nemesis.inject_fault([controller])
    frontends = nemesis.generator.sample(
        [f for f in FRONTENDS if f != controller], len(clients)
    )
    for client, frontend in zip(clients, frontends):
        nemesis.open_client(volume, frontend, client.is_writer)
    nemesis.hold_faults(0)


def migrate_writer(nemesis: Nemesis, volume: str) -> None:
    """The destination's writes wait until the idle source disconnects, also across a failover."""
    run_migration(nemesis, volume, nemesis.recorder.shut_down_client)


def kill_migration_source(nemesis: Nemesis, volume: str) -> None:
    """As `migrate_writer`, but the source uses TCP and closes without NBD_CMD_DISC."""
    nemesis.replace_writer(volume, nemesis.choose_node())
    run_migration(nemesis, volume, nemesis.recorder.close_client)


def run_migration(
    nemesis: Nemesis, volume: str, close_source: Callable[[Client], None]
) -> None:
    recorder, source = nemesis.recorder, nemesis.writers[volume]
    others = [f for f in FRONTENDS if f != nemesis.frontends[source]]
    source.is_generating = False
    recorder.wait_until(source.is_idle, PROGRESS_TIMEOUT_SECONDS)
    with recorder.lock:
        destination = nemesis.open_client(
            volume, nemesis.generator.choice(others), is_writer=True
        )
        recorder.append_event("standby", [destination.name])
    members = [n for n in nemesis.list_members(volume) if n in others]
    controller = nemesis.statuses[volume]["controller"]
    nemesis.inject_fault([controller if controller in members else members[0]])
    # Longer than `writer_timeout`, which must not apply to a live writer.
    time.sleep(4)
    recorder.append_event("standby", [])
    close_source(source)
    nemesis.hold_faults(0)


def displace_writer(nemesis: Nemesis, volume: str) -> None:
    """A guest starts elsewhere while the old one's frontend is silent, with writes in flight."""
    recorder, zombie = nemesis.recorder, nemesis.writers[volume]
    frontend = nemesis.frontends[zombie]
    nemesis.inject_fault([frontend])
    time.sleep(0.1)
    with recorder.lock:
        zombie.is_generating = False
        recorder.append_event("displace", zombie.name)
    new_frontend = nemesis.generator.choice([f for f in FRONTENDS if f != frontend])
    successor = nemesis.open_client(volume, new_frontend, is_writer=True)
    if recorder.wait_until(
        lambda: successor.progress_time > 0, PROGRESS_TIMEOUT_SECONDS
    ):
        with recorder.lock:
            recorder.append_event("fence", zombie.name)
            zombie.queued.extend(
                (*zombie.volume.choose_write(), False) for _ in range(32)
            )
    nemesis.hold_faults(2)
    nemesis.end_fault([frontend])
    recorder.wait_until(zombie.is_idle, PROGRESS_TIMEOUT_SECONDS)
    recorder.close_client(zombie)


def start_second_guest(nemesis: Nemesis, volume: str) -> None:
    """A second guest on the writer's frontend never writes, whether the first is busy or idle."""
    recorder, frontend = nemesis.recorder, nemesis.choose_frontend()
    first = start_guest(nemesis, volume, frontend, nemesis.generator.random() < 0.5)
    uris = [
        build_guest_uri(nemesis, volume, frontend, is_local)
        for is_local in (False, True)
    ]
    # On a Unix socket, another process is another client even with the same options.
    uris += [first.uri] if first.peer_process else []
    with recorder.lock:
        intruders = [nemesis.open_client(volume, frontend, True, uri) for uri in uris]
        for intruder in intruders:
            nemesis.displace_client(intruder)
            nemesis.fence_client(intruder)
    nemesis.writers[volume] = first
    time.sleep(0.5)
    recorder.stop_requests(first)
    time.sleep(WRITER_TIMEOUT_SECONDS + 0.5)
    first.is_generating = True
    nemesis.wait_for_reply(first)
    for intruder in intruders:
        recorder.close_client(intruder)


def kill_guest(nemesis: Nemesis, volume: str) -> None:
    """A guest dies with writes in flight, and starts again: first in place, then on a silent frontend."""
    cluster, frontend = nemesis.cluster, nemesis.choose_frontend()
    guest = start_guest(nemesis, volume, frontend, is_local=True)
    nemesis.recorder.close_client(guest)
    guest = nemesis.open_client(volume, frontend, True, guest.uri)
    nemesis.wait_for_reply(guest)
    nemesis.inject_fault([frontend])
    time.sleep(0.1)
    nemesis.recorder.close_client(guest)
    new_frontend = nemesis.choose_frontend(frontend)
    uri = cluster.get_uri(new_frontend, get_export(guest), is_local=True)
    nemesis.open_client(
        volume, new_frontend, True, nemesis.generator.choice([uri, None])
    )
    nemesis.hold_faults(0)


def silence_guest(nemesis: Nemesis, volume: str) -> None:
    """A TCP guest's machine goes silent with writes in flight, and returns after another has written."""
    recorder, network = nemesis.recorder, nemesis.cluster.network
    assert network
    zombie = start_guest(nemesis, volume, nemesis.choose_node(), is_local=False)
    nemesis.isolated_clients.add(zombie)
    nemesis.record_outage()
    network.drop_segments(zombie.get_local_port(), only_fin=False)
    time.sleep(0.1)
    same_frontend = nemesis.frontends[zombie]
    nemesis.start_successor(
        zombie, nemesis.generator.choice([same_frontend, nemesis.choose_frontend()])
    )
    network.drop_connections([], replace=True)
    nemesis.wait_for_reply(zombie)
    nemesis.isolated_clients.clear()
    nemesis.record_outage()
    with recorder.lock:
        zombie.disconnect()
    nemesis.wait_for_reply(zombie)
    recorder.shut_down_client(zombie)


def yield_to_destination(nemesis: Nemesis, volume: str) -> None:
    """In a post-copy migration the idle source stays connected, and is fenced."""
    frontend = nemesis.choose_frontend()
    source = start_guest(nemesis, volume, frontend, is_local=True)
    nemesis.recorder.stop_requests(source)
    new_frontend = nemesis.choose_frontend(frontend)
    uri = nemesis.cluster.get_uri(new_frontend, get_export(source), is_local=True)
    nemesis.start_successor(source, new_frontend, uri)
    nemesis.inject_fault([nemesis.generator.choice([frontend, new_frontend])])
    nemesis.hold_faults(0)
    nemesis.end_fault(list(nemesis.faults))
    nemesis.hold_faults(0)
    nemesis.recorder.close_client(source)


def hand_over_writer(nemesis: Nemesis, volume: str, frontend: str) -> Client:
    """Fences the busy writer by a handover, and returns it. A new one starts on `frontend`."""
    zombie = nemesis.writers[volume]
    nemesis.displace_client(zombie)
    nemesis.run_until_success("volume", "handover", volume.partition(":")[0])
    nemesis.fence_client(zombie)
    nemesis.wait_for_reply(nemesis.open_client(volume, frontend, is_writer=True))
    return zombie


def restart_with_fences(nemesis: Nemesis, volume: str) -> None:
    """Fences outlive a later handover and a crash of all nodes. A handover lifts only the one it names."""
    recorder = nemesis.recorder
    frontends = nemesis.generator.sample(NODES, 3)
    start_guest(nemesis, volume, frontends[0], nemesis.generator.random() < 0.5)
    first, second = (hand_over_writer(nemesis, volume, f) for f in frontends[1:])
    third = nemesis.writers[volume]
    # The role is free from now on, so only their fences stop the first two.
    recorder.shut_down_client(third)
    nemesis.inject_fault(nemesis.killable_nodes, "kill")
    nemesis.end_fault(nemesis.killable_nodes)
    nemesis.hold_faults(0)
    recorder.stop_requests(first)
    # `--to` is refused as ambiguous if that node has a reader with an ID.
    client_id = get_export(first).partition("@")[2]
    nemesis.run_until_success("volume", "handover", volume, "--client", client_id)
    with recorder.lock:
        recorder.append_event("unfence", first.name)
        nemesis.displaced_clients.remove(first)
        nemesis.writers[volume], first.is_generating = first, True
    nemesis.hold_faults(0.5)
    recorder.shut_down_client(second)


def duplicate_node(nemesis: Nemesis, volume: str) -> None:
    """A new machine takes a silent host's name, and its guest writes. Then the old machine returns."""
    node = nemesis.choose_node()
    zombie = start_guest(nemesis, volume, node, is_local=True)
    uri = build_guest_uri(nemesis, volume, DUPLICATE, is_local=True)
    nemesis.inject_fault([node], nemesis.generator.choice(["pause", "kill"]))
    nemesis.impaired_nodes.add(node)
    with nemesis.cluster.run_duplicate(node):
        nemesis.start_successor(zombie, DUPLICATE, uri)
        nemesis.end_fault([node])
        time.sleep(1)
        nemesis.wait_for_progress()
        with nemesis.recorder.lock:
            zombie.disconnect()
        nemesis.replace_writer(volume, nemesis.choose_frontend(node))
    nemesis.wait_for_progress()
    nemesis.recorder.close_client(zombie)
