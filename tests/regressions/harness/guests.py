"""Guests with the options that qvol prints, on nodes that look like separate machines."""

import contextlib
import re
import uuid

from .dev_cluster import DevCluster
from .nbd_client import HandshakeRefused, NbdClient
from .processes import create_directory, run_command
from .qemu import Qemu, is_successful
from .verdicts import check_promise, require_condition

TRANSPORTS = ("unix", "tcp")
INCOMING = ("-incoming", "defer")
NBD_PORT = 10809
# How long a write waits for a writer whose frontend does not answer.
SHORT_WRITER_WAIT = {"writer_wait": "3s"}


def get_host(node):
    """Returns the address of the node's TCP listener, which is also that of its TCP clients."""
    return f"127.88.0.{node.removeprefix('node')}"


def start_cluster(node_count=4, settings=None, program="QVOL"):
    """The volume `disk` is on the first three nodes."""
    settings = dict(settings or {})
    for node in (f"node{index + 1}" for index in range(node_count)):
        run_command("ip", "address", "add", f"{get_host(node)}/32", "dev", "lo")
        settings[f"{node}.nbd_listen"] = f"{get_host(node)}:{NBD_PORT}"
    cluster = DevCluster(node_count, settings, program=program)
    cluster.create_volume()
    return cluster


def change_boot_id(cluster, node):
    """From its next start, the node and its Unix clients belong to a boot of their own."""
    path = cluster.directory / f"{node}.boot_id"
    if not path.exists():
        script = f'mount --bind {path} /proc/sys/kernel/random/boot_id && exec "$@"'
        prefix = ("unshare", "-m", "sh", "-c", script, "sh")
        cluster.nodes[node].command_prefix = prefix + cluster.nodes[node].command_prefix
    path.write_text(f"{uuid.uuid4()}\n")


def reset_connections(node):
    """Resets the node's TCP clients. An idle QEMU reconnects only at its next request."""
    run_command("ss", "-K", "-t", f"dst {get_host(node)}:{NBD_PORT}")


def get_arguments(cluster, node, transport, command="uri disk"):
    """Runs `qvol volume COMMAND`, and returns the QEMU options that it prints."""
    options = f"--node {node}" + " --tcp" * (transport == "tcp")
    return cluster.read_json(f"volume {command} {options}")["qemu_arguments"]


def get_export(arguments):
    return re.search(r"export=([^,]+)", arguments[1])[1]


def declare_migration(cluster, source, node, transport):
    """Returns the destination's QEMU options."""
    command = f"migrate disk --from {get_export(source.disk_arguments)}"
    return get_arguments(cluster, node, transport, command)


def start_guest(cluster, node, transport):
    return Qemu(get_arguments(cluster, node, transport), ())


def start_destination(cluster, source, node, transport):
    return Qemu(declare_migration(cluster, source, node, transport), INCOMING)


def start_transfer(source, destination):
    uri = f"unix:{create_directory()}/migration"
    destination.execute_command("migrate-incoming", uri=uri)
    source.execute_command("migrate", uri=uri)


def wait_until_running(guest):
    require_condition(
        lambda: guest.execute_command("query-status")["running"],
        30,
        "the switchover",
        0.02,
    )


def run_migration(source, destination):
    start_transfer(source, destination)
    wait_until_running(destination)


def migrate_guest(cluster, source, node, transport):
    destination = start_destination(cluster, source, node, transport)
    run_migration(source, destination)
    source.quit_process()
    return destination


def try_handshake(cluster, node, transport, export):
    """Returns the server's refusal, or "admitted"."""
    is_tcp = transport == "tcp"
    address = (
        cluster.get_tcp_address(node) if is_tcp else cluster.nodes[node].nbd_socket
    )
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(NbdClient(address, export))
        except HandshakeRefused as error:
            return str(error)
    return "admitted"


def check_refusal(cluster, node, transport, export, expected_text="in use"):
    outcome = try_handshake(cluster, node, transport, export)
    check_promise(
        expected_text in outcome, f"a handshake for {export} on {node} gave {outcome!r}"
    )


def check_io(guest, *commands):
    for command in commands:
        output = guest.run_io(command)
        check_promise(is_successful(output), f"the guest's {command} gave {output!r}")


def check_write_fails(guest, timeout=3):
    """An open connection gets EPERM. If QEMU has to reconnect, it is refused, and the write waits."""
    output = guest.run_io("aio_write -P 99 0 4k", timeout)
    check_promise(
        "not permitted" in output or output == "timeout",
        f"the fenced guest's write gave {output!r}",
    )
    return output
