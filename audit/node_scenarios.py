"""Nodes that are killed, stopped, paused or cut off, and keep their disks."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import FRONTENDS, NODES
from nemesis import Nemesis

ZOMBIE_PAUSE_SECONDS = 20
RESTART_STEPS = [
    "restarting",
    "handed the controllers over",
    "closed the disks",
    "running the new program",
    "the node is ready",
]


def fail_controller(nemesis: Nemesis, volume: str) -> None:
    nemesis.inject_fault([nemesis.statuses[volume]["controller"]])
    nemesis.hold_faults(9)


def resume_replaced_controller(nemesis: Nemesis, volume: str) -> None:
    """The controller stays paused until its replicas are replaced, and for 20 s at least."""
    controller = nemesis.statuses[volume]["controller"]
    resume_time = time.monotonic() + ZOMBIE_PAUSE_SECONDS
    nemesis.inject_fault([controller], "pause")
    nemesis.wait_for_health()
    nemesis.read_volumes()
    time.sleep(max(0, resume_time - time.monotonic()))


def run_controller_in_attach(nemesis: Nemesis, volume: str) -> None:
    """A `qvol attach` with a host certificate controls the volume, while members and itself fail."""
    cluster, name = nemesis.cluster, "host-attach"
    old_frontend = nemesis.frontends[nemesis.writers[volume]]
    credentials = cluster.directory / "nodes" / nemesis.choose_node() / "credentials"
    socket = cluster.get_socket(name)
    cluster.start_frontend(
        name, ["attach", "--socket", socket, "--credentials", str(credentials)]
    )
    nemesis.replace_writer(volume, name)
    for failed in (nemesis.list_members(volume)[0], name):
        nemesis.wait_until(
            lambda: cluster.get_volume(volume)["controller"] not in [None, *NODES],
            "the controller to move into `qvol attach`",
        )
        nemesis.inject_fault([failed], "pause" if failed == name else None)
        nemesis.hold_faults(4)
        nemesis.restore_cluster()
    nemesis.replace_writer(volume, old_frontend)
    process = cluster.frontend_processes.pop(name)
    process.terminate()
    process.wait()
    Path(socket).unlink(missing_ok=True)
    nemesis.wait_until(
        lambda: all(
            cluster.get_volume(other)["controller"] in NODES
            for other in cluster.volumes
        ),
        "the controller to return to a node",
    )


def restart_two_members(nemesis: Nemesis, volume: str) -> None:
    """Stops a second member as soon as `ok-to-stop` allows it, which must block no volume."""
    cluster, first = nemesis.cluster, nemesis.choose_killable_member(volume)
    second = next(n for n in nemesis.list_members(volume) if n != first)
    nemesis.inject_fault([first], "stop")
    is_allowed = cluster.try_command("host", "ok-to-stop", second)
    # After a longer absence, `first` may have been replaced.
    if is_allowed and nemesis.are_members_unchanged():
        nemesis.report_violation(f"ok-to-stop allowed {second} while {first} was down")
    nemesis.end_fault([first])
    nemesis.wait_until(
        lambda: cluster.try_command("host", "ok-to-stop", second),
        f"ok-to-stop to allow {second}",
    )
    nemesis.inject_fault([second])
    nemesis.hold_faults(1)


def restart_in_place(nemesis: Nemesis, volume: str) -> None:
    """Planned restarts of the writer's frontend and of the controller, which must block no client."""
    writer = nemesis.frontends[nemesis.writers[volume]]
    for name in (writer, nemesis.statuses[volume]["controller"]):
        nemesis.log_note(f"  restart {name} in place")
        pid = nemesis.cluster.get_pids()[name]
        nemesis.cluster.run_command("reload", "--force", str(pid))
        nemesis.hold_faults(1)
        nemesis.wait_for_health()


def kill_during_restart(nemesis: Nemesis, volume: str) -> None:
    """Kills a node as soon as it logs a step of its planned restart."""
    node = nemesis.frontends[nemesis.writers[volume]]
    if node not in nemesis.killable_nodes:
        node = nemesis.choose_killable_member(volume)
    kill_at_restart_step(nemesis, node, nemesis.generator.choice(RESTART_STEPS))


def kill_at_restart_step(nemesis: Nemesis, node: str, step: str) -> bool:
    """Returns whether `node` had logged `step` before the kill."""
    cluster = nemesis.cluster
    nemesis.log_note(f"  kill {node} after {step!r}")
    log_path = Path(cluster.get_node_statuses()[node]["log_file"])
    pid, deadline = cluster.get_pids()[node], time.monotonic() + 10
    nemesis.register_faults({node: "kill"})
    with log_path.open() as log, ThreadPoolExecutor(1) as executor:
        log.read()
        executor.submit(cluster.try_command, "reload", "--force", str(pid))
        while not (has_logged := step in log.read()) and time.monotonic() < deadline:
            time.sleep(0.0002)
        os.kill(pid, signal.SIGKILL)
    cluster.run_command("dev", "node", "kill", node)
    nemesis.hold_faults(1)
    return has_logged


def lose_majority(nemesis: Nemesis, volume: str) -> None:
    """The majority that returns includes a stale member."""
    stale, second, third = nemesis.list_members(volume)
    nemesis.inject_fault([stale])
    nemesis.hold_faults(1)
    nemesis.inject_fault([second])
    # A replacement of `stale` that has already begun may have changed the members.
    if nemesis.are_members_unchanged():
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


def partition_nodes(nemesis: Nemesis, volume: str) -> None:
    """Splits the nodes two against three. Both `qvol attach` processes are on the larger side."""
    controller = nemesis.statuses[volume]["controller"]
    minority = [
        controller,
        nemesis.generator.choice([n for n in NODES if n != controller]),
    ]
    nemesis.log_note(f"  partition {minority} from the rest")
    nemesis.register_faults(dict.fromkeys(minority, "isolate"))
    nemesis.cluster.cut_links(minority, [f for f in FRONTENDS if f not in minority])
    nemesis.hold_faults(8)


def cut_one_link(nemesis: Nemesis, volume: str) -> None:
    """Everyone still reaches a majority of each volume, so no client may block."""
    controller = nemesis.statuses[volume]["controller"]
    peer = nemesis.generator.choice([f for f in FRONTENDS if f != controller])
    nemesis.log_note(f"  cut the link between {controller} and {peer}")
    nemesis.cluster.cut_links([controller], [peer])
    nemesis.hold_faults(8)


def block_one_direction(nemesis: Nemesis, volume: str) -> None:
    """The controller's node can only dial, or only be dialled, as behind a firewall."""
    controller = nemesis.statuses[volume]["controller"]
    direction = nemesis.generator.choice(
        [([controller], NODES), (FRONTENDS, [controller])]
    )
    nemesis.log_note(f"  drop connections from {direction[0]} to {direction[1]}")
    nemesis.register_faults({controller: "isolate"})
    nemesis.cluster.drop_connections([direction])
    nemesis.hold_faults(8)
