"""Fault combinations. Each starts on healthy volumes, and destroys at most one node's data."""

import shutil
import subprocess
import time
from collections.abc import Callable

from cluster import FRONTENDS, NODES
from nemesis import PROGRESS_TIMEOUT_SECONDS, Nemesis


def fail_controller(nemesis: Nemesis, volume: str) -> None:
    nemesis.inject_fault([nemesis.statuses[volume]["controller"]])
    nemesis.hold_faults(9)


def lose_majority(nemesis: Nemesis, volume: str) -> None:
    """The majority that returns includes a stale member."""
    stale, second, third = nemesis.list_members(volume)
    nemesis.inject_fault([stale])
    nemesis.hold_faults(1)
    nemesis.inject_fault([second])
    # A replacement of `stale` that has already begun may have changed the members.
    if time.monotonic() - nemesis.health_time < 4:
        nemesis.recorder.append_event("no_majority", [volume])
    time.sleep(nemesis.generator.uniform(1, 4))
    nemesis.inject_fault([third])
    nemesis.recorder.append_event("no_majority", [])
    nemesis.end_fault([stale, nemesis.generator.choice([second, third])])
    nemesis.hold_faults(2)


def kill_all_nodes(nemesis: Nemesis, volume: str) -> None:
    nemesis.inject_fault(nemesis.killable_nodes, "kill")
    nemesis.end_fault(
        [n for n in nemesis.list_members(volume)[:2] if n in nemesis.faults]
    )
    nemesis.hold_faults(1)


def replace_disk(
    nemesis: Nemesis, volume: str, victim: str, replace: Callable[[], object]
) -> None:
    """Leaves acknowledged writes on one member only, which returns last."""
    stale, survivor = (n for n in nemesis.list_members(volume) if n != victim)
    nemesis.inject_fault([stale], "pause")
    nemesis.hold_faults(1)
    nemesis.inject_fault([victim], "kill")
    nemesis.inject_fault([survivor])
    replace()
    nemesis.impaired_nodes.add(victim)
    nemesis.recorder.append_event("no_majority", [volume])
    nemesis.end_fault([victim, stale])
    time.sleep(nemesis.generator.uniform(1.5, 3))
    nemesis.recorder.append_event("no_majority", [])
    nemesis.end_fault([survivor])
    nemesis.hold_faults(0)


def wipe_replica(nemesis: Nemesis, volume: str) -> None:
    victim = next(
        n for n in nemesis.list_members(volume) if n in nemesis.killable_nodes
    )
    replace_disk(
        nemesis,
        volume,
        victim,
        lambda: nemesis.cluster.run_command("dev", "node", "wipe", victim),
    )


def roll_back_replica(nemesis: Nemesis, volume: str) -> None:
    """Restores a copy of a disk from before a restart that its peers have witnessed."""
    victim = next(
        n for n in nemesis.list_members(volume) if n in nemesis.killable_nodes
    )
    data_directory = nemesis.cluster.nodes[victim]["data_dir"]
    copy_directory = f"{data_directory}.copy"
    nemesis.inject_fault([victim], "kill")
    subprocess.run(["cp", "-a", data_directory, copy_directory], check=True)
    nemesis.restore_cluster()
    time.sleep(1)

    def restore_copy() -> None:
        shutil.rmtree(data_directory)
        shutil.move(copy_directory, data_directory)

    if victim in nemesis.members[volume]:
        replace_disk(nemesis, volume, victim, restore_copy)
    else:
        shutil.rmtree(copy_directory)


def overlap_faults(nemesis: Nemesis, volume: str) -> None:
    """Starts and ends faults during a move, too fast for any recovery to finish."""
    start_move(nemesis, volume)
    nemesis.impaired_nodes.update(NODES)
    for _ in range(12):
        frontend = nemesis.generator.choice(FRONTENDS)
        if frontend in nemesis.faults:
            nemesis.end_fault([frontend])
        else:
            if len(nemesis.faults) > 1:
                nemesis.end_fault([next(iter(nemesis.faults))])
            nemesis.inject_fault([frontend])
        time.sleep(nemesis.generator.expovariate(3))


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


def start_move(nemesis: Nemesis, volume: str) -> list[str]:
    source, target = nemesis.list_members(volume)[0], nemesis.choose_non_member(volume)
    nemesis.log_note(f"  move from {source} to {target}")
    nemesis.members[volume].add(target)
    nemesis.cluster.run_command(
        "volume", "move", volume, "--from", source, "--to", target, "--no-wait"
    )
    return [source, target]


def interrupt_move(nemesis: Nemesis, volume: str) -> None:
    nodes = [nemesis.statuses[volume]["controller"], *start_move(nemesis, volume)]
    for victim in nemesis.generator.choices(nodes, k=2):
        time.sleep(nemesis.generator.uniform(0, 0.2))
        nemesis.inject_fault([victim])
        nemesis.hold_faults(1)
        nemesis.end_fault([victim])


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


def partition_nodes(nemesis: Nemesis, volume: str) -> None:
    """Splits the nodes two against three. Both `qvol attach` processes are on the larger side."""
    controller = nemesis.statuses[volume]["controller"]
    minority = [
        controller,
        nemesis.generator.choice([n for n in NODES if n != controller]),
    ]
    nemesis.log_note(f"  partition {minority} from the rest")
    nemesis.faults |= dict.fromkeys(minority, "isolate")
    nemesis.record_outage()
    nemesis.cluster.cut_links(minority, [f for f in FRONTENDS if f not in minority])
    nemesis.hold_faults(8)


def cut_one_link(nemesis: Nemesis, volume: str) -> None:
    """Everyone still reaches a majority of each volume, so no client may block."""
    controller = nemesis.statuses[volume]["controller"]
    peer = nemesis.generator.choice([f for f in FRONTENDS if f != controller])
    nemesis.log_note(f"  cut the link between {controller} and {peer}")
    nemesis.cluster.cut_links([controller], [peer])
    nemesis.hold_faults(8)


Scenario = Callable[[Nemesis, str], None]
PROCESS_SCENARIOS: list[Scenario] = [
    fail_controller,
    lose_majority,
    kill_all_nodes,
    wipe_replica,
    roll_back_replica,
    interrupt_move,
    overlap_faults,
    move_clients,
    displace_writer,
]
NETWORK_SCENARIOS: list[Scenario] = [partition_nodes, cut_one_link]
