"""A node runs in a container, and serves guests outside it through its Unix socket."""

import os
import signal
import time
import uuid
from pathlib import Path

from harness.cluster import get_program, is_listening
from harness.guests import (
    check_io,
    check_refusal,
    get_export,
    start_cluster,
    start_guest,
    try_handshake,
)
from harness.processes import start_process
from harness.qemu import Qemu
from harness.verdicts import check_promise, register_case, require_condition


def start_container(cluster, has_own_boot_id):
    """systemd-nspawn and LXC mount a random boot id at each start. Docker does not."""
    script = 'exec "$@"'
    if has_own_boot_id:
        path = cluster.directory / f"{uuid.uuid4()}"
        path.write_text(f"{path.name}\n")
        script = f"mount --bind {path} /proc/sys/kernel/random/boot_id && {script}"
    unshare = ("unshare", "--pid", "--mount-proc", "--kill-child")
    cluster.start_nodes("node4", prefix=(*unshare, "sh", "-c", script, "sh"))


def stop_container(pid):
    os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGTERM)


def restart_container(cluster, has_own_boot_id):
    stop_container(cluster.nodes["node4"].pid)
    require_condition(lambda: not cluster.is_node_running("node4"), 20, "the exit")
    start_container(cluster, has_own_boot_id)


def start_site(program="QVOL", has_own_boot_id=False):
    cluster = start_cluster(program=program)
    cluster.stop_nodes("node4")
    start_container(cluster, has_own_boot_id)
    guest = start_guest(cluster, "node4", "unix")
    check_io(guest, "aio_write -P 1 0 4k")
    return cluster, guest, get_export(guest.disk_arguments)


@register_case()
def own_boot_id_ends_no_guest():
    """The guest is idle while its node has a container's boot id, which admits no outside client."""
    cluster, guest, export = start_site()
    restart_container(cluster, has_own_boot_id=True)
    check_refusal(cluster, "node1", "unix", export)
    check_refusal(cluster, "node4", "unix", export, "bind-mount the host's")
    restart_container(cluster, has_own_boot_id=False)
    check_io(guest, "aio_read -P 1 0 4k", "aio_write 0 4k")


@register_case()
def kernel_boot_id_after_upgrade():
    """The earlier release has recorded the idle guest under the container's boot id."""
    cluster, _, export = start_site("QVOL_011C162", has_own_boot_id=True)
    for node in ("node1", "node2", "node3"):
        cluster.upgrade_nodes(node)
    restart_container(cluster, has_own_boot_id=False)
    check_refusal(cluster, "node1", "unix", export)


@register_case()
def kernel_boot_id_after_upgrade_of_frontend():
    """As above for `qvol attach`. Its container then gets the host's file as a mount."""
    cluster = start_cluster()
    socket_path, own_path = cluster.directory / "vm.sock", cluster.directory / "boot_id"
    own_path.write_text(f"{uuid.uuid4()}\n")
    kernel_path = "/proc/sys/kernel/random/boot_id"

    def start_frontend(program, source_path):
        socket_path.unlink(missing_ok=True)
        script = f'mount --bind {source_path} {kernel_path} && exec "$@"'
        prefix = (
            "unshare",
            "--pid",
            "--mount-proc",
            "--kill-child",
            "sh",
            "-c",
            script,
        )
        _, *arguments = cluster.build_command(f"attach --socket {socket_path}")
        process = start_process(*prefix, "sh", get_program(program), *arguments)
        require_condition(lambda: is_listening(socket_path), 20, socket_path)
        return process

    frontend = start_frontend("QVOL_011C162", own_path)
    guest = Qemu(cluster.get_qemu_arguments(f"--socket {socket_path}"), ())
    check_io(guest, "aio_write -P 1 0 4k")
    stop_container(frontend.pid)
    frontend.wait(20)
    start_frontend("QVOL", kernel_path)
    time.sleep(3)
    check_refusal(cluster, "node1", "unix", get_export(guest.disk_arguments))


@register_case()
def guest_stops_after_container_restart():
    """The idle guest is killed, and starts again."""
    cluster, guest, export = start_site()
    restart_container(cluster, has_own_boot_id=False)
    guest.kill_process()
    time.sleep(3)
    outcome = try_handshake(cluster, "node4", "unix", export)
    check_promise(outcome == "admitted", f"the guest's next start gave {outcome!r}")
