"""A running guest keeps its volume, and no two clients share the writer role."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.blocks import MIB, build_block
from harness.dev_cluster import DevCluster
from harness.guests import (
    SHORT_WRITER_WAIT,
    TRANSPORTS,
    check_io,
    check_refusal,
    check_write_fails,
    get_arguments,
    get_export,
    get_host,
    start_cluster,
    start_guest,
)
from harness.nbd_client import READ, WRITE, NbdClient
from harness.network import set_firewall_rules
from harness.processes import run_command
from harness.qemu import Qemu, QemuIo, is_successful
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def idle_writer_after_node_restart():
    """QEMU reconnects only at its next request."""
    cluster = DevCluster()
    cluster.create_volume()
    guest = Qemu(cluster.get_qemu_arguments("--node node1"))
    guest.complete_io("aio_write -P 1 0 4k")
    cluster.restart_nodes("node1")
    time.sleep(15)
    outcome, output = (
        cluster.try_write_block("node1"),
        guest.run_io("aio_read -P 1 0 4k"),
    )
    check_promise(
        outcome == "EPERM" and is_successful(output),
        f"a rival's write gave {outcome}, and the guest's read {output!r}",
    )


@register_case(core_count=2)
def idle_writers_after_frontend_restart():
    """`qvol attach` restarts, and its only seed controls none of its guests' volumes."""
    cluster = DevCluster(10, {"wal_size": "8MiB"})
    seed, full_config = (
        cluster.nodes["node10"].peer_address,
        cluster.config_path.read_text(),
    )

    def start_frontend():
        # A frontend also dials the hosts that its config lists.
        cluster.edit_config(r"(?m)^seeds = .*$", f'seeds = ["{seed}"]')
        cluster.edit_config(r"(?ms)^\[hosts\..*", "")
        result = cluster.start_frontend("frontend")
        cluster.config_path.write_text(full_config)
        return result

    path, frontend = start_frontend()
    guests = {}
    for index in (1, 4, 7):
        name = f"disk{index}"
        cluster.create_volume(name, [f"node{index + offset}" for offset in range(3)])
        guests[name] = Qemu(cluster.get_qemu_arguments(f"--socket {path}", name))
        guests[name].complete_io("aio_write -P 1 0 4k")
    frontend.kill()
    frontend.wait()
    start_frontend()
    time.sleep(6)
    outcomes = list(
        ThreadPoolExecutor(3).map(
            lambda name: cluster.try_write_block("node10", name), guests
        )
    )
    outputs = [guest.run_io("aio_read -P 1 0 4k") for guest in guests.values()]
    check_promise(
        set(outcomes) == {"EPERM"} and all(map(is_successful, outputs)),
        f"the rivals' writes gave {outcomes}, and the guests' reads {outputs}",
    )


@register_case()
def idle_reader_after_node_restart():
    cluster = DevCluster()
    cluster.create_volume()
    Qemu(cluster.get_qemu_arguments("--node node1")).complete_io("aio_read 0 4k")
    cluster.restart_nodes("node1")
    time.sleep(15)
    result = cluster.try_cli("volume delete disk")
    check_promise(
        result.returncode != 0,
        f"an unforced delete of a running guest's volume says {result.text!r}",
    )


@register_case()
def reader_on_paused_node():
    cluster = DevCluster(5)
    cluster.create_volume()
    cluster.write_block("node1")
    guest = cluster.connect_client(
        "node5", cluster.query_json("volume uri disk")["guest_export"]
    )
    guest.read_label(0)
    time.sleep(3)
    cluster.signal_nodes(signal.SIGSTOP, "node5")
    result = cluster.try_cli("volume delete disk")
    cluster.signal_nodes(signal.SIGCONT, "node5")
    check_promise(
        result.returncode != 0,
        f"an unforced delete of an attached volume says {result.text!r}",
    )
    time.sleep(2)
    assert guest.read_label(0) == "data"


@register_case(*TRANSPORTS)
def second_start_on_same_node(transport):
    """The first guest is idle. Over TCP both have one address."""
    cluster = start_cluster()
    first = QemuIo(get_arguments(cluster, "node1", transport))
    check_io(first, "write -P 1 0 4k")
    check_refusal(cluster, "node1", transport, get_export(first.disk_arguments))
    check_io(first, "read -P 1 0 4k", "write 0 4k")


@register_case()
def tool_with_options_of_tcp_guest():
    """`qemu-img info` runs beside a guest that has reconnected, and has only read since."""
    cluster = DevCluster()
    cluster.create_volume()
    arguments = cluster.get_qemu_arguments("--node node1 --tcp")
    guest = QemuIo(arguments)
    assert is_successful(guest.run_io("write -P 1 0 4k"))
    cluster.kill_nodes("node1")
    cluster.start_nodes("node1")
    assert is_successful(guest.run_io("read -P 1 0 4k"))
    options = arguments[1].replace("open-timeout=30", "open-timeout=0")
    result = run_command("qemu-img", "info", "--image-opts", options, check=False)
    check_promise("in use" in result.text, f"qemu-img info gave {result.text!r}")
    time.sleep(3)
    outcome = cluster.try_write_block("node2", "disk@rival")
    check_promise(
        outcome == "EPERM", f"a rival's write beside the connected guest gave {outcome}"
    )


@register_case()
def disconnected_rival():
    """Before QEMU reconnects to its restarted node, another client sends a write and NBD_CMD_DISC."""
    cluster = DevCluster()
    cluster.create_volume()
    guest = Qemu(cluster.get_qemu_arguments("--node node1"))
    guest.complete_io("aio_write 0 4k")
    cluster.restart_nodes("node1")
    rival = cluster.connect_client("node1", "disk@tool")
    rival.send_request(WRITE, 0, build_block("rival", 0))
    rival.disconnect()
    time.sleep(0.1)
    output = guest.run_io("aio_write 0 4k")
    check_promise(is_successful(output), f"the guest's next write gave {output!r}")


@register_case()
def disconnect_after_handover():
    """The guest with the handover's options quits without a write, and starts again later."""
    cluster = start_cluster()
    arguments = get_arguments(cluster, "node1", "tcp", "handover disk")
    Qemu(arguments).quit_process()
    cluster.write_block("node1")
    check_io(QemuIo(arguments), "read 0 4k", "write 0 4k")


@register_case()
def lost_clients_without_id():
    """256 writing TCP clients with one tag lose their connections, and their job starts again."""
    cluster = DevCluster()
    cluster.create_volume()

    def connect_and_write(index):
        client = NbdClient(cluster.get_tcp_address("node1"), "disk+first")
        client.write_block(index)
        return client

    clients = list(ThreadPoolExecutor(64).map(connect_and_write, range(256)))
    cluster.kill_nodes("node1")
    for client in clients:
        client.close()
    cluster.start_nodes("node1")
    with NbdClient(cluster.get_tcp_address("node1"), "disk+second") as client:
        outcomes = [client.try_write_block(0)]
    outcomes.append(cluster.try_write_block("node2"))
    check_promise(
        outcomes == ["done", "done"],
        f"the writes of the restarted job, and then of another client, gave {outcomes}",
    )


@register_case()
def dead_writer_beside_restarting_controller():
    """The controller's node restarts every 2 s, during a handover and the next write."""
    cluster = DevCluster()
    cluster.create_volume()
    first = NbdClient(cluster.get_tcp_address("node1"), "disk@first")
    first.write_block(0)
    cluster.wait_until_healthy(controller="node1")
    first.close()
    cluster.kill_nodes("node1")
    start_time = time.monotonic()

    def replace_writer():
        cluster.retry_cli("volume handover disk --node node2")
        return cluster.try_write_block("node2", "disk@second")

    future = ThreadPoolExecutor().submit(replace_writer)
    while not future.done():
        cluster.kill_nodes("node1")
        cluster.start_nodes("node1")
        wait_until(future.done, 2, 0.05)
    seconds = time.monotonic() - start_time
    check_promise(
        future.result() == "done" and seconds <= 15,
        f"the successor's write gave {future.result()} after {seconds:.1f} s",
    )


@register_case("other_id", "other_address")
def idle_tcp_guest_after_node_crash(variant):
    cluster = start_cluster()
    guest = QemuIo(get_arguments(cluster, "node1", "tcp"))
    check_io(guest, "write -P 1 0 4k")
    cluster.kill_nodes("node1")
    cluster.start_nodes("node1")
    export = get_export(guest.disk_arguments)
    if variant == "other_id":
        check_refusal(cluster, "node1", "tcp", f"{export}-other", "another guest")
    else:
        check_refusal(cluster, "node2", "tcp", export)
    check_io(guest, "read -P 1 0 4k", "write 0 4k")


@register_case()
def second_start_at_address_of_disconnected_tcp_guest():
    """The server cannot tell this from a reconnection. The two must still not write in turn."""
    cluster = start_cluster()
    arguments = get_arguments(cluster, "node1", "tcp")
    first = QemuIo(arguments)
    check_io(first, "write -P 1 0 4k")
    cluster.kill_nodes("node1")
    cluster.start_nodes("node1")
    second = QemuIo(arguments)
    check_io(second, "write -P 2 0 4k")
    check_write_fails(first)
    check_io(second, "read -P 2 0 4k", "write 0 4k")


@register_case()
def idle_tcp_guest_outlasts_old_connection_in_kernel():
    """The kernel forgets the node's end after 6 s instead of a minute. The guest is killed later."""
    Path("/proc/sys/net/ipv4/tcp_fin_timeout").write_text("6")
    cluster = DevCluster()
    cluster.create_volume()
    guest = Qemu(cluster.get_qemu_arguments("--node node1 --tcp"))
    guest.complete_io("aio_write 0 4k")
    cluster.restart_nodes("node1")
    time.sleep(8)
    outcomes = [cluster.try_write_block("node2", "disk@rival")]
    guest.kill_process()
    cluster.run_cli("volume handover disk")
    outcomes.append(cluster.try_write_block("node2", "disk@rival"))
    check_promise(
        outcomes == ["EPERM", "done"],
        f"a rival's writes before and after the handover gave {outcomes}",
    )


@register_case()
def idle_tcp_guest_without_saved_connections():
    """Earlier releases did not save them, so this is the start after an upgrade."""
    cluster = DevCluster()
    cluster.create_volume()
    guest = Qemu(cluster.get_qemu_arguments("--node node1 --tcp"))
    guest.complete_io("aio_write 0 4k")
    time.sleep(1)
    cluster.stop_nodes("node1")
    [path] = (cluster.directory / "state/node1").glob("*/nbd-connections")
    path.unlink()
    cluster.start_nodes("node1")
    outcome = cluster.try_write_block("node2", timeout=8)
    output = guest.run_io("aio_write 0 4k")
    check_promise(
        outcome != "done" and is_successful(output),
        f"a rival's write gave {outcome}, and the guest's {output!r}",
    )


@register_case(*TRANSPORTS)
def second_start_on_other_node(transport):
    """The first guest is idle. Over TCP the second has another address."""
    cluster = start_cluster()
    first = QemuIo(get_arguments(cluster, "node1", transport))
    check_io(first, "write -P 1 0 4k")
    time.sleep(1)
    check_refusal(cluster, "node2", transport, get_export(first.disk_arguments))
    check_io(first, "read -P 1 0 4k", "write 0 4k")


@register_case("pause", "packet_loss", "outage")
def silent_guest_keeps_role(fault):
    """The TCP guest has unread replies. A rival and a second start try during the fault."""
    cluster = start_cluster(4, SHORT_WRITER_WAIT)
    export = cluster.query_json("volume uri disk")["guest_export"]
    guest = NbdClient(cluster.get_tcp_address("node4"), export)
    guest.write(0, b"1" * 4 * MIB)
    guest.send_request(READ, 0, 4 * MIB)
    match = f"ip saddr {get_host('node4')} ip daddr {get_host('node4')}"
    if fault == "pause":
        cluster.signal_nodes(signal.SIGSTOP, "node4")
    else:
        share = "numgen random mod 10 0" * (fault == "packet_loss")
        set_firewall_rules(f"{match} {share} drop")
    time.sleep(5)
    outcomes = [cluster.try_write_block("node2", "disk@rival")]
    check_refusal(cluster, "node1", "tcp", export)
    cluster.signal_nodes(signal.SIGCONT, "node4")
    set_firewall_rules()
    outcomes.append(guest.try_write_block(0))
    check_promise(
        outcomes == ["EPERM", "done"],
        f"the rival's write and the guest's gave {outcomes}",
    )


@register_case()
def outage_follows_unread_reply():
    """An outage of 27 s starts 0.3 s after a read whose reply stays unread."""
    cluster = start_cluster()
    writer = NbdClient(cluster.get_tcp_address("node4"), "disk@vm")
    writer.write(0, b"1" * 2 * MIB)
    writer.send_request(READ, 0, 2 * MIB)
    time.sleep(0.3)
    set_firewall_rules(
        f"ip saddr {get_host('node4')} ip daddr {get_host('node4')} drop"
    )
    time.sleep(27)
    set_firewall_rules()
    time.sleep(2)
    outcome = writer.try_write_block(0)
    check_promise(outcome == "done", f"the write after the outage gave {outcome!r}")


@register_case()
def guests_share_volume_until_one_writes():
    cluster = start_cluster()
    first, second = (
        QemuIo(get_arguments(cluster, node, "unix")) for node in ("node1", "node2")
    )
    reader = QemuIo(
        get_arguments(cluster, "node3", "unix", "uri disk --client-id other")
    )
    for guest in (first, second, reader):
        check_io(guest, "read -P 0 0 4k")
    check_io(first, "write -P 1 0 4k")
    first.quit_process()
    check_io(reader, "read -P 1 0 4k")
    for guest in (second, reader):
        check_write_fails(guest)
    check_io(start_guest(cluster, "node4", "unix"), "aio_read -P 1 0 4k")


@register_case()
def guest_disconnects_its_recorded_connection_first():
    """Its process goes on, as QEMU does after it has unplugged a disk that it had opened twice."""
    cluster = start_cluster()
    export = get_export(get_arguments(cluster, "node1", "unix"))
    cluster.write_block("node1", export=export)
    with cluster.connect_client("node1", export):
        cluster.write_block("node1", export=export)
        time.sleep(1)
        assert cluster.show_volume()["writing_clients"]
    is_released = wait_until(lambda: not cluster.show_volume()["writing_clients"], 10)
    check_promise(is_released, "the guest keeps the role without a connection")
