"""The writer role ends with its client, when that is proven, and otherwise with a handover."""

import time

from harness.blocks import build_blocks, count_wrong_blocks
from harness.dev_cluster import DevCluster
from harness.guests import (
    SHORT_WRITER_WAIT,
    change_boot_id,
    check_io,
    check_refusal,
    get_arguments,
    get_export,
    get_host,
    migrate_guest,
    start_cluster,
    start_guest,
)
from harness.nbd_client import NbdClient
from harness.network import set_firewall_rules
from harness.processes import run_command, start_process
from harness.qemu import Qemu, is_successful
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


@register_case("node_restart", "power_loss", "kill")
def dead_tcp_guest_keeps_role_until_handover(cause):
    """Nothing proves its exit. With `node_restart` it exits before its next request."""
    cluster = start_cluster(4, SHORT_WRITER_WAIT)
    guest = start_guest(cluster, "node4", "tcp")
    check_io(guest, "aio_write -P 1 0 4k")
    if cause == "node_restart":
        cluster.restart_nodes("node4")
    elif cause == "power_loss":
        set_firewall_rules(f"ip saddr {get_host('node4')} drop")
    guest.kill_process()
    time.sleep(5)
    check_refusal(cluster, "node2", "tcp", get_export(guest.disk_arguments))
    guest = Qemu(get_arguments(cluster, "node2", "tcp", "handover disk"), ())
    check_io(guest, "aio_read -P 1 0 4k", "aio_write 0 4k")


@register_case("reboot", "handover")
def guest_restarts_after_host_crash(remedy):
    """The guest has migrated to node4, and starts from its first options. It then migrates again."""
    cluster = start_cluster(4, SHORT_WRITER_WAIT)
    change_boot_id(cluster, "node4")
    cluster.restart_nodes("node4")
    arguments = get_arguments(cluster, "node1", "unix")
    guest = migrate_guest(cluster, Qemu(arguments, ()), "node4", "unix")
    check_io(guest, "aio_write -P 1 0 4k")
    cluster.kill_nodes("node4")
    guest.kill_process()
    check_refusal(cluster, "node1", "unix", get_export(arguments), "volume handover")
    if remedy == "handover":
        arguments = get_arguments(cluster, "node1", "unix", "handover disk")
    change_boot_id(cluster, "node4")
    cluster.start_nodes("node4")
    guest = migrate_guest(cluster, Qemu(arguments, ()), "node4", "unix")
    check_io(guest, "aio_read -P 1 0 4k", "aio_write 0 4k")
