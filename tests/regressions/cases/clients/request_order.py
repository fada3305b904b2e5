"""The order in which a node starts large reads and WRITE_ZEROES requests."""

import errno
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import FLAG_NO_HOLE, READ, WRITE_ZEROES, NbdClient
from harness.processes import start_process
from harness.qemu import QemuIo, is_successful
from harness.verdicts import check_promise, register_case


@register_case("160x1Mx4Mxread", "48x4Mx16Mxread", "48x4Mx16Mxrandwrite")
def large_read_beside_many_clients(variant):
    """`variant` has fio's connection count and request size, the guest's request size and fio's mode."""
    job_count, job_size, guest_size, mode = variant.split("x")
    cluster = DevCluster()
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    cluster.run_cli("volume set disk --bandwidth 200MiB")
    guest = QemuIo(cluster.get_qemu_arguments("--node node1"))
    assert is_successful(guest.run_io("read 0 4M"))
    command = f"fio --name=read --ioengine=nbd --thread --bs={job_size} --rw={mode} --time_based --runtime=60"
    arguments = [f"--numjobs={job_count}", f"--uri={cluster.get_uri('node1')}"]
    start_process(*command.split(), *arguments, log_name="fio")
    time.sleep(10)
    start_time = time.monotonic()
    output = guest.run_io(f"read 0 {guest_size}", 40)
    seconds = time.monotonic() - start_time
    check_promise(
        is_successful(output) and seconds < 30,
        f"a read of {guest_size} gave {output!r} after {seconds:.1f} s",
    )


@register_case()
def small_reads_behind_large_reads():
    """fio reads 32 MiB at a time from the guest's volume, which is limited to 100 MiB/s."""
    cluster = DevCluster()
    cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 32)
    cluster.run_cli("volume set disk --bandwidth 100MiB")
    guest = cluster.connect_client("node1", "disk@guest", 60)
    command = "fio --name=read --ioengine=nbd --thread --numjobs=8 --bs=32M --rw=read --time_based --runtime=60"
    start_process(*command.split(), f"--uri={cluster.get_uri('node1')}", log_name="fio")
    time.sleep(6)
    start_time = time.monotonic()
    guest.complete_requests([(READ, index * MIB, 64 << 10) for index in range(32)], 32)
    seconds = time.monotonic() - start_time
    check_promise(seconds < 30, f"32 concurrent reads of 64 KiB took {seconds:.1f} s")


@register_case()
def rival_sends_staggered_write_zeroes():
    """Eight TCP requests wait together for `writer_wait`, which is 20 s, from the first one's arrival."""
    cluster, waits = DevCluster(), []
    cluster.create_volume()
    writer = cluster.connect_client("node1", "disk@writer")
    writer.write_block(0)
    rival = NbdClient(cluster.get_tcp_address("node2"), "disk@rival", 60)
    start_time = time.monotonic()
    for index in range(8):
        rival.send_request(WRITE_ZEROES, index * 2 * MIB, 2 * MIB, FLAG_NO_HOLE)
        time.sleep(index % 2)
    for _ in range(8):
        assert rival.receive_reply().errno == errno.EPERM
        waits.append(round(time.monotonic() - start_time, 1))
        check_promise(19.5 < waits[-1] < 30, f"the EPERMs came after {waits} s")


@register_case("tcp", "unix")
def rival_sends_several_write_zeroes(transport):
    """`writer_wait` is 20 s. The Unix socket is the control."""
    cluster = DevCluster()
    cluster.create_volume()
    writer = cluster.connect_client("node1", "disk@writer")
    writer.write_block(0)
    node = cluster.nodes["node2"]
    address = (
        cluster.get_tcp_address("node2") if transport == "tcp" else node.nbd_socket
    )
    rival = NbdClient(address, "disk@rival", 60)
    start_time = time.monotonic()
    replies = rival.run_requests(
        [(WRITE_ZEROES, index * 2 * MIB, 2 * MIB, FLAG_NO_HOLE) for index in range(2)]
    )
    seconds = time.monotonic() - start_time
    assert all(reply.errno == errno.EPERM for reply in replies), replies
    check_promise(seconds < 30, f"the last EPERM came after {seconds:.1f} s")
