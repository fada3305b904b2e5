"""Changes of the writer, and the fences that they leave."""

import time
from collections.abc import Callable
from urllib.parse import urlparse

from client import Client
from cluster import DUPLICATE, FRONTENDS, NODES
from nemesis import Nemesis

# Long enough for every lease and failure timeout to expire.
SILENCE_SECONDS = 4


def get_export(client: Client) -> str:
    return urlparse(client.uri).path[1:]


def open_guest(nemesis: Nemesis, volume: str, frontend: str, is_local: bool) -> Client:
    """Uses the options of the last handover, and returns once it has written."""
    uri = nemesis.cluster.get_uri(frontend, nemesis.guest_exports[volume], is_local)
    guest = nemesis.open_client(volume, frontend, True, uri)
    nemesis.wait_for_reply(guest)
    return guest


def start_guest(nemesis: Nemesis, volume: str, frontend: str, is_local: bool) -> Client:
    """The writer disconnects cleanly. The new ID keeps earlier scenarios' fences from applying."""
    nemesis.recorder.shut_down_client(nemesis.writers[volume])
    nemesis.hand_over_volume(volume)
    return open_guest(nemesis, volume, frontend, is_local)


def start_destination(nemesis: Nemesis, source: Client, frontend: str) -> Client:
    """Declares it, and returns once it has read. It writes only after `switch_over`."""
    volume = source.volume.name
    export = nemesis.print_export("migrate", volume, "--from", get_export(source))
    uri = nemesis.cluster.get_uri(frontend, export, nemesis.generator.random() < 0.5)
    destination = nemesis.open_client(volume, frontend, False, uri)
    nemesis.wait_for_reply(destination)
    return destination


def switch_over(nemesis: Nemesis, destination: Client) -> None:
    with nemesis.recorder.lock:
        destination.is_writer = True
        nemesis.writers[destination.volume.name] = destination
    nemesis.wait_for_reply(destination)


def replace_busy_writer(nemesis: Nemesis, volume: str, frontend: str) -> Client:
    """Fences the writer by a handover, and returns it. A new one starts on `frontend`."""
    zombie = nemesis.hand_over_writer(volume)
    nemesis.wait_for_reply(nemesis.open_client(volume, frontend, is_writer=True))
    return zombie


def move_clients(nemesis: Nemesis, volume: str) -> None:
    """Clients close with requests in flight, and open the volume elsewhere during a fault."""
    controller = nemesis.statuses[volume]["controller"]
    clients = [c for c in nemesis.recorder.clients if c.volume.name == volume]
    for client in clients:
        nemesis.recorder.close_client(client)
    nemesis.inject_fault([controller])
    nemesis.release_dead_writer(volume)
    frontends = nemesis.generator.sample(
        [f for f in FRONTENDS if f != controller], len(clients)
    )
    for client, frontend in zip(clients, frontends):
        nemesis.open_client(volume, frontend, client.is_writer)
    nemesis.hold_faults(0)


def migrate_writer(nemesis: Nemesis, volume: str) -> None:
    """The source writes beside its destination through a failover, and then disconnects."""
    is_local = nemesis.generator.random() < 0.5
    source = start_guest(nemesis, volume, nemesis.choose_frontend(), is_local)
    run_migration(nemesis, source, nemesis.recorder.shut_down_client)


def kill_migration_source(nemesis: Nemesis, volume: str) -> None:
    """As `migrate_writer`, but the source uses TCP and closes with writes in flight."""
    source = start_guest(nemesis, volume, nemesis.choose_node(), is_local=False)
    run_migration(nemesis, source, nemesis.recorder.close_client)


def run_migration(
    nemesis: Nemesis, source: Client, close_source: Callable[[Client], None]
) -> None:
    volume, source_frontend = source.volume.name, nemesis.frontends[source]
    frontend = nemesis.choose_frontend(source_frontend)
    destination = start_destination(nemesis, source, frontend)
    others = [f for f in FRONTENDS if f not in (source_frontend, frontend)]
    members = [n for n in nemesis.list_members(volume) if n in others]
    controller = nemesis.cluster.get_volume(volume)["controller"]
    nemesis.inject_fault([controller if controller in members else members[0]])
    time.sleep(SILENCE_SECONDS)
    nemesis.wait_for_progress()
    close_source(source)
    switch_over(nemesis, destination)
    nemesis.hold_faults(0)


def silence_writer_frontend(nemesis: Nemesis, volume: str) -> None:
    """The writer's frontend is silent, with writes in flight. Another client waits until a handover."""
    recorder, frontend = nemesis.recorder, nemesis.frontends[nemesis.writers[volume]]
    zombie = nemesis.writers[volume]
    nemesis.inject_fault([frontend])
    time.sleep(0.1)
    with recorder.lock:
        zombie.is_generating = False
        successor = nemesis.open_client(volume, nemesis.choose_frontend(frontend), True)
        recorder.append_event("standby", [successor.name])
        nemesis.isolated_clients.add(successor)
        nemesis.record_outage()
    time.sleep(SILENCE_SECONDS)
    recorder.append_event("standby", [])
    nemesis.displace_client(zombie)
    nemesis.hand_over_volume(volume)
    nemesis.fence_client(zombie)
    nemesis.isolated_clients.clear()
    nemesis.record_outage()
    nemesis.hold_faults(2)
    nemesis.end_fault([frontend])
    nemesis.wait_for_reply(zombie)
    recorder.shut_down_client(zombie)


def start_second_guest(nemesis: Nemesis, volume: str) -> None:
    """No second start, guest with another ID or tool writes, whether the guest is busy or idle."""
    recorder, frontend = nemesis.recorder, nemesis.choose_frontend()
    first = start_guest(nemesis, volume, frontend, nemesis.generator.random() < 0.5)
    uris = [
        nemesis.cluster.get_uri(frontend, export, is_local)
        for export in (get_export(first), f"{get_export(first)}-other", volume)
        for is_local in (False, True)
    ]
    with recorder.lock:
        intruders = [nemesis.open_client(volume, frontend, True, uri) for uri in uris]
        for intruder in intruders:
            nemesis.displace_client(intruder)
            nemesis.fence_client(intruder)
    nemesis.writers[volume] = first
    time.sleep(0.5)
    recorder.stop_requests(first)
    time.sleep(SILENCE_SECONDS)
    first.is_generating = True
    nemesis.wait_for_reply(first)
    for intruder in intruders:
        recorder.shut_down_client(intruder)


def kill_guest(nemesis: Nemesis, volume: str) -> None:
    """A guest dies with writes in flight, and starts again: first in place, then beside a silent frontend."""
    cluster, frontend = nemesis.cluster, nemesis.choose_frontend()
    guest = start_guest(nemesis, volume, frontend, is_local=True)
    nemesis.recorder.close_client(guest)
    guest = open_guest(nemesis, volume, frontend, is_local=True)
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
    """A TCP guest's machine goes silent with writes in flight, and returns after a handover."""
    recorder, network = nemesis.recorder, nemesis.cluster.network
    assert network
    zombie = start_guest(nemesis, volume, nemesis.choose_node(), is_local=False)
    nemesis.isolated_clients.add(zombie)
    nemesis.record_outage()
    network.drop_segments(zombie.get_local_port(), only_fin=False)
    time.sleep(0.1)
    nemesis.hand_over_writer(volume)
    frontends = [nemesis.frontends[zombie], nemesis.choose_frontend()]
    open_guest(nemesis, volume, nemesis.generator.choice(frontends), is_local=False)
    network.drop_connections([], replace=True)
    nemesis.wait_for_reply(zombie)
    nemesis.isolated_clients.clear()
    nemesis.record_outage()
    with recorder.lock:
        zombie.disconnect()
    nemesis.wait_for_reply(zombie)
    recorder.shut_down_client(zombie)


def yield_to_destination(nemesis: Nemesis, volume: str) -> None:
    """In a post-copy migration the source stays connected, and its destination's first write fences it."""
    frontend = nemesis.choose_frontend()
    source = start_guest(nemesis, volume, frontend, is_local=True)
    new_frontend = nemesis.choose_frontend(frontend)
    destination = start_destination(nemesis, source, new_frontend)
    nemesis.recorder.stop_requests(source)
    nemesis.displace_client(source)
    switch_over(nemesis, destination)
    nemesis.fence_client(source)
    nemesis.inject_fault([nemesis.generator.choice([frontend, new_frontend])])
    nemesis.hold_faults(0)
    nemesis.end_fault(list(nemesis.faults))
    nemesis.hold_faults(0)
    nemesis.recorder.close_client(source)


def restart_with_fences(nemesis: Nemesis, volume: str) -> None:
    """A guest and a tool stay fenced through a later handover and a crash of all nodes, until `unfence`."""
    recorder = nemesis.recorder
    frontends = nemesis.generator.sample(NODES, 3)
    start_guest(nemesis, volume, frontends[0], nemesis.generator.random() < 0.5)
    guest, tool = (replace_busy_writer(nemesis, volume, f) for f in frontends[1:])
    # The role is free from now on, so only the handovers stop those two.
    recorder.shut_down_client(nemesis.writers[volume])
    nemesis.inject_fault(nemesis.killable_nodes, "kill")
    nemesis.end_fault(nemesis.killable_nodes)
    nemesis.hold_faults(0)
    recorder.stop_requests(tool)
    client_id = get_export(tool).partition("@")[2]
    nemesis.run_until_success("volume", "unfence", volume, client_id)
    with recorder.lock:
        recorder.append_event("unfence", tool.name)
        nemesis.displaced_clients.remove(tool)
        tool.disconnect()
        nemesis.writers[volume], tool.is_generating = tool, True
    nemesis.hold_faults(0.5)
    recorder.shut_down_client(guest)


def duplicate_node(nemesis: Nemesis, volume: str) -> None:
    """A new machine takes a silent host's name, and its guest writes. Then the old machine returns."""
    node = nemesis.choose_node()
    start_guest(nemesis, volume, node, is_local=True)
    nemesis.inject_fault([node], nemesis.generator.choice(["pause", "kill"]))
    nemesis.impaired_nodes.add(node)
    with nemesis.cluster.run_duplicate(node):
        zombie = nemesis.hand_over_writer(volume)
        open_guest(nemesis, volume, DUPLICATE, is_local=True)
        nemesis.end_fault([node])
        time.sleep(1)
        nemesis.wait_for_progress()
        with nemesis.recorder.lock:
            zombie.disconnect()
        nemesis.replace_writer(volume, nemesis.choose_frontend(node))
    nemesis.wait_for_progress()
    nemesis.recorder.close_client(zombie)
