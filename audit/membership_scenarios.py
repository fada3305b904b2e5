"""Faults while a replica moves."""

import time

from cluster import FRONTENDS, NODES
from nemesis import Nemesis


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
    for failed_node in nemesis.generator.choices(nodes, k=2):
        time.sleep(nemesis.generator.uniform(0, 0.2))
        nemesis.inject_fault([failed_node])
        nemesis.hold_faults(1)
        nemesis.end_fault([failed_node])


def abort_move(nemesis: Nemesis, volume: str) -> None:
    """The abort races with the move's steps, and is refused if the move has finished."""
    nodes = start_move(nemesis, volume)
    time.sleep(nemesis.generator.uniform(0, 0.2))
    nemesis.cluster.try_command("volume", "move", volume, "--abort")
    nemesis.inject_fault([nemesis.generator.choice(nodes)])
    nemesis.hold_faults(1)


def wipe_during_move(nemesis: Nemesis, volume: str) -> None:
    """An old or new member returns empty while the controller of the move is paused."""
    controller = nemesis.statuses[volume]["controller"]
    start_move(nemesis, volume)
    failed_node = nemesis.choose_killable_member(volume)
    time.sleep(nemesis.generator.uniform(0, 0.3))
    if controller != failed_node:
        nemesis.inject_fault([controller], "pause")
    nemesis.inject_fault([failed_node], "kill")
    nemesis.cluster.run_command("dev", "node", "wipe", failed_node)
    nemesis.impaired_nodes.add(failed_node)
    nemesis.end_fault([failed_node])
    nemesis.hold_faults(3)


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
