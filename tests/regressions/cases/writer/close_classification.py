"""TCP destinations whose last FIN or reset does not show whether they still run."""

import contextlib
import socket
import threading
import time

from cases.writer.fence_timing import check_write_succeeds
from cases.writer.migration_faults import (
    INCOMING,
    check_fence,
    get_arguments,
    migrate_guest,
    run_migration,
    start_cluster,
    start_guest,
)
from cases.writer.reset_destinations import (
    reset_connections,
    start_source,
    start_writer,
)
from harness.processes import run_command, start_process
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case


def start_proxy():
    """Forwards connections to node2. Returns the port and the list of open sockets."""
    listener, sockets = socket.create_server(("127.88.0.2", 0)), []

    def forward_bytes(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def accept_connections():
        while True:
            pair = listener.accept()[0], socket.create_connection(("127.88.0.2", 10809))
            sockets.extend(pair)
            for ends in (pair, pair[::-1]):
                threading.Thread(target=forward_bytes, args=ends, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1], sockets


@register_case("proxy_close", "reset_probe", "reset", "control")
def running_destination_appears_closed(variant):
    """A proxy closes the connection, or a reader at the same address disconnects after the reset."""
    cluster = start_cluster()
    source = start_source(cluster)
    arguments = get_arguments(cluster, "node2", "tcp")
    port, sockets = start_proxy()
    if not variant.startswith("reset"):
        arguments = [argument.replace("10809", str(port)) for argument in arguments]
    guest = Qemu(arguments, INCOMING)
    time.sleep(1)
    if variant == "proxy_close":
        assert len(sockets) == 2
        for connection in sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
    elif variant.startswith("reset"):
        reset_connections(2)
    if variant == "reset_probe":
        start_guest(cluster, "node2", "tcp").quit_process()
    time.sleep(2)
    cluster.run_cli("volume handover disk")
    successor = start_writer(cluster, "node1", 2)
    run_migration(source, guest)
    source.quit_process()
    time.sleep(1)
    check_fence(cluster, guest, successor)


@register_case()
def source_exits_right_after_reset():
    """A race: the controller has yet to learn how the destination's connection ended."""
    cluster = start_cluster()
    source = start_source(cluster)
    guest = start_guest(cluster, "node2", "tcp", *INCOMING)
    time.sleep(2)
    run_migration(source, guest)
    run_command("ss", "-K", "-t", "dst 127.88.0.2:10809")
    source.quit_process()
    time.sleep(3)
    rival = start_guest(cluster, "node3", "tcp", client_id="rival")
    rival_output = rival.run_io("aio_write -P 2 1M 4k")
    rival.quit_process()
    guest_output = guest.run_io("aio_write -P 3 1M 4k")
    check_promise(
        is_successful(rival_output) != is_successful(guest_output),
        f"expected exactly one successful write: {rival_output=}, {guest_output=}",
    )


@register_case()
def guest_restarts_after_reader_is_killed():
    """A reader with the guest's options dies with unread replies, so its kernel sends a reset."""
    cluster = start_cluster()
    source = start_source(cluster)
    options = get_arguments(cluster, "node2", "tcp")[1]
    command = ["qemu-img", "bench", "-c", "100000000", "-d", "64", "--image-opts"]
    reader = start_process(*command, options, log_name="reader")
    time.sleep(2)
    assert reader.poll() is None
    reader.kill()
    reader.wait()
    time.sleep(2)
    source.complete_io("aio_write 1M 4k")
    source.quit_process()
    time.sleep(5)
    guest = start_writer(cluster, "node4", 2)
    check_write_succeeds(cluster, migrate_guest(cluster, guest, "node2", "tcp"))
