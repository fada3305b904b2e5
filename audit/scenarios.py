"""Fault combinations. Each starts on healthy volumes, and destroys at most one node's data."""

import shutil
import subprocess
import time
from collections.abc import Callable

from cluster import FRONTENDS, NODES, CommandError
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


def wipe_replica(nemesis: Nemesis, volume: str) -> None:
    """Loses a disk along with the controller, while the third member may be stale."""
    members = nemesis.list_members(volume)
    victim = next(n for n in members if n in nemesis.killable_nodes)
    stale = next(n for n in members if n != victim)
    nemesis.inject_fault([stale], "pause")
    nemesis.hold_faults(1)
    controller = nemesis.statuses[volume]["controller"]
    targets = {victim, controller} & set(nemesis.killable_nodes) - {stale}
    nemesis.inject_fault(sorted(targets), "kill")
    nemesis.log_note(f"  wipe {victim}")
    nemesis.cluster.run_command("dev", "node", "wipe", victim)
    nemesis.impaired_nodes.add(victim)
    # The empty node returns first, and must not form a majority with the stale one.
    nemesis.end_fault([victim, stale])
    nemesis.hold_faults(2)


def roll_back_replica(nemesis: Nemesis, volume: str) -> None:
    """Restores an old copy of a disk. Its peers keep running, as witnesses."""
    victim = next(
        n for n in nemesis.list_members(volume) if n in nemesis.killable_nodes
    )
    data_directory = nemesis.cluster.nodes[victim]["data_dir"]
    copy_directory = f"{data_directory}.copy"
    nemesis.inject_fault([victim], "kill")
    subprocess.run(["cp", "-a", data_directory, copy_directory], check=True)
    nemesis.end_fault([victim])
    nemesis.wait_for_health()
    nemesis.hold_faults(2)
    nemesis.inject_fault([victim], "kill")
    nemesis.log_note(f"  roll back {victim}")
    shutil.rmtree(data_directory)
    shutil.move(copy_directory, data_directory)
    nemesis.end_fault([victim])
    nemesis.hold_faults(1)


def interrupt_move(nemesis: Nemesis, volume: str) -> None:
    source, target = nemesis.list_members(volume)[0], nemesis.choose_non_member(volume)
    nemesis.log_note(f"  move from {source} to {target}")
    nemesis.members[volume].add(target)
    try:
        nemesis.cluster.run_command(
            "volume", "move", volume, "--from", source, "--to", target, "--no-wait"
        )
    except CommandError as error:
        nemesis.log_note(f"  {error}")
    for _ in range(2):
        time.sleep(nemesis.generator.uniform(0, 0.3))
        victim = nemesis.generator.choice(
            [nemesis.statuses[volume]["controller"], source, target]
        )
        nemesis.inject_fault([victim])
        nemesis.hold_faults(1)
        nemesis.end_fault([victim])


def displace_writer(nemesis: Nemesis, volume: str) -> None:
    """A guest starts elsewhere while the old one's frontend is silent, with writes in flight."""
    recorder, zombie = nemesis.recorder, nemesis.writers[volume]
    frontend = nemesis.frontends[zombie]
    can_isolate = nemesis.cluster.network and nemesis.generator.random() < 0.5
    nemesis.inject_fault([frontend], "isolate" if can_isolate else "pause")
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
    displace_writer,
]
NETWORK_SCENARIOS: list[Scenario] = [partition_nodes, cut_one_link]
