"""The writer rules do not take a client for its own rival, and free the role of a dead one."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cases.clients.ordinary_clients import try_open
from harness.cluster import is_listening
from harness.dev_cluster import DevCluster
from harness.guests import (
    SHORT_WRITER_WAIT,
    change_boot_id,
    check_io,
    check_refusal,
    get_export,
    get_host,
    reset_connections,
    start_cluster,
    start_guest,
    try_handshake,
)
from harness.nbd_client import HandshakeRefused, NbdClient
from harness.processes import get_program, run_command, start_process, start_thread
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case("node1", "node2", "silent")
def proxy_keeps_old_connection(variant):
    """Unless it is silent, a proxy closes the connection once it has a byte for the guest's dead socket."""
    cluster = DevCluster()
    cluster.create_volume()
    export = cluster.query_json("volume uri disk")["guest_export"]
    address = cluster.get_tcp_address("node1")
    proxy = NbdClient(address, export)
    proxy.write_block(0)

    def close_after_next_byte():
        proxy.socket.recv(1)
        proxy.close()

    if variant != "silent":
        start_thread(close_after_next_byte)
    if variant == "node2":
        address = cluster.get_tcp_address("node2")
    # A loaded machine can refuse the first attempt before the proxy's close arrives.
    has_written = wait_until(lambda: try_open(address, export) == "done", 3)
    check_promise(has_written, f"the reconnected guest {has_written=}")


def start_probed_guest():
    """Returns the cluster, and a TCP guest that a refused rival's handshake has probed."""
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "tcp")
    check_io(guest, "aio_write -P 1 0 4k")
    check_refusal(cluster, "node1", "tcp", get_export(guest.disk_arguments))
    return cluster, guest


@register_case()
def probed_guest_keeps_its_connection():
    """The probe's byte waits in the idle guest's socket through a planned restart."""
    cluster, guest = start_probed_guest()
    run_command(cluster.program, "reload", "--force", cluster.nodes["node1"].pid)
    list_sockets = ("ss", "-Htn", "state", "established", "dport", "10809")
    unread_bytes, _, *addresses = run_command(*list_sockets).stdout.split()
    check_io(guest, "aio_write -P 2 0 4k", "aio_read -P 2 0 4k")
    is_kept = run_command(*list_sockets).stdout.split()[2:] == addresses
    check_promise(unread_bytes == "1" and is_kept, f"{unread_bytes=}, {is_kept=}")


@register_case()
def probed_guest_survives_rollback():
    """The earlier release would repeat the probe's byte, and QEMU never reconnects after a wrong magic number."""
    cluster, guest = start_probed_guest()
    reload = ("reload", "--force", "--binary", get_program("QVOL_011C162"))
    run_command(cluster.program, *reload, cluster.nodes["node1"].pid)
    check_io(guest, "aio_read -P 1 0 4k", "aio_write -P 2 0 4k")


@register_case()
def guest_gets_another_source_address():
    cluster = start_cluster()
    guest = start_guest(cluster, "node1", "tcp")
    check_io(guest, "aio_write -P 1 0 4k")
    route = f"local {get_host('node1')} dev lo table local src {get_host('node2')}"
    run_command("ip", "route", "replace", *route.split())
    reset_connections("node1")
    output = guest.run_io("aio_write -P 2 0 4k", 10)
    check_promise(is_successful(output), f"the guest's write gave {output!r}")


@register_case()
def first_write_after_tagged_sibling_has_left():
    cluster = start_cluster()
    address = cluster.get_tcp_address("node1")
    first, second = NbdClient(address, "disk+job"), NbdClient(address, "disk+job")
    first.write_block(0)
    first.disconnect()
    time.sleep(1)
    outcome = second.try_write_block(1)
    check_promise(outcome == "done", f"the second connection's write gave {outcome!r}")


@register_case("kill", "reboot")
def guest_dies_with_its_frontend(fault):
    """Both ran on the machine of node4, which has no replica. That node runs afterwards."""
    cluster = start_cluster(settings=SHORT_WRITER_WAIT)
    change_boot_id(cluster, "node4")
    cluster.restart_nodes("node4")
    node, path = cluster.nodes["node4"], cluster.directory / "vm.sock"
    command = f"attach --socket {path} --credentials {node.arguments[-1]}"
    frontend = start_process(*node.command_prefix, *cluster.build_command(command))
    require_condition(lambda: is_listening(path), 20, path)
    guest = Qemu(cluster.get_qemu_arguments(f"--socket {path}"), ())
    check_io(guest, "aio_write -P 1 0 4k")
    frontend.kill()
    frontend.wait()
    guest.kill_process()
    if fault == "reboot":
        cluster.kill_nodes("node4")
        change_boot_id(cluster, "node4")
        cluster.start_nodes("node4")
    outcome = try_handshake(cluster, "node1", "unix", get_export(guest.disk_arguments))
    check_promise(outcome == "admitted", f"the next start gave {outcome!r}")


@register_case()
def tool_has_guests_id_and_address():
    """Neither `disk@web` nor `disk:VOLUME_ID@web` stands for the other."""
    cluster = DevCluster()
    export = f"disk:{cluster.create_volume()}@web"
    address = cluster.get_tcp_address("node1")
    reader, guest = NbdClient(address, "disk@web"), NbdClient(address, export)
    outcome = try_open(address, export)
    check_promise("in use" in outcome, f"beside the reading guest, {outcome=}")
    guest.write_block(0)
    outcome = try_open(address, export)
    check_promise("in use" in outcome, f"beside the writing guest, {outcome=}")
    reader.disconnect()
    guest.close()
    tool = NbdClient(address, "disk@web")
    outcome = try_open(address, export)
    check_promise(outcome == "done", f"the guest's reconnection has {outcome=}")
    tool.close()
    tool = NbdClient(address, "disk@web")
    tool.write_block(0)
    outcome = try_open(address, export)
    check_promise("in use" in outcome, f"beside the writing tool, {outcome=}")


@register_case()
def reload_closes_tagged_tls_tool():
    cluster = start_cluster(settings=SHORT_WRITER_WAIT)
    options = f"--tcp --tls-directory {cluster.directory}/credentials/nbd-client"
    uri = cluster.run_cli(f"volume uri disk --node node1 {options}").stdout.strip()
    tool = start_process("nbdcopy", "-", uri, stdin=subprocess.PIPE, bufsize=0)
    tool.stdin.write(b"x" * (1 << 20))
    require_condition(lambda: cluster.show_volume()["writer"], 20, "the first write")
    run_command(cluster.program, "reload", "--force", cluster.nodes["node1"].pid)
    outcome = cluster.try_write_block("node2")
    check_promise(outcome == "done", f"the next writer has {outcome=}")


@register_case()
def simultaneous_starts_at_one_address():
    """One starts through each node."""
    cluster = DevCluster()
    cluster.create_volume()
    export = cluster.read_json("volume handover disk --node node1")["guest_export"]

    def try_start(node):
        with contextlib.suppress(HandshakeRefused):
            return NbdClient(cluster.get_tcp_address(node), export)

    for _ in range(5):
        with ThreadPoolExecutor() as pool:
            guests = list(filter(None, pool.map(try_start, cluster.nodes)))
        check_promise(len(guests) == 1, f"{len(guests)} starts were admitted")
        guests[0].disconnect()
