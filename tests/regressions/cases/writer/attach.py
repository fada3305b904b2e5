"""`qvol attach` keeps the only connection of a guest that cannot reconnect, as under libvirt before 9.2."""

import re
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.guests import get_export
from harness.nbd_client import NbdClient
from harness.processes import run_command
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case, require_condition


def start_guest(cluster, frontend, command="uri disk", extra_arguments=("-S",)):
    """`qvol volume COMMAND` prints its options."""
    path, process = cluster.start_frontend(frontend, "--volume", "disk")
    arguments = cluster.read_json(f"volume {command} --socket {path}")["qemu_arguments"]
    arguments = [
        re.sub(r",(reconnect-delay|open-timeout)=\d+", "", it) for it in arguments
    ]
    return Qemu(arguments, extra_arguments), process


def start_cluster():
    cluster = DevCluster()
    cluster.create_volume()
    return cluster


def check_guest(guest):
    time.sleep(2)
    guest.complete_io("aio_read -P 1 1M 4k")
    outputs = [guest.run_io("aio_write -P 2 1M 4k")]
    time.sleep(5)
    outputs += [
        guest.run_io("aio_write -P 2 1M 4k"),
        guest.run_io("aio_read -P 2 1M 4k"),
    ]
    check_promise(
        all(map(is_successful, outputs)),
        f"the first write, and a write and a read 5 s later, gave {outputs}",
    )


@register_case()
def killed_migration_source():
    cluster = start_cluster()
    source, _ = start_guest(cluster, "old", extra_arguments=[])
    source.complete_io("aio_write -P 1 1M 4k")
    uri = f"unix:{cluster.directory}/migration.sock"
    command = f"migrate disk --from {get_export(source.disk_arguments)}"
    destination, _ = start_guest(cluster, "new", command, ["-incoming", uri])
    source.execute_command("migrate", uri=uri)
    require_condition(
        lambda: destination.execute_command("query-status")["running"],
        30,
        "the migration",
    )
    source.kill_process()
    check_guest(destination)


@register_case()
def restart_with_other_socket():
    cluster = start_cluster()
    old, frontend = start_guest(cluster, "old")
    old.complete_io("aio_write -P 1 1M 4k")
    frontend.kill()
    frontend.wait()
    old.kill_process()
    check_guest(start_guest(cluster, "new")[0])


@register_case()
def unfence_before_first_write():
    cluster = start_cluster()
    old = NbdClient(cluster.get_tcp_address("node1"), "disk@tool")
    old.write(MIB, b"\1" * 4096)
    old.close()
    new, _ = start_guest(cluster, "new", "handover disk")
    run_command(
        *cluster.build_command("volume unfence disk"),
        *cluster.show_volume()["fenced_clients"],
    )
    check_guest(new)


@register_case()
def handover_beside_connected_guest():
    cluster = start_cluster()
    start_guest(cluster, "old")[0].complete_io("aio_write -P 1 1M 4k")
    check_guest(start_guest(cluster, "new", "handover disk")[0])
