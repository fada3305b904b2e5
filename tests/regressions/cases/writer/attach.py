"""`qvol attach` keeps the only connection of a guest that cannot reconnect, as under libvirt before 9.2."""

import re
import time

from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case, require_condition


def start_guest(cluster, frontend, client_id, extra_arguments=("-S",)):
    path, process = cluster.start_frontend(frontend, "--volume", "disk")
    arguments = cluster.get_qemu_arguments(f"--socket {path} --client-id {client_id}")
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
    source, _ = start_guest(cluster, "old", "guest", [])
    source.complete_io("aio_write -P 1 1M 4k")
    uri = f"unix:{cluster.directory}/migration.sock"
    destination, _ = start_guest(cluster, "new", "guest", ["-incoming", uri])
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
    old, frontend = start_guest(cluster, "old", "guest")
    old.complete_io("aio_write -P 1 1M 4k")
    frontend.kill()
    frontend.wait()
    old.kill_process()
    check_guest(start_guest(cluster, "new", "guest")[0])


@register_case()
def unfence_before_first_write():
    cluster = start_cluster()
    old = Qemu(cluster.get_qemu_arguments("--node node1 --tcp"))
    old.complete_io("aio_write -P 1 1M 4k")
    old.kill_process()
    cluster.run_cli("volume handover disk")
    new, _ = start_guest(cluster, "new", "new-guest")
    run_command(
        *cluster.build_command("volume unfence disk"),
        *cluster.show_volume()["fenced_clients"],
    )
    check_guest(new)


@register_case()
def handover_to_connected_guest():
    cluster = start_cluster()
    start_guest(cluster, "old", "old-guest")[0].complete_io("aio_write -P 1 1M 4k")
    new, _ = start_guest(cluster, "new", "new-guest")
    client = next(
        it
        for it in cluster.show_volume()["connected_clients"]
        if it.startswith("new-guest")
    )
    run_command(*cluster.build_command("volume handover disk --client"), client)
    check_guest(new)
