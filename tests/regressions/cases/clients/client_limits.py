"""Shares, memory and keepalive among the NBD clients of one node."""

import collections
import contextlib
import shlex
import signal
import time
from pathlib import Path

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, NbdClient
from harness.network import set_firewall_rules
from harness.processes import run_command, start_process
from harness.qemu import Qemu, QemuIo, is_successful
from harness.verdicts import check_promise, log_message, register_case


@register_case()
def tcp_writer_dies_while_paused():
    """A TCP guest with unread replies loses power. It keeps the role until a handover, which does not wait."""
    cluster = DevCluster()
    cluster.create_volume()
    cluster.fill_volume("node1", 32)
    export = cluster.query_json("volume uri disk")["guest_export"]
    address = cluster.get_tcp_address("node1")
    guest = NbdClient(address, export)
    guest.write_block(0)
    guest.send_request(READ, 0, 8 * MIB)
    time.sleep(3)
    set_firewall_rules(f"tcp dport {address[1]} drop", f"tcp sport {address[1]} drop")
    time.sleep(10)
    outcome = cluster.try_write_block("node2", "disk@rival", 40)
    check_promise(outcome == "EPERM", f"a rival's write gave {outcome}")
    start_time = time.monotonic()
    cluster.run_cli("volume handover disk")
    export = cluster.query_json("volume uri disk")["guest_export"]
    outcome = cluster.try_write_block("node2", export)
    seconds = time.monotonic() - start_time
    check_promise(
        outcome == "done" and seconds < 10,
        f"the next guest's write gave {outcome} in {seconds:.1f} s",
    )


def measure_burst(cluster, name, count, size, *options):
    """Returns the seconds that QEMU takes for `count` concurrent requests, at most 60."""
    command = shlex.split(f"qemu-img bench -c {count} -d {count} -s {size} -S 4M")
    disk = cluster.get_qemu_arguments("--node node1", name)[1]
    start_time = time.monotonic()
    result = run_command(
        *command, *options, "--image-opts", disk, check=False, timeout=60
    )
    assert not result.returncode, result.text
    return time.monotonic() - start_time


@register_case(core_count=2)
def paused_client_beside_large_reads():
    """A client with 12 reads of 1 MiB pauses for 8 s, while fio reads another volume."""
    cluster = DevCluster()
    cluster.create_volume()
    cluster.create_volume("busy")
    cluster.fill_volume("node1", 12)
    cluster.run_cli("volume set busy --bandwidth 200MiB")
    client = cluster.connect_client("node1", "disk@guest")
    for index in range(12):
        client.send_request(READ, index * MIB, MIB)
    command = "fio --name=read --ioengine=nbd --thread --numjobs=8 --bs=32M --rw=read --time_based --runtime=20"
    uri = cluster.get_uri("node1", "busy")
    start_process(*command.split(), f"--uri={uri}", log_name="fio")
    time.sleep(8)
    log_message(cluster.get_metrics("node1")["qvol_nbd_request_memory_bytes"])
    count = 0
    with contextlib.suppress(ConnectionError):
        while client.reply_lengths:
            count += client.receive_reply().errno == 0
    check_promise(count == 12, f"{count} of 12 replies arrived after a pause of 8 s")


@register_case(core_count=2)
def large_write_beside_many_readers():
    """160 connections each keep one read of 1 MiB pending on the guest's volume."""
    cluster = DevCluster()
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    cluster.run_cli("volume set disk --bandwidth 200MiB")
    guest = QemuIo(cluster.get_qemu_arguments("--node node1"))
    assert is_successful(guest.run_io("write 0 4M"))
    command = "fio --name=read --ioengine=nbd --thread --bs=1M --rw=read --time_based --runtime=60"
    uri = cluster.get_uri("node1")
    start_process(*command.split(), "--numjobs=160", f"--uri={uri}", log_name="fio")
    time.sleep(10)
    start_time = time.monotonic()
    output = guest.run_io("write 0 4M", 40)
    seconds = time.monotonic() - start_time
    check_promise(
        is_successful(output) and seconds < 30,
        f"a write of 4 MiB gave {output!r} after {seconds:.1f} s",
    )


@register_case()
def handshake_after_reader_disconnects():
    """A reader queues 512 reads of 1 MiB at 10 MiB/s, sends NBD_CMD_DISC and exits."""
    cluster = DevCluster()
    cluster.create_volume()
    cluster.run_cli("volume set disk --bandwidth 10MiB")
    reader = cluster.connect_client()
    requests = [reader.encode_request(READ, index * MIB, MIB) for index in range(512)]
    reader.socket.sendall(b"".join(requests))
    time.sleep(0.5)
    reader.disconnect()
    reader.close()
    start_time = time.monotonic()
    outcome = cluster.try_write_block("node1", "disk@guest", 70)
    seconds = time.monotonic() - start_time
    check_promise(
        seconds < 10, f"a new guest's write gave {outcome} in {seconds:.1f} s"
    )


@register_case()
def new_connections_after_restart():
    """A node with 128 TCP clients restarts. The clients' host drops incoming SYNs."""
    # Without TIME-WAIT, the node's SYNs start at once and not after a minute.
    Path("/proc/sys/net/ipv4/tcp_max_tw_buckets").write_text("0")
    cluster = DevCluster()
    cluster.create_volume()
    address = cluster.get_tcp_address("node1")
    set_firewall_rules(f"tcp sport {address[1]} tcp flags syn / syn,ack drop")
    clients = [NbdClient(address, "disk") for _ in range(128)]
    time.sleep(1)
    cluster.restart_nodes("node1")
    for client in clients:
        client.close()
    time.sleep(3)
    outcomes = collections.Counter()
    for _ in range(3000):
        try:
            with NbdClient(address, "disk", 5):
                outcomes["done"] += 1
        except OSError as error:
            outcomes[repr(error)] += 1
    check_promise(list(outcomes) == ["done"], f"new connections gave {dict(outcomes)}")


@register_case(core_count=2)
def guest_beside_limited_volumes():
    """fio reads 4 MiB at a time from 64 volumes, each limited to 2 MiB/s."""
    cluster = DevCluster()
    cluster.create_volume()
    command = shlex.split(
        "fio --ioengine=nbd --thread --time_based --runtime=90 --rw=read --bs=4M --iodepth=8"
    )
    for index in range(64):
        cluster.create_volume(f"other{index}")
        cluster.run_cli(f"volume set other{index} --bandwidth 2MiB")
        uri = cluster.get_uri("node1", f"other{index}")
        command += [f"--name=other{index}", f"--uri={uri}"]
    start_process(*command, log_name="fio")
    time.sleep(15)
    log_message(cluster.get_metrics("node1")["qvol_nbd_request_memory_bytes"])
    seconds = measure_burst(cluster, "disk", 48, "4M", "-w", "--pattern=1")
    check_promise(seconds < 30, f"48 writes of 4 MiB took {seconds:.1f} s")


@register_case("same_volume", "other_volumes", core_count=2)
def guest_beside_paused_reader(variant):
    """fio reads 4 MiB at a time on many connections, and gets SIGSTOP."""
    cluster = DevCluster()
    cluster.create_volume(size="4MiB")
    cluster.fill_volume("node1", 4)
    names = ["disk"] * 48
    if variant != "same_volume":
        names = [f"other{index}" for index in range(120)]
        for name in names:
            cluster.create_volume(name, size="4MiB")
            cluster.fill_volume("node1", 4, name)
    command = shlex.split(
        "fio --ioengine=nbd --thread --bs=4M --iodepth=4 --rw=read --time_based --runtime=120"
    )
    for name in names:
        command += [f"--name={name}", f"--uri={cluster.get_uri('node1', name)}"]
    guest = QemuIo(cluster.get_qemu_arguments("--node node1"))
    assert is_successful(guest.run_io("write 0 4M"))
    reader = start_process(*command, log_name="fio")
    time.sleep(15)
    reader.send_signal(signal.SIGSTOP)
    time.sleep(30)
    log_message(cluster.get_metrics("node1")["qvol_nbd_request_memory_bytes"])
    output = guest.run_io("write 0 4M", 60)
    check_promise(is_successful(output), f"a write of 4 MiB gave {output!r}")


def start_reader(cluster, connection_count, request_size):
    command = (
        "fio --name=read --ioengine=nbd --thread --rw=read --time_based --runtime=150"
    )
    options = f"--numjobs={connection_count} --bs={request_size}"
    uri = cluster.get_uri("node1")
    return start_process(
        *shlex.split(f"{command} {options}"), f"--uri={uri}", log_name="fio"
    )


@register_case("8x32M", "40x4M")
def guest_behind_limited_reader(variant):
    """fio reads the guest's volume, which is limited to 100 MiB/s."""
    cluster = DevCluster()
    cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 32)
    cluster.run_cli("volume set disk --bandwidth 100MiB")
    disk = cluster.get_qemu_arguments("--node node1")[1]
    start_reader(cluster, *variant.split("x"))
    time.sleep(6)
    command = shlex.split("qemu-img bench -w --pattern=1 -c 32 -d 32 -s 64k")
    start_time = time.monotonic()
    result = run_command(*command, "--image-opts", disk, check=False, timeout=100)
    seconds = time.monotonic() - start_time
    assert not result.returncode, result.text
    check_promise(seconds < 30, f"32 concurrent writes of 64 KiB took {seconds:.1f} s")


@register_case()
def idle_tcp_guest_after_restart_and_outage():
    """The node restarts. Later the idle guest's network fails for 15 s, and recovers."""
    fin_timeout = 8
    Path("/proc/sys/net/ipv4/tcp_fin_timeout").write_text(str(fin_timeout))
    cluster = DevCluster()
    cluster.create_volume()
    guest = Qemu(cluster.get_qemu_arguments("--node node1 --tcp"))
    guest.complete_io("aio_write 0 4k")
    time.sleep(1)
    cluster.restart_nodes("node1")
    time.sleep(fin_timeout + 10)
    port = cluster.get_tcp_address("node1")[1]
    set_firewall_rules(f"tcp dport {port} drop", f"tcp sport {port} drop")
    time.sleep(15)
    set_firewall_rules()
    time.sleep(8)
    outcome = cluster.try_write_block("node2", timeout=8)
    output = guest.run_io("aio_write 0 4k")
    check_promise(
        outcome != "done" and is_successful(output),
        f"a rival's write gave {outcome}, and the guest's {output!r}",
    )


@register_case()
def tcp_client_outlasts_short_outage():
    """The client's network fails for 22 s, which is less than the documented 40 s."""
    run_command("ip", "link", "set", "lo", "mtu", "1500")
    cluster = DevCluster()
    cluster.create_volume()
    cluster.fill_volume("node1", 4)
    address = cluster.get_tcp_address("node1")
    client = NbdClient(address, "disk@guest")
    client.write_block(0)
    client.send_request(READ, 0, MIB)
    time.sleep(1)
    set_firewall_rules(f"tcp dport {address[1]} drop", f"tcp sport {address[1]} drop")
    for _ in range(22):
        time.sleep(1)
        log_message(run_command("ss", "-Htno", f"sport = :{address[1]}").text)
    set_firewall_rules()
    time.sleep(3)
    outcome = client.try_write_block(0)
    check_promise(outcome == "done", f"a write after the outage gave {outcome}")
