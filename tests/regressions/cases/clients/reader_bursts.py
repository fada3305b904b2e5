"""A short burst of reader processes must not stall a rate-limited guest after it has ended."""

import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE
from harness.processes import start_process
from harness.verdicts import check_promise, register_case


@register_case("64x64x64")
def guest_reads_after_reader_burst(variant):
    """`variant` has the count of fio processes that read 4 blocks each, and the guest's read and write depths."""
    process_count, read_depth, write_depth = map(int, variant.split("x"))
    cluster = DevCluster()
    cluster.create_volume(size="32MiB")
    cluster.fill_volume("node1", 32)
    cluster.run_cli("volume set disk --iops 100")
    guest = cluster.connect_client("node1", "disk@guest", 60)
    guest.write_block(0)
    pending, max_seconds, fio, burst_seconds = {}, 0, None, None

    def send_request(command):
        offset = guest.last_cookie % 4096 * BLOCK_SIZE
        request = (READ, offset, BLOCK_SIZE)
        if command == WRITE:
            request = (WRITE, 16 * MIB + offset, b"w" * BLOCK_SIZE)
        pending[guest.send_request(*request)] = (command, time.monotonic())

    for command in [READ] * read_depth + [WRITE] * write_depth:
        send_request(command)
    start_time = time.monotonic()
    while (now := time.monotonic()) < start_time + 45:
        if process_count and not fio and now > start_time + 2:
            fio = start_process(
                *["fio", "--name=burst", "--ioengine=nbd", "--rw=read", "--bs=4k"],
                *["--io_size=16k", f"--numjobs={process_count}"],
                f"--uri={cluster.get_uri('node1')}",
                log_name="fio",
            )
        if fio and burst_seconds is None and fio.poll() is not None:
            assert fio.returncode == 0
            burst_seconds = round(now - start_time - 2, 1)
        reply = guest.receive_reply()
        assert not reply.errno
        oldest_time = min(send_time for _, send_time in pending.values())
        max_seconds = max(max_seconds, time.monotonic() - oldest_time)
        send_request(pending.pop(reply.cookie)[0])
    check_promise(max_seconds < 30, f"{max_seconds=:.1f}, {burst_seconds=}")
