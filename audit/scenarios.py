"""Fault combinations. Each starts on healthy volumes, and destroys at most one node's data."""

import shutil
import subprocess
import time
from collections.abc import Callable
from functools import partial

import nbd
from cluster import FRONTENDS, NODES
from corruption import corrupt_blocks, count_corrupt_blocks, has_enough_blocks
from nemesis import PROGRESS_TIMEOUT_SECONDS, Nemesis

ZOMBIE_PAUSE_SECONDS = 20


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


def restart_two_members(nemesis: Nemesis, volume: str) -> None:
    """Stops a second member as soon as `ok-to-stop` allows it, which must block no volume."""
    cluster, first = nemesis.cluster, nemesis.choose_killable_member(volume)
    second = next(n for n in nemesis.list_members(volume) if n != first)
    nemesis.inject_fault([first], "stop")
    is_allowed = cluster.try_command("host", "ok-to-stop", second)
    # After a longer absence, `first` may have been replaced.
    if is_allowed and time.monotonic() - nemesis.health_time < 4:
        nemesis.report_violation(f"ok-to-stop allowed {second} while {first} was down")
    nemesis.end_fault([first])
    nemesis.wait_until(
        lambda: cluster.try_command("host", "ok-to-stop", second),
        f"ok-to-stop to allow {second}",
    )
    nemesis.inject_fault([second])
    nemesis.hold_faults(1)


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
    nemesis: Nemesis, volume: str, failed_node: str, replace: Callable[[], object]
) -> None:
    """Leaves acknowledged writes on one member only, which returns last."""
    stale, survivor = (n for n in nemesis.list_members(volume) if n != failed_node)
    nemesis.inject_fault([stale], "pause")
    nemesis.hold_faults(1)
    nemesis.inject_fault([failed_node], "kill")
    nemesis.inject_fault([survivor])
    replace()
    nemesis.impaired_nodes.add(failed_node)
    nemesis.recorder.append_event("no_majority", [volume])
    nemesis.end_fault([failed_node, stale])
    time.sleep(nemesis.generator.uniform(1.5, 3))
    nemesis.recorder.append_event("no_majority", [])
    nemesis.end_fault([survivor])
    nemesis.hold_faults(0)


def wipe_replica(nemesis: Nemesis, volume: str) -> None:
    failed_node = nemesis.choose_killable_member(volume)
    replace_disk(
        nemesis,
        volume,
        failed_node,
        lambda: nemesis.cluster.run_command("dev", "node", "wipe", failed_node),
    )


def roll_back_replica(nemesis: Nemesis, volume: str) -> None:
    """Restores a copy of a disk from before a restart that its peers have witnessed."""
    failed_node = nemesis.choose_killable_member(volume)
    data_directory = nemesis.cluster.nodes[failed_node]["data_dir"]
    copy_directory = f"{data_directory}.copy"
    nemesis.inject_fault([failed_node], "kill")
    subprocess.run(["cp", "-a", data_directory, copy_directory], check=True)
    nemesis.restore_cluster()
    time.sleep(1)

    def restore_copy() -> None:
        shutil.rmtree(data_directory)
        shutil.move(copy_directory, data_directory)

    if failed_node in nemesis.members[volume]:
        replace_disk(nemesis, volume, failed_node, restore_copy)
    else:
        shutil.rmtree(copy_directory)


def corrupt_replica(nemesis: Nemesis, volume: str) -> None:
    """Reads from a majority that includes corrupt blocks, which a scrub must then repair."""
    cluster, failed_node = nemesis.cluster, nemesis.choose_killable_member(volume)
    other = next(n for n in nemesis.list_members(volume) if n != failed_node)
    nemesis.wait_until(
        lambda: has_enough_blocks(cluster.list_files(failed_node)), "block files"
    )
    nemesis.inject_fault([failed_node], "stop")
    count = corrupt_blocks(cluster.list_files(failed_node), nemesis.generator)
    nemesis.log_note(f"  corrupt {count} blocks on {failed_node}")
    nemesis.end_fault([failed_node])
    nemesis.inject_fault([other])
    nemesis.read_volumes()
    nemesis.restore_cluster()
    for name in cluster.volumes:
        nemesis.wait_until(
            partial(cluster.try_command, "volume", "scrub", name), f"a scrub of {name}"
        )
    nemesis.wait_until(
        lambda: count_corrupt_blocks(cluster.list_files(failed_node)) == 0,
        f"the repair of {failed_node}",
    )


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


def delay_closed_connection(nemesis: Nemesis, volume: str) -> None:
    """A closed connection's writes arrive after their client has reconnected and overwritten them.

    The kernel retransmits them after a partition, and the FIN follows a round trip or more later.
    """
    recorder, network = nemesis.recorder, nemesis.cluster.network
    assert network
    recorder.close_client(nemesis.writers[volume])
    client = nemesis.open_client(
        volume, nemesis.generator.choice(NODES), is_writer=True
    )
    nemesis.wait_for_progress()
    client.is_generating = False
    recorder.wait_until(client.is_idle, PROGRESS_TIMEOUT_SECONDS)
    writes = [("write", range(i * 32, (i + 1) * 32), False) for i in range(8)]
    port = client.get_local_port()
    network.drop_segments(port, only_fin=False)
    client.queued.extend(writes)
    time.sleep(0.1)
    with recorder.lock:
        client.disconnect()
        client.queued.extend(writes)
    recorder.wait_until(client.is_idle, PROGRESS_TIMEOUT_SECONDS)
    network.drop_segments(port, only_fin=True)
    time.sleep(2)
    nemesis.read_volumes()
    client.is_generating = True


def resize_volume(nemesis: Nemesis, volume: str) -> None:
    """The new size survives in a majority with the member that missed it, without the store."""
    cluster, size = nemesis.cluster, nemesis.statuses[volume]["size_bytes"]
    stale, second, third = nemesis.list_members(volume)
    cluster.run_command("dev", "store", "restore")
    nemesis.inject_fault([stale], "kill")
    arguments = ("volume", "resize", volume, "--size", f"{size // 1024 + 1024}KiB")
    nemesis.wait_until(partial(cluster.try_command, *arguments), "the resize")
    cluster.run_command("dev", "store", "kill")
    nemesis.inject_fault([second], "kill")
    nemesis.end_fault([stale])
    nemesis.hold_faults(0)
    for node in (stale, third):
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_uri(node, volume))
        if handle.get_size() != size + 2**20:
            nemesis.report_violation(f"{node} exports {handle.get_size()} bytes")
        elif any(handle.pread(2**20, size)):
            nemesis.report_violation(f"the added range is not zero on {node}")
        handle.shutdown()


def recreate_volume(nemesis: Nemesis, volume: str) -> None:
    """A controller that missed a delete and a create of the same name serves only the new volume."""
    cluster, name = nemesis.cluster, f"{volume}-recreated"

    def run_until_success(*arguments: str) -> None:
        command = partial(cluster.try_command, "volume", *arguments)
        nemesis.wait_until(command, f"volume {' '.join(arguments)}")

    def replace_block(node: str, expected: bytes, data: bytes) -> None:
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_uri(node, name))
        if (actual := handle.pread(1, 0)) != expected:
            nemesis.report_violation(
                f"{node} read {actual!r} from {name}, expected {expected!r}"
            )
        handle.pwrite(data * 4096, 0)
        handle.shutdown()

    cluster.run_command("dev", "store", "restore")
    stale, other = nemesis.generator.sample(NODES, 2)
    run_until_success("create", name, "--size", "1MiB", "--nodes", stale)
    replace_block(stale, b"\0", b"a")
    # Not a partition: the command line could still reach that node, which would refuse the delete.
    nemesis.inject_fault([stale], nemesis.generator.choice(["pause", "kill"]))
    run_until_success("delete", name)
    run_until_success("create", name, "--size", "1MiB")
    replace_block(other, b"\0", b"b")
    cluster.run_command("dev", "store", "kill")
    nemesis.end_fault([stale])
    replace_block(stale, b"b", b"c")
    replace_block(other, b"c", b"d")
    cluster.run_command("dev", "store", "restore")
    run_until_success("delete", name)
    cluster.run_command("dev", "store", "kill")


Scenario = Callable[[Nemesis, str], None]
PROCESS_SCENARIOS: list[Scenario] = [
    fail_controller,
    resume_replaced_controller,
    restart_two_members,
    lose_majority,
    kill_all_nodes,
    wipe_replica,
    roll_back_replica,
    corrupt_replica,
    interrupt_move,
    abort_move,
    wipe_during_move,
    overlap_faults,
    move_clients,
    migrate_writer,
    displace_writer,
]
NETWORK_SCENARIOS: list[Scenario] = [
    partition_nodes,
    cut_one_link,
    block_one_direction,
    delay_closed_connection,
]
# These need the store, so a soak leaves them out.
STORE_SCENARIOS: list[Scenario] = [resize_volume, recreate_volume]
