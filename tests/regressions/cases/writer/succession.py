"""The writer role ends with its client, and a handover gives it to the client that the operator means."""

import signal
import time

from harness.blocks import build_blocks, count_wrong_blocks
from harness.dev_cluster import DevCluster
from harness.nbd_client import NbdClient
from harness.processes import run_command, start_process
from harness.qemu import Qemu, QemuIo, is_successful
from harness.verdicts import check_promise, register_case


@register_case()
def killed_tcp_claimant():
    """A job queues 24 MiB while it waits for the role, and is killed. Its FIN stays behind unsent data."""
    cluster, indexes = DevCluster(), range(24 * 256)
    cluster.create_volume()
    with cluster.connect_client("node1", "disk@guest") as guest:
        guest.write_block(0)
        uri = cluster.query_json("volume uri disk --node node2 --tcp --client-id job")[
            "uri"
        ]
        commands = [f"-caio_write {index}M 2M" for index in range(0, 24, 2)]
        job = start_process("qemu-io", "-f", "raw", uri, *commands, "-caio_flush")
        time.sleep(2)
        job.kill()
        time.sleep(5)
        guest.write(0, build_blocks("guest", indexes))
    time.sleep(2)
    wrong_count = sum(
        count_wrong_blocks(cluster.connect_client("node3"), ["guest"], indexes).values()
    )
    check_promise(
        not wrong_count,
        f"{wrong_count} blocks that were written after the job's death hold its data",
    )


@register_case()
def tcp_reader_beside_exited_writer():
    """Both have the plain URI and one address."""
    cluster = DevCluster()
    cluster.create_volume()
    reader = NbdClient(cluster.get_tcp_address("node1"), "disk")
    reader.read_label(0)
    with NbdClient(cluster.get_tcp_address("node1"), "disk") as writer:
        writer.write_block(0)
    time.sleep(3)
    outcome = cluster.try_write_block("node2", "disk@guest")
    check_promise(
        outcome == "done",
        f"3 s after the writer's clean exit, a guest's write gave {outcome}",
    )


@register_case()
def guest_killed_with_its_frontend():
    cluster = DevCluster()
    cluster.create_volume()
    path, frontend = cluster.start_frontend(
        "attach", "--volume", "disk", "--node", "node1"
    )
    guest = Qemu(cluster.get_qemu_arguments(f"--socket {path}"))
    guest.complete_io("aio_write 0 4k")
    time.sleep(1)
    frontend.kill()
    frontend.wait()
    guest.kill_process()
    time.sleep(10)
    result = cluster.try_cli("volume delete disk")
    check_promise(
        result.returncode == 0,
        f"10 s after the guest's exit, a delete says {result.text!r}",
    )


@register_case(timeout=400)
def frontend_stopped_after_clean_disconnect():
    """Two jobs take turns. Each stops its `qvol attach` as soon as qemu-io has exited."""
    cluster = DevCluster()
    cluster.create_volume()
    for index in range(200):
        name = f"job{index % 2}"
        path, frontend = cluster.start_frontend(name, "--node", f"node{index % 2 + 1}")
        uri = cluster.query_json(f"volume uri disk --socket {path} --client-id {name}")[
            "uri"
        ]
        output = run_command(
            "qemu-io", "-f", "raw", uri, "-c", "write 0 4k", check=False
        ).text
        frontend.terminate()
        frontend.wait()
        check_promise(
            is_successful(output), f"after only clean exits, job {index} got {output!r}"
        )


def start_guest(cluster, node):
    return QemuIo(cluster.get_qemu_arguments(f"--node {node}"))


@register_case()
def handover_to_node_of_idle_guest():
    """A client of another node already waits. The chosen node's guest writes 3 s after the command."""
    cluster = DevCluster()
    cluster.create_volume()
    old, chosen, other = (start_guest(cluster, name) for name in cluster.nodes)
    assert is_successful(old.run_io("write 0 4k"))
    assert other.run_io("write 0 4k", 1) == "timeout"
    cluster.run_cli("volume handover disk --to node2")
    time.sleep(3)
    output = chosen.run_io("write 0 4k")
    check_promise(is_successful(output), f"the write of node2's guest gave {output!r}")


@register_case()
def handover_to_node_with_fenced_guest():
    """The runbook advises the command for a new guest whose write waits on that node."""
    cluster = DevCluster(4)
    cluster.create_volume()
    old, successor = start_guest(cluster, "node4"), start_guest(cluster, "node1")
    assert is_successful(old.run_io("write 0 4k"))
    cluster.signal_nodes(signal.SIGSTOP, "node4")
    assert is_successful(successor.run_io("write 0 4k"))
    cluster.signal_nodes(signal.SIGCONT, "node4")
    time.sleep(2)
    new = start_guest(cluster, "node4")
    assert new.run_io("write 0 4k", 12) == "timeout"
    cluster.try_cli("volume handover disk --to node4")
    output = old.run_io("write 0 4k")
    check_promise(
        "not permitted" in output, f"the fenced guest's write gave {output!r}"
    )


@register_case()
def tcp_writer_dies_during_node_restart():
    """The guest exits after its node's clean stop, and before its next request."""
    cluster = DevCluster()
    cluster.create_volume()
    guest = NbdClient(cluster.get_tcp_address("node1"), "disk@guest")
    guest.write_block(0)
    cluster.restart_nodes("node1")
    guest.close()
    time.sleep(5)
    outcome = cluster.try_write_block("node2", "disk@successor")
    check_promise(
        outcome == "done", f"the write of a guest with another ID gave {outcome}"
    )
