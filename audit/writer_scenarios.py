"""Changes of the writer, and the fences that they leave."""

import time

from cluster import FRONTENDS
from nemesis import PROGRESS_TIMEOUT_SECONDS, Nemesis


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
    recorder.close_client(source)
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
