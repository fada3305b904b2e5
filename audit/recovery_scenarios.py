"""`volume recover` from a survivor that holds every acknowledged write, so that none may be lost."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from api import AdminConnection
from cluster import ATTACH_FRONTENDS, NODES, REPLACE_DELAY_SECONDS, CommandError
from nemesis import Nemesis, split_selector
from temporary_volumes import create_volume, delete_volume
from writer_scenarios import replace_busy_writer

NAME = "recovered"


def kill_majority(nemesis: Nemesis, volume: str, nodes: list[str]) -> None:
    """Kills all of `nodes` but the first, one after the other. So the first is in every last quorum."""
    survivor, stale, last = nodes
    start_time = time.monotonic()
    nemesis.inject_fault([stale], "kill")

    def is_survivor_complete() -> bool:
        with suppress(CommandError):
            replicas = nemesis.cluster.get_volume(NAME)["replicas"]
            return any(
                r["node"] == survivor and r["state"] == "complete" for r in replicas
            )
        return False

    nemesis.wait_for_reply(nemesis.writers[volume])
    nemesis.wait_until(is_survivor_complete, f"a complete replica on {survivor}")
    nemesis.inject_fault([last], "kill")
    if time.monotonic() - start_time > REPLACE_DELAY_SECONDS:
        raise CommandError(f"{stale} may have been replaced before {last} was killed")
    nemesis.recorder.append_event("no_majority", [volume])
    # It is refused until the controller has noticed the loss.
    nemesis.run_until_success(
        "volume", "recover", *split_selector(volume), "--dry-run", "--without-store"
    )


def pause_recovery(
    nemesis: Nemesis, volume: str, serving_node: str, paused_node: str
) -> AdminConnection:
    """Confirms a plan through `serving_node`, so that it waits in a socket of `paused_node`."""
    connection = AdminConnection(nemesis.cluster, serving_node)
    connection.prepare_recovery(volume)
    nemesis.inject_fault([paused_node], "pause")
    connection.send_request()
    return connection


def list_volume_ids(nemesis: Nemesis) -> list[str]:
    """Includes the volumes that were recovered from NAME."""
    volumes = json.loads(nemesis.cluster.run_command("volume", "list", "--json"))
    return [it["id"] for it in volumes if it["name"].split(".")[0] == NAME]


def read_plain_name(nemesis: Nemesis, volume: str, frontend: str) -> None:
    """The plain name must lead to the data of `volume`."""
    reader = nemesis.open_client(
        volume,
        frontend,
        False,
        nemesis.cluster.get_uri(frontend, volume.partition(":")[0]),
    )
    nemesis.recorder.read_volumes([reader])
    nemesis.recorder.shut_down_client(reader)


def delay_recovery(nemesis: Nemesis, _: str) -> None:
    """A recovery waits in a paused node until the majority has returned, and has taken writes."""
    cluster, nodes = nemesis.cluster, nemesis.generator.sample(NODES, 3)
    with cluster.run_store():
        volume = create_volume(nemesis, NAME, nodes)
        writer = nemesis.open_client(
            volume, nemesis.generator.choice(ATTACH_FRONTENDS), True
        )
        nemesis.wait_for_reply(writer)
        kill_majority(nemesis, volume, nodes)
        other = nemesis.choose_node(*nodes)
        serving_node, paused_node = nemesis.generator.choice(
            [(other, nodes[0]), (nodes[0], nodes[0]), (other, other)]
        )
        connection = pause_recovery(nemesis, volume, serving_node, paused_node)
        nemesis.recorder.append_event("no_majority", [])
        nemesis.end_fault(nodes[1:])
        nemesis.hold_faults(0)
        nemesis.end_fault([paused_node])
        nemesis.log_note(f"  {connection.read_reply()}")
        nemesis.hold_faults(0)
        if (
            len(volume_ids := list_volume_ids(nemesis)) != 1
            or volume_ids[0] not in volume
        ):
            nemesis.report_violation(
                f"a late recovery left the ids {volume_ids} of {volume}"
            )
        read_plain_name(nemesis, volume, nodes[0])
        delete_volume(nemesis, volume)


def recover_twice(nemesis: Nemesis, old_volume: str) -> str:
    """Runs two recoveries at once, of which one must win. Returns the new volume."""
    cluster = nemesis.cluster

    def run_recovery(_: int) -> str | None:
        try:
            report = cluster.run_command(
                "volume",
                "recover",
                *split_selector(old_volume),
                "--yes",
                "--allow-single-copy",
                "--without-store",
                "--json",
            )
        except CommandError as error:
            nemesis.log_note(f"  {str(error).splitlines()[-1]}")
            return None
        return "{new_name}:{new_volume_id}".format(**json.loads(report))

    with ThreadPoolExecutor() as executor:
        volumes = set(filter(None, executor.map(run_recovery, range(2))))
    if len(volumes) != 1:
        raise CommandError(f"two concurrent recoveries made the volumes {volumes}")
    volume = volumes.pop()
    nemesis.recorder.add_recovered_volume(old_volume, volume)
    return volume


def recover_volume(nemesis: Nemesis, _: str) -> None:
    """Recovers beside a paused and a concurrent recovery, without the store. Then the old majority returns."""
    cluster, recorder = nemesis.cluster, nemesis.recorder
    survivor, stale, last, spare, paused_node = nemesis.generator.sample(NODES, 5)
    with cluster.run_store():
        old_volume = create_volume(nemesis, NAME, [survivor, stale, last])
    nemesis.wait_for_reply(nemesis.open_client(old_volume, spare, is_writer=True))
    replace_busy_writer(nemesis, old_volume, survivor)
    kill_majority(nemesis, old_volume, [survivor, stale, last])
    connection = pause_recovery(nemesis, old_volume, paused_node, paused_node)
    volume = recover_twice(nemesis, old_volume)
    nemesis.members[volume] = {survivor}

    # Both old guests keep sending writes, with the old volume's id.
    writer = nemesis.open_client(
        volume, nemesis.generator.choice([survivor, spare]), True
    )
    nemesis.wait_for_reply(writer)
    nemesis.end_fault([paused_node])
    nemesis.log_note(f"  {connection.read_reply()}")
    read_plain_name(nemesis, volume, paused_node)

    # Each volume serves its pinned clients, and its own plain name.
    recorder.append_event("no_majority", [])
    nemesis.end_fault([stale, last])
    nemesis.hold_faults(0)
    for frontend in (survivor, last):
        read_plain_name(nemesis, old_volume, frontend)
        read_plain_name(nemesis, volume, frontend)
    with cluster.run_store():
        if len(volume_ids := list_volume_ids(nemesis)) != 2:
            nemesis.report_violation(
                f"`volume list` shows the ids {volume_ids} of {NAME}"
            )
        delete_volume(nemesis, old_volume)
        read_plain_name(nemesis, volume, last)
        delete_volume(nemesis, volume)
