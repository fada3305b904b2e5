"""The guards against late writes, rivals and deletes do not harm ordinary clients."""

import time

import nbd
from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import (
    DISCONNECT,
    FLAG_NO_HOLE,
    WRITE,
    WRITE_ZEROES,
    HandshakeRefused,
    NbdClient,
)
from harness.processes import start_thread
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case, wait_until


def start_cluster():
    cluster = DevCluster()
    cluster.create_volume()
    return cluster


def check_delete(cluster):
    wait_until(lambda: cluster.try_cli("volume delete disk").returncode == 0, 15, 2)
    check_promise(not cluster.show_volume(), "an unforced delete of the unused volume")


@register_case("tcp", "unix")
def write_zeroes_beside_second_connection(transport):
    """The two connections of one plain client write distinct blocks."""
    cluster = start_cluster()
    address = cluster.nodes["node1"].nbd_socket
    if transport == "tcp":
        address = cluster.get_tcp_address("node1")
    client, other = NbdClient(address, "disk+job"), NbdClient(address, "disk+job")

    def write_blocks():
        while not results:
            other.complete_requests(
                [(WRITE, it * 4096, b"x" * 4096) for it in range(256)]
            )

    results = []
    thread = start_thread(write_blocks)
    time.sleep(0.5)
    results.append(client.try_request(WRITE_ZEROES, 64 * MIB, 128 * MIB, FLAG_NO_HOLE))
    thread.join()
    check_promise(results == ["done"], f"WRITE_ZEROES gave {results}")


@register_case("at_once", "before_reader", "control")
def delete_after_frontend_has_stopped(variant):
    cluster = start_cluster()
    path, frontend = cluster.start_frontend("backup", "--volume", "disk")
    reader = NbdClient(path, "disk")
    reader.read(0, 4096)
    time.sleep(2)
    if variant != "before_reader":
        reader.disconnect()
    time.sleep(3 if variant == "control" else 0)
    frontend.terminate()
    frontend.wait(30)
    reader.close()
    check_delete(cluster)


@register_case("tcp", "unix")
def delete_after_node_restart_and_killed_reader(transport):
    """A process's exit proves its end. Nothing proves that of a TCP guest, so it needs `--force`."""
    cluster = start_cluster()
    guest = Qemu(
        cluster.get_qemu_arguments("--node node1" + " --tcp" * (transport == "tcp"))
    )
    guest.complete_io("aio_read 1M 4k")
    cluster.restart_nodes("node1")
    time.sleep(2)
    guest.kill_process()
    if transport == "unix":
        check_delete(cluster)
        return
    result = cluster.try_cli("volume delete disk")
    check_promise("--force" in result.text, f"an unforced delete gave {result.text!r}")
    cluster.run_cli("volume delete disk --force")


@register_case("tcp", "unix")
def guest_restarts_after_node_restart_and_kill(transport):
    cluster = start_cluster()
    arguments = cluster.get_qemu_arguments(
        "--node node1" + " --tcp" * (transport == "tcp")
    )
    guest = Qemu(arguments)
    guest.complete_io("aio_write 1M 4k")
    cluster.restart_nodes("node1")
    time.sleep(2)
    guest.kill_process()
    output = Qemu(arguments).run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the restarted guest's write gave {output!r}")


def try_open(address, export):
    """Returns the handshake's refusal, or else the outcome of a write."""
    try:
        with NbdClient(address, export) as client:
            return client.try_write_block(0)
    except HandshakeRefused as error:
        return str(error)


@register_case("node1", "node2")
def tool_with_options_of_running_guest(node):
    """The tool is refused while the guest runs, and a query of the size is not."""
    cluster = start_cluster()
    export = cluster.query_json("volume uri disk")["guest_export"]
    guest = Qemu(cluster.get_qemu_arguments("--node node1"))
    guest.complete_io("aio_write 1M 4k")
    outcome = try_open(cluster.nodes[node].nbd_socket, export)
    expected = f"disk is in use by process {guest.process.pid} on node1"
    check_promise(expected in outcome, f"the tool's handshake gave {outcome!r}")
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_uri(cluster.get_uri(node, export))
    handle.opt_info()
    guest.complete_io("aio_write 1M 4k")
    guest.quit_process()
    outcome = try_open(cluster.nodes[node].nbd_socket, export)
    check_promise(outcome == "done", f"after the guest's exit, {outcome=}")


@register_case("node1", "node2")
def tcp_guest_reconnects_through_proxy(node):
    """`proxy` is the server's side of a proxy. While it is open, the server sees a running guest."""
    cluster = start_cluster()
    export = cluster.query_json("volume uri disk")["guest_export"]
    proxy = NbdClient(cluster.get_tcp_address("node1"), export)
    proxy.write_block(0)
    outcome = try_open(cluster.get_tcp_address(node), export)
    check_promise("is in use" in outcome, f"beside the open connection, {outcome=}")
    proxy.close()
    outcome = try_open(cluster.get_tcp_address(node), export)
    check_promise(outcome == "done", f"after the proxy's close, {outcome=}")


@register_case()
def write_before_disconnect_within_tag():
    """Another connection of the tag has written the same block, and 5,000 others."""
    cluster = start_cluster()
    client, other = (
        NbdClient(cluster.get_tcp_address("node1"), "disk+job") for _ in range(2)
    )
    client.write(0, b"1" * 4096)
    other.complete_requests([(WRITE, it * 8192, b"x" * 4096) for it in range(5001)])
    client.socket.sendall(
        client.encode_request(WRITE, 0, b"2" * 4096) + client.encode_request(DISCONNECT)
    )
    client.close()
    time.sleep(1)
    value = cluster.connect_client().read(0, 1)
    check_promise(value == b"2", f"the write of b'2' before NBD_CMD_DISC left {value=}")


@register_case()
def second_tcp_connection_without_tag():
    """The older connection is closed at its write, and the log says what to do."""
    cluster = start_cluster()
    address = cluster.get_tcp_address("node1")
    first, second = NbdClient(address, "disk"), NbdClient(address, "disk")
    second.write_block(0, "newer")
    outcomes = [first.try_write_block(0, "older"), second.read_label(0)]
    outcomes.append(NbdClient(address, "disk").try_write_block(0, "older"))
    check_promise(outcomes == ["closed", "newer", "done"], f"{outcomes=}")
    lines = wait_until(lambda: cluster.search_logs(r"NAME\+TAG"), 10)
    check_promise(lines, "no log line names +TAG")


@register_case("plain", "guest")
def unix_connection_outlasts_other_writer(variant):
    """The idle client gets a new number instead of a close, because it may be unable to reconnect."""
    cluster = start_cluster()
    export = "disk"
    if variant == "guest":
        export = cluster.query_json("volume uri disk")["guest_export"]
    client = cluster.connect_client("node1", export)
    with cluster.connect_client("node2") as other:
        other.write_block(0, "older")
    outcome = client.try_write_block(0, "newer")
    check_promise(outcome == "done", f"the idle client's write gave {outcome}")
    assert cluster.try_read_label("node2") == "newer"
