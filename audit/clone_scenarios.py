"""Clones under load and faults. The checker's model of each starts as that of its snapshot."""

import json
import time

from disk_scenarios import wipe_replica
from nemesis import Nemesis
from temporary_volumes import create_volume, delete_volume
from workload import HEAVY_LOADS

# Large enough that a clone's writer leaves many blocks to the image.
SIZE = "16MiB"


def create_snapshot(nemesis: Nemesis, volume: str) -> str:
    """The writer pauses, so the snapshot must hold exactly the writes recorded so far."""
    writer, snapshot = nemesis.writers[volume], f"{volume}/golden"
    nemesis.recorder.stop_requests(writer)
    nemesis.run_until_success("snapshot", "create", volume, "golden", "--if-not-exists")
    nemesis.recorder.append_event("snapshot", volume, snapshot)
    writer.is_generating = True
    return snapshot


def create_clone(nemesis: Nemesis, snapshot: str) -> str:
    """Needs no store. Each later `restore_cluster` waits for the clone's health."""
    arguments = ("volume", "clone", snapshot, "clone", "--generate-name", "--json")
    name: str = json.loads(nemesis.run_until_success(*arguments))[0]["name"]
    status = json.loads(nemesis.run_until_success("volume", "show", name, "--json"))
    nemesis.members[name] = {replica["node"] for replica in status["replicas"]}
    nemesis.cluster.volumes.append(name)
    nemesis.recorder.add_clone(snapshot, name)
    return name


def clone_through_faults(nemesis: Nemesis, _: str) -> None:
    """Two generations outlive their parents and a wiped disk. The store is down meanwhile."""
    cluster, generator = nemesis.cluster, nemesis.generator
    members = generator.sample(sorted(cluster.nodes), 3)
    with cluster.run_store():
        parent = create_volume(nemesis, "parent", members, SIZE)
    writer = nemesis.open_client(parent, "attach1", is_writer=True)
    for load in (HEAVY_LOADS["large-writes"], None):
        writer.volume.heavy_load = load
        nemesis.wait_for_reply(writer)
        time.sleep(0.5)
    snapshot = create_snapshot(nemesis, parent)
    nemesis.inject_fault([members[0]], generator.choice(["kill", "pause"]))
    clone, unwritten_clone = (create_clone(nemesis, snapshot) for _ in range(2))
    nemesis.open_client(clone, "attach2", is_writer=True)
    nemesis.open_client(clone, nemesis.choose_node(), is_writer=False)
    nemesis.hold_faults(1)
    nemesis.restore_cluster()
    with cluster.run_store():
        delete_volume(nemesis, parent)

    wipe_replica(nemesis, clone)
    nemesis.restore_cluster()
    nemesis.inject_fault([nemesis.list_members(clone)[0]], "kill")
    successor = create_clone(nemesis, create_snapshot(nemesis, clone))
    nemesis.open_client(successor, "attach1", is_writer=True)
    nemesis.hold_faults(1)
    nemesis.restore_cluster()
    for volume in (clone, unwritten_clone, successor):
        cluster.volumes.remove(volume)
        delete_volume(nemesis, volume)
