"""Resizes, deletes and handovers that a node misses, or that arrive late."""

from functools import partial

import nbd
from cluster import NODES
from nemesis import Nemesis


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
