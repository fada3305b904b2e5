"""The guards against late writes, rivals and deletes do not harm ordinary clients."""

import os
import re
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import DISCONNECT, FLAG_NO_HOLE, WRITE, WRITE_ZEROES, NbdClient
from harness.processes import create_directory, start_thread
from harness.qemu import Qemu, QemuIo, is_successful
from harness.verdicts import check_promise, register_case, require_condition, wait_until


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
    client, other = NbdClient(address, "disk"), NbdClient(address, "disk")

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


@register_case("node1", "node2")
def guest_restarts_beside_reader_with_its_options(reader_node):
    cluster = start_cluster()
    arguments = cluster.get_qemu_arguments("--node node1 --client-id vm")
    guest = Qemu(arguments)
    guest.complete_io("aio_write 1M 4k")
    reader = QemuIo(cluster.get_qemu_arguments(f"--node {reader_node} --client-id vm"))
    assert is_successful(reader.run_io("read 1M 4k"))
    time.sleep(1)
    guest.quit_process()
    time.sleep(1)
    outputs = [Qemu(arguments).run_io("aio_write 1M 4k")]
    time.sleep(1)
    outputs.append(reader.run_io("read 1M 4k"))
    check_promise(
        all(map(is_successful, outputs)),
        f"the restarted guest's write and the reader's read gave {outputs}",
    )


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
    cluster = start_cluster()
    guest = Qemu(
        cluster.get_qemu_arguments("--node node1" + " --tcp" * (transport == "tcp"))
    )
    guest.complete_io("aio_read 1M 4k")
    cluster.restart_nodes("node1")
    time.sleep(2)
    guest.kill_process()
    check_delete(cluster)


@register_case("tcp", "unix")
def next_guest_after_node_restart_and_killed_writer(transport):
    cluster = start_cluster()
    options = "--node node1" + " --tcp" * (transport == "tcp")
    guest = Qemu(cluster.get_qemu_arguments(f"{options} --client-id first"))
    guest.complete_io("aio_write 1M 4k")
    cluster.restart_nodes("node1")
    time.sleep(2)
    guest.kill_process()
    guest = Qemu(cluster.get_qemu_arguments(f"{options} --client-id second"))
    output = guest.run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the next guest's write gave {output!r}")


@register_case("node1", "node2")
def tcp_postcopy_from_one_address(node):
    cluster = start_cluster()
    (cluster.directory / "memory").write_bytes(os.urandom(8 * MIB))
    loader = [
        "-device",
        f"loader,file={cluster.directory}/memory,addr=0x200000,force-raw=on",
    ]
    source = Qemu(
        cluster.get_qemu_arguments("--tcp --node node1 --client-id vm"), loader
    )
    source.complete_io("aio_write 1M 4k")
    destination = Qemu(
        cluster.get_qemu_arguments(f"--tcp --node {node} --client-id vm"),
        [*loader, "-incoming", "defer"],
    )
    for guest in (source, destination):
        capabilities = [{"capability": "postcopy-ram", "state": True}]
        guest.execute_command("migrate-set-capabilities", capabilities=capabilities)
    limits = {"max-bandwidth": 200_000, "max-postcopy-bandwidth": 200_000}
    source.execute_command("migrate-set-parameters", **limits)
    uri = f"unix:{create_directory()}/migration"
    destination.execute_command("migrate-incoming", uri=uri)
    source.execute_command("migrate", uri=uri)
    source.execute_command("migrate-start-postcopy")
    require_condition(
        lambda: destination.execute_command("query-status")["running"],
        30,
        "the switchover",
    )
    output = destination.run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the destination's write gave {output!r}")


def migrate_guest(cluster, source, options):
    destination = Qemu(cluster.get_qemu_arguments(options), ["-incoming", "defer"])
    uri = f"unix:{create_directory()}/migration"
    destination.execute_command("migrate-incoming", uri=uri)
    source.execute_command("migrate", uri=uri)
    require_condition(
        lambda: destination.execute_command("query-status")["running"],
        30,
        "the switchover",
    )
    source.quit_process()
    return destination


@register_case("unconnected", "successor_quits", "control")
def fence_outlives_migration_after_node_crash(variant):
    cluster = DevCluster(4)
    cluster.create_volume()
    guest = Qemu(cluster.get_qemu_arguments("--node node4 --client-id vm"), [])
    guest.complete_io("aio_write -P 1 1M 4k")
    cluster.kill_nodes("node4")
    successor = Qemu(cluster.get_qemu_arguments("--node node1 --client-id vm"), [])
    successor.complete_io("aio_write -P 2 1M 4k")
    cluster.start_nodes("node4")
    assert cluster.show_volume()["fenced_clients"]
    if variant != "unconnected":
        assert "not permitted" in guest.run_io("aio_read 1M 4k")
    time.sleep(1)
    guest = migrate_guest(cluster, guest, "--node node2 --client-id vm")
    if variant == "successor_quits":
        successor.quit_process()
        time.sleep(1)
    output = guest.run_io("aio_write -P 3 1M 4k")
    value = cluster.connect_client("node3").read(MIB, 1)[0]
    check_promise(
        "not permitted" in output and value == 2,
        f"the fenced guest's write of 3 gave {output!r}, and the block holds {value=}",
    )


@register_case("other_writes", "adjacent_writes", "control")
def write_before_disconnect_beside_second_connection(variant):
    cluster = start_cluster()
    client, other = (
        NbdClient(cluster.get_tcp_address("node1"), "disk") for _ in range(2)
    )
    client.write(64 * MIB, b"1" * 4096)
    write_count = 900 if variant == "control" else 1100
    start = 64 * MIB + 4096 if variant == "adjacent_writes" else 0
    other.complete_requests(
        [(WRITE, start + it * 4096, b"x" * 4096) for it in range(write_count)]
    )
    check_write_before_disconnect(cluster, client, 64 * MIB)


@register_case("many", "control")
def write_before_disconnect_between_scattered_writes(variant):
    cluster = start_cluster()
    client, other = (
        NbdClient(cluster.get_tcp_address("node1"), "disk") for _ in range(2)
    )
    client.write(64 * MIB, b"1" * 4096)
    write_count = 5000 if variant == "control" else 5500
    other.complete_requests(
        [(WRITE, it * 8192, b"x" * 4096) for it in range(write_count)]
    )
    check_write_before_disconnect(cluster, client, 4096)


@register_case()
def write_before_disconnect_on_large_volume():
    """The other connection writes one block in every 2 MiB of 70 GiB."""
    cluster = DevCluster()
    cluster.create_volume(size="70GiB")
    client, other = (
        NbdClient(cluster.get_tcp_address("node1"), "disk") for _ in range(2)
    )
    client.write(0, b"1" * 4096)
    for start in range(0, 70 << 30, 1 << 30):
        offsets = [8192, *range(0, 1 << 30, 2 * MIB)]
        other.complete_requests([(WRITE, start + it, b"x" * 4096) for it in offsets])
    check_write_before_disconnect(cluster, client, 4096)


def check_write_before_disconnect(cluster, client, offset):
    client.socket.sendall(
        client.encode_request(WRITE, offset, b"2" * 4096)
        + client.encode_request(DISCONNECT)
    )
    client.close()
    time.sleep(1)
    value = cluster.connect_client().read(offset, 1)
    check_promise(value == b"2", f"the write of b'2' before NBD_CMD_DISC left {value=}")


@register_case("fenced_guest_connected", "control")
def successor_starts_beside_fenced_guest(variant):
    cluster = start_cluster()
    old = Qemu(cluster.get_qemu_arguments("--node node1 --client-id vm"))
    old.complete_io("aio_write 1M 4k")
    cluster.run_cli("volume handover disk")
    if variant == "control":
        old.quit_process()
    successor = Qemu(cluster.get_qemu_arguments("--node node2 --client-id vm"))
    old.quit_process()
    time.sleep(2)
    output = successor.run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the successor's write gave {output!r}")


@register_case()
def tcp_guest_reconnects_beside_half_open_proxy_connection():
    """`proxy` is the server's side of a proxy, which stays open after the guest's side has broken."""
    cluster = start_cluster()
    export = re.search(
        r"export=([^,]+)", " ".join(cluster.get_qemu_arguments("--tcp --node node1"))
    )[1]
    proxy = NbdClient(cluster.get_tcp_address("node1"), export)
    proxy.write_block(0)
    result = NbdClient(cluster.get_tcp_address("node2"), export).try_write_block(0)
    check_promise(result == "done", f"the reconnected guest's write gave {result=}")


@register_case("node1", "node2")
def tcp_guest_reconnects_through_proxy(node):
    """A proxy closes the old connection once it has a byte to forward to the guest's closed socket."""
    cluster = start_cluster()
    export = cluster.query_json("volume uri disk")["guest_export"]
    proxy = NbdClient(cluster.get_tcp_address("node1"), export)
    proxy.write_block(0)

    def close_after_next_byte():
        proxy.socket.recv(1)
        proxy.close()

    start_thread(close_after_next_byte)
    result = NbdClient(cluster.get_tcp_address(node), export).try_write_block(0)
    check_promise(result == "done", f"the reconnected guest's write gave {result=}")


@register_case()
def successor_migrates_beside_fenced_guest():
    cluster = start_cluster()
    old, successor = (
        Qemu(cluster.get_qemu_arguments(f"--node {node} --client-id vm"), [])
        for node in ("node1", "node2")
    )
    old.complete_io("aio_write 1M 4k")
    cluster.run_cli("volume handover disk")
    successor.complete_io("aio_write 1M 4k")
    successor = migrate_guest(cluster, successor, "--node node3 --client-id vm")
    output = successor.run_io("aio_write 1M 4k")
    check_promise(is_successful(output), f"the successor's write gave {output!r}")


@register_case()
def delete_after_tcp_reader_died_with_its_node():
    cluster = start_cluster()
    guest = Qemu(cluster.get_qemu_arguments("--node node1 --tcp"))
    guest.complete_io("aio_read 1M 4k")
    time.sleep(1)
    cluster.kill_nodes("node1")
    guest.kill_process()
    cluster.start_nodes("node1")
    check_delete(cluster)
