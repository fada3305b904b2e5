"""No client's departure blocks another, and a live client keeps its connection or gets an answer."""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from harness.blocks import BLOCK_SIZE, MIB, build_block
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE, NbdClient
from harness.network import set_firewall_rules
from harness.processes import run_command, start_process, start_thread
from harness.qemu import Qemu, QemuIo, is_successful
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case("recover", "recreate")
def disconnect_with_pending_read(variant):
    """The volume has lost its majority for good. A new one opens on the client's node."""
    cluster = DevCluster(5)
    old_id = cluster.create_volume()
    client = cluster.connect_client("node4", f"disk:{old_id}@guest")
    client.write_block(0)
    time.sleep(2)
    cluster.kill_nodes("node2", "node3")
    time.sleep(2)
    client.send_request(READ, 0, BLOCK_SIZE)
    time.sleep(1)
    client.disconnect()
    if variant == "recover":
        cluster.recover_volume()
    else:
        cluster.retry_cli(f"volume delete disk --id {old_id} --without-majority")
        for name in ("node2", "node3"):
            cluster.wipe_node(name)
            cluster.start_nodes(name)
        cluster.retry_cli("volume delete disk")
        cluster.create_volume(nodes=["node1", "node4", "node5"])
    cluster.wait_until_healthy()
    export = f"{cluster.volume_name}:{cluster.show_volume()['id']}@new-guest"
    cluster.write_block("node5", export=export)
    outcome = cluster.try_write_block("node4", export, 45)
    check_promise(
        outcome == "done", f"a write to the new volume through node4 gave {outcome}"
    )


@register_case()
def silent_client_after_disconnect():
    """A TCP client disconnects while its write waits for another writer, and then loses power."""
    cluster = DevCluster()
    cluster.create_volume()
    writer = cluster.connect_client("node1", "disk@guest")
    writer.write_block(0)
    client = NbdClient(
        cluster.get_tcp_address("node1"), "disk@tool", source_host="127.77.0.1"
    )
    client.send_request(WRITE, 0, build_block("data", 0))
    client.disconnect()
    set_firewall_rules("ip saddr 127.77.0.1 drop", "ip daddr 127.77.0.1 drop")
    time.sleep(6)
    writer.disconnect()
    label = cluster.try_read_label("node1", "disk@guest", 70)
    check_promise(label == "data", f"a new connection's read gave {label!r}")


@register_case("power_loss", "network_outage", timeout=300)
def tcp_guests_resume(fault):
    """Eight QEMU clients with the printed options write while their node's NBD port drops all packets."""
    run_command("ip", "link", "set", "lo", "mtu", "1500")
    cluster, reply_times = DevCluster(), {}

    def write_in_loop(guest):
        while is_successful(guest.run_io("write 0 64k", 300)):
            reply_times[guest] = time.monotonic()

    for index in range(8):
        cluster.create_volume(f"disk{index}")
        # Keeps a request outstanding nearly all the time, at little load.
        cluster.run_cli(f"volume set disk{index} --iops 20")
        start_thread(
            write_in_loop,
            QemuIo(cluster.get_qemu_arguments("--node node1 --tcp", f"disk{index}")),
        )
    require_condition(lambda: len(reply_times) == 8, 30, "each guest's first write")
    time.sleep(1)
    port = cluster.get_tcp_address("node1")[1]
    set_firewall_rules(f"tcp dport {port} drop", f"tcp sport {port} drop")
    if fault == "network_outage":
        time.sleep(35)
    else:
        cluster.kill_nodes("node1")
        # A host without power keeps no orphaned socket.
        require_condition(
            lambda: not run_command("ss", "-Htan", f"sport = :{port}").stdout,
            130,
            "the sockets' expiry",
            0.5,
        )
        cluster.start_nodes("node1")
    set_firewall_rules()
    return_time = time.monotonic()
    wait_until(lambda: min(reply_times.values()) > return_time, 130)
    stalled_count = sum(it < return_time for it in reply_times.values())
    check_promise(
        not stalled_count,
        f"{stalled_count} of 8 guests are stalled {time.monotonic() - return_time:.0f} s after the outage",
    )


def count_successful_replies(client):
    """Receives all pending replies, or as many as precede the connection's end."""
    count = 0
    with contextlib.suppress(ConnectionError):
        while client.reply_lengths:
            count += client.receive_reply().errno == 0
    return count


@register_case()
def paused_tcp_client():
    cluster = DevCluster()
    cluster.create_volume()
    client = NbdClient(cluster.get_tcp_address("node1"), "disk@guest")
    for index in range(16):
        client.send_request(READ, index * MIB, MIB)
    time.sleep(40)
    count = count_successful_replies(client)
    check_promise(count == 16, f"{count} of 16 replies arrived after a pause of 40 s")


@register_case(core_count=4)
def tcp_writer_beside_nbdinfo():
    """`nbdinfo` runs in six loops beside a TCP writer without an ID."""
    cluster = DevCluster()
    cluster.create_volume()
    writer = NbdClient(cluster.get_tcp_address("node1"), "disk")
    writer.write_block(0)

    def run_nbdinfo():
        while True:
            run_command(
                "nbdinfo",
                "--size",
                f"nbd://{cluster.nodes['node1'].nbd_address}/disk",
                check=False,
            )

    for _ in range(6):
        start_thread(run_nbdinfo)
    has_failed = wait_until(lambda: writer.try_write_block(0) != "done", 40, 0)
    check_promise(not has_failed, f"after {writer.last_cookie} writes, {has_failed=}")


@register_case(core_count=2)
def small_requests_during_outage():
    """fio reads a healthy volume through the same node, with eight jobs of 32 MiB."""
    cluster = DevCluster(5)
    cluster.create_volume("busy")
    cluster.create_volume(nodes=["node3", "node4", "node5"])
    cluster.run_cli("volume set busy --bandwidth 200MiB")
    client = cluster.connect_client("node1", "disk@guest")
    command = "fio --name=read --ioengine=nbd --thread --numjobs=8 --bs=32M --rw=read --time_based --runtime=60"
    start_process(
        *command.split(), f"--uri={cluster.get_uri('node1', 'busy')}", log_name="fio"
    )
    time.sleep(6)
    cluster.signal_nodes(signal.SIGSTOP, "node4", "node5")
    threading.Timer(
        12, cluster.signal_nodes, (signal.SIGCONT, "node4", "node5")
    ).start()
    with contextlib.suppress(ConnectionError):
        for index in range(8):
            client.send_request(WRITE, index * MIB, b"w" * MIB)
    count = count_successful_replies(client)
    check_promise(
        count == 8, f"{count} of 8 writes of 1 MiB succeeded after an outage of 12 s"
    )


@register_case()
def large_requests_during_outage():
    """Nine volumes lack a majority for 8 s, with over 256 MiB of requests pending."""
    cluster = DevCluster()
    for index in range(9):
        cluster.create_volume(f"disk{index}")
        cluster.run_cli(f"volume set disk{index} --bandwidth 16MiB")
    clients = [
        cluster.connect_client("node1", f"disk{index}", 40) for index in range(9)
    ]
    for index in range(12):
        clients[0].send_request(WRITE, index * MIB, bytes(MIB))
    for client in clients[1:]:
        client.send_request(READ, 0, 32 * MIB)
    results = ThreadPoolExecutor(9).map(count_successful_replies, clients)
    time.sleep(0.05)
    cluster.signal_nodes(signal.SIGSTOP, "node2", "node3")
    time.sleep(8)
    cluster.signal_nodes(signal.SIGCONT, "node2", "node3")
    counts = list(results)
    check_promise(
        counts == [12] + [1] * 8, f"the connections got {counts} successful replies"
    )


@register_case()
def request_after_delete_without_majority():
    """One guest is on a member of its volume, and one on another node."""
    cluster, guests = DevCluster(5), {}
    for name in ("node1", "node2"):
        volume_id = cluster.create_volume(f"on-{name}", ["node1", "node4", "node5"])
        guests[f"on-{name} --id {volume_id}"] = guest = Qemu(
            cluster.get_qemu_arguments(f"--node {name}", f"on-{name}")
        )
        guest.complete_io("aio_write 0 4k")
    cluster.kill_nodes("node4", "node5")
    time.sleep(5)
    for volume, guest in guests.items():
        cluster.retry_cli(f"volume delete {volume} --without-majority")
        output = guest.run_io("aio_write 0 4k", 40)
        check_promise(
            "failed" in output,
            f"a write to the deleted volume {volume} gave {output!r}",
        )


@register_case()
def frontend_request_after_delete_without_majority():
    """`qvol attach` has no catalog. The volume serves again by its id when its majority returns."""
    cluster = DevCluster(5)
    volume_id = cluster.create_volume(nodes=["node1", "node4", "node5"])
    path, _ = cluster.start_frontend("frontend", "--volume", "disk")
    client = NbdClient(path, f"disk:{volume_id}@guest", 40)
    client.write_block(0)
    cluster.kill_nodes("node4", "node5")
    time.sleep(5)
    cluster.retry_cli(f"volume delete disk --id {volume_id} --without-majority")
    outcome = client.try_write_block(1)
    check_promise(outcome == "EIO", f"a write to the deleted volume gave {outcome}")
    cluster.start_nodes("node4", "node5")
    assert NbdClient(path, f"disk:{volume_id}", 40).read_label(0) == "data"


@register_case()
def reconnecting_reader_after_forced_delete():
    cluster = DevCluster(4)
    cluster.create_volume()
    guest = QemuIo(cluster.get_qemu_arguments("--node node1"))
    assert is_successful(guest.run_io("read 0 4k"))
    cluster.run_cli("volume delete disk --force")
    time.sleep(2)
    cluster.restart_nodes("node1")
    output = guest.run_io("read 0 4k", 45)
    check_promise("failed" in output, f"a read of the deleted volume gave {output!r}")


@register_case()
def tls_replies_before_disconnect():
    """libnbd starts a read of 4 MiB and calls nbd_shutdown, which waits for the reply."""
    cluster, failed_count = DevCluster(), 0
    cluster.create_volume()
    cluster.fill_volume("node1", 4)
    uri = cluster.query_json(
        f"volume uri disk --tcp --tls-directory {cluster.directory}/credentials/nbd-client"
    )["uri"]
    buffer = nbd.Buffer(4 * MIB)
    for _ in range(200):
        handle = nbd.NBD()
        handle.set_uri_allow_local_file(True)
        handle.connect_uri(uri)
        cookie = handle.aio_pread(buffer, 0)
        time.sleep(0.1)
        with contextlib.suppress(nbd.Error):
            handle.shutdown()
        try:
            assert handle.aio_command_completed(cookie)
        except nbd.Error:
            failed_count += 1
    check_promise(
        not failed_count, f"{failed_count} of 200 reads before NBD_CMD_DISC failed"
    )
