"""Resizes, deletes and handovers that a node misses, or that arrive late."""

import time
from functools import partial

import nbd
from api import AdminConnection
from cluster import NODES
from nemesis import Nemesis
from temporary_volumes import create_volume, delete_volume
from writer_scenarios import SILENCE_SECONDS, replace_busy_writer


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


def recreate_under_guest(nemesis: Nemesis, _: str) -> None:
    """Only a forced delete takes a guest's volume, and that guest never reaches the next of the name."""
    cluster, recorder, name = nemesis.cluster, nemesis.recorder, "reused"
    with cluster.run_store():
        node = nemesis.choose_node()
        old_volume = create_volume(nemesis, name, nemesis.generator.sample(NODES, 3))
        uri = cluster.get_uri(
            node, f"{old_volume}@guest", nemesis.generator.random() < 0.5
        )
        guest = nemesis.open_client(old_volume, node, True, uri)
        nemesis.wait_for_reply(guest)
        nemesis.inject_fault([node], nemesis.generator.choice(["kill", "stop"]))
        nemesis.wait_for_progress()
        time.sleep(SILENCE_SECONDS)
        is_deleted = cluster.try_command("volume", "delete", name)
        recorder.append_event("delete", old_volume)
        nemesis.displace_client(guest)
        if is_deleted:
            nemesis.report_violation(
                f"an unforced delete took {name} from {guest.name}"
            )
        else:
            nemesis.run_until_success("volume", "delete", name, "--force")
        recorder.append_event("deleted", old_volume)
        others = [n for n in NODES if n != node]
        volume = create_volume(nemesis, name, nemesis.generator.sample(others, 3))
        nemesis.wait_for_reply(
            nemesis.open_client(volume, nemesis.choose_frontend(node), True)
        )
        # The role is free, so only the volume's id keeps the old guest out.
        recorder.shut_down_client(nemesis.writers[volume])
        nemesis.end_fault([node])
        nemesis.wait_for_reply(guest)
        recorder.close_client(guest)
        delete_volume(nemesis, volume)


def delay_delete(nemesis: Nemesis, _: str) -> None:
    """Two deletes wait in a paused node. Meanwhile one volume is written, and the other is created again."""
    cluster, node = nemesis.cluster, nemesis.choose_node()
    others = [n for n in NODES if n != node]

    def write_volume(volume: str) -> None:
        writer = nemesis.open_client(volume, nemesis.choose_frontend(node), True)
        nemesis.wait_for_reply(writer)
        nemesis.recorder.shut_down_client(writer)

    with cluster.run_store():
        volumes, connections = [], []
        for name in ("written", "recreated"):
            nodes = [node, *nemesis.generator.sample(others, 2)]
            volumes.append(
                create_volume(nemesis, name, nemesis.generator.sample(nodes, 3))
            )
            connections.append(AdminConnection(cluster, node))
            connections[-1].prepare_command(name, "delete")
        nemesis.inject_fault([node], "pause")
        for connection in connections:
            connection.send_request()
        nemesis.run_until_success("volume", "delete", "recreated")
        volumes[1] = create_volume(
            nemesis, "recreated", nemesis.generator.sample(others, 3)
        )
        for volume in volumes:
            write_volume(volume)
        nemesis.end_fault([node])
        for connection in connections:
            nemesis.log_note(f"  {connection.read_reply()}")
        for volume in volumes:
            delete_volume(nemesis, volume)


def delay_handover(nemesis: Nemesis, volume: str) -> None:
    """A handover waits in a paused node until it was repeated, and a new guest writes."""
    node = nemesis.generator.choice(
        [nemesis.statuses[volume]["controller"], nemesis.choose_node()]
    )
    nemesis.replace_writer(volume, node)
    connection = AdminConnection(nemesis.cluster, node)
    connection.prepare_command(volume, {"handover": {}})
    nemesis.inject_fault([node], "pause")
    connection.send_request()
    new_node = nemesis.choose_node(node)
    zombie = replace_busy_writer(nemesis, volume, new_node)
    nemesis.end_fault([node])
    nemesis.log_note(f"  {connection.read_reply()}")
    with nemesis.recorder.lock:
        zombie.disconnect()
    nemesis.wait_for_progress()
    # The old guest must not take the role while the new one reconnects.
    nemesis.inject_fault([new_node])
    nemesis.wait_for_progress()
    nemesis.end_fault([new_node])
    nemesis.wait_for_progress()
    nemesis.recorder.shut_down_client(zombie)
