"""A running guest keeps its volume, and no two clients share the writer role."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.blocks import build_block
from harness.dev_cluster import DevCluster
from harness.nbd_client import WRITE, NbdClient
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


@register_case()
def two_tcp_guests_with_one_identity():
    cluster = DevCluster()
    cluster.create_volume()
    arguments = cluster.get_qemu_arguments("--node node1 --tcp")
    first = QemuIo(arguments)
    assert is_successful(first.run_io("write 0 4k"))
    second = QemuIo(arguments)
    is_shared = all(
        is_successful(guest.run_io("write 0 4k")) for guest in [second, first] * 5
    )
    check_promise(
        not is_shared,
        f"ten alternating writes of two processes all succeeded: {is_shared}",
    )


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
    run_command("qemu-img", "info", "--image-opts", arguments[1])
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
    """The client that `handover --client` named quits without a write, and starts again later."""
    cluster = DevCluster()
    cluster.create_volume()
    arguments = cluster.get_qemu_arguments("--tcp")
    guest = Qemu(arguments)
    [client] = cluster.show_volume()["connected_clients"]
    run_command(*cluster.build_command("volume handover disk --client"), client)
    guest.quit_process()
    time.sleep(4)
    cluster.write_block("node1")
    output = QemuIo(arguments).run_io("read 0 4k")
    check_promise(
        is_successful(output), f"the restarted guest's first read gave {output!r}"
    )


@register_case()
def lost_clients_without_id():
    """256 writing TCP clients lose their connections."""
    cluster = DevCluster()
    cluster.create_volume()

    def connect_and_write(index):
        client = NbdClient(
            cluster.get_tcp_address("node1"), "disk", source_host=f"127.77.{index}.1"
        )
        client.write_block(index)
        return client

    clients = list(ThreadPoolExecutor(64).map(connect_and_write, range(256)))
    cluster.kill_nodes("node1")
    for client in clients:
        client.close()
    cluster.start_nodes("node1")
    time.sleep(10)
    outcome = cluster.try_write_block("node1", timeout=60)
    check_promise(outcome == "done", f"10 s later, a new client's write gave {outcome}")


@register_case()
def dead_writer_beside_restarting_controller():
    """The controller's node restarts every 2 s."""
    cluster = DevCluster()
    cluster.create_volume()
    first = NbdClient(cluster.get_tcp_address("node1"), "disk@first")
    first.write_block(0)
    cluster.wait_until_healthy(controller="node1")
    first.close()
    cluster.kill_nodes("node1")
    start_time = time.monotonic()
    future = ThreadPoolExecutor().submit(
        cluster.try_write_block, "node2", "disk@second"
    )
    while not future.done():
        cluster.kill_nodes("node1")
        cluster.start_nodes("node1")
        wait_until(future.done, 2, 0.05)
    seconds = time.monotonic() - start_time
    check_promise(
        future.result() == "done" and seconds <= 15,
        f"the successor's write gave {future.result()} after {seconds:.1f} s",
    )


@register_case("other_identity", "same_identity")
def idle_tcp_guest_after_node_crash(variant):
    cluster = DevCluster()
    cluster.create_volume()
    arguments = cluster.get_qemu_arguments("--node node1 --tcp")
    guest = QemuIo(arguments)
    assert is_successful(guest.run_io("write 0 4k"))
    cluster.kill_nodes("node1")
    cluster.start_nodes("node1")
    if variant == "other_identity":
        arguments = cluster.get_qemu_arguments("--node node1 --tcp")
    output = QemuIo(arguments).run_io("write 0 4k")
    check_promise(
        not is_successful(output),
        f"a second process's write beside the running guest gave {output!r}",
    )


@register_case()
def idle_tcp_guest_outlasts_old_connection_in_kernel():
    """The kernel forgets the node's end after 6 s instead of a minute. The guest is killed later."""
    Path("/proc/sys/net/ipv4/tcp_fin_timeout").write_text("6")
    cluster = DevCluster()
    cluster.create_volume()
    guest = Qemu(cluster.get_qemu_arguments("--node node1 --tcp"))
    guest.complete_io("aio_write 0 4k")
    cluster.restart_nodes("node1")
    outcomes = [cluster.try_write_block("node2", "disk@rival")]
    guest.kill_process()
    outcomes.append(cluster.try_write_block("node2", "disk@rival"))
    check_promise(
        outcomes == ["EPERM", "done"],
        f"a rival's writes before and after the guest's death gave {outcomes}",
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


@register_case()
def second_guest_with_same_options_on_other_node():
    cluster = DevCluster()
    cluster.create_volume()
    first, second = (
        QemuIo(cluster.get_qemu_arguments(f"--node {name} --client-id vm"))
        for name in ("node1", "node2")
    )
    assert is_successful(first.run_io("write 0 4k"))
    time.sleep(1)
    output = second.run_io("write 0 4k")
    check_promise(
        not is_successful(output),
        f"the second guest's write beside the idle first gave {output!r}",
    )


@register_case()
def second_tcp_guest_at_other_address():
    cluster = DevCluster()
    cluster.create_volume()
    export = cluster.query_json("volume uri disk")["guest_export"]
    first, second = (
        NbdClient(cluster.get_tcp_address("node1"), export, source_host=host)
        for host in ("127.77.0.1", "127.77.0.2")
    )
    first.write_block(0)
    outcome = second.try_write_block(0)
    check_promise(
        outcome == "EPERM",
        f"the second guest's write beside the idle first gave {outcome}",
    )
