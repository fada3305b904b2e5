"""Linux guests run through the changelog's upgrade steps, beside other load."""

import subprocess
import time
from pathlib import Path

from cases.upgrade.imports import ALL_PROGRAMS, wait_for_imports
from harness.deployment import Deployment
from harness.guest import Guest
from harness.libvirt import check_file_system, create_image, wait_for_iterations
from harness.processes import get_program, read_log, run_command, start_process
from harness.verdicts import check_promise, register_case, require_condition

QEMU_OPTIONS = "-accel tcg -nodefaults -display none -serial stdio -no-reboot -m 192"


class LinuxGuest:
    """Rewrites and verifies files on the ext4 of the volume `name`."""

    def __init__(self, name, disk_arguments):
        qemu = Path(get_program("QVOL_QEMU"))
        self.name = name
        self.process = start_process(
            qemu,
            *QEMU_OPTIONS.split(),
            *("-kernel", qemu.with_name("kernel")),
            *("-initrd", qemu.with_name("initramfs")),
            *("-append", "console=ttyS0 quiet panic=-1 no_timer_check"),
            *disk_arguments,
            stdin=subprocess.PIPE,
            log_name=name,
        )

    def wait_for_progress(self):
        wait_for_iterations(lambda: read_log(self.name), self.name)

    def shut_down(self):
        self.process.communicate(b"\n", timeout=60)
        console = read_log(self.name)
        check_promise(
            console.rfind("guest finished") > console.rfind("verified"),
            f"{self.name} printed {console[-60:]!r}",
        )


@register_case(*ALL_PROGRAMS, timeout=400, core_count=2)
def upgrade_by_the_changelog(release):
    """One guest uses its node's socket, and the other `qvol attach`."""
    cluster = Deployment(4, program=ALL_PROGRAMS[release])
    (cluster.directory / "credentials/host").symlink_to("../node4/credentials/host")
    frontend_path, frontend = cluster.start_frontend("frontend")
    sockets = {"direct": cluster.nodes["node4"].nbd_socket, "attached": frontend_path}
    for name in (*sockets, "load"):
        cluster.create_volume(name, size="64MiB")
    load = Guest(cluster.nodes["node1"].nbd_socket, "load", depth=16)

    def start_guest(name):
        arguments = cluster.get_qemu_arguments(f"--socket {sockets[name]}", name)
        return LinuxGuest(name, arguments)

    guests = []
    for name, path in sockets.items():
        run_command("nbdcopy", create_image(), f"nbd+unix:///{name}?socket={path}")
        guests.append(start_guest(name))
    for guest in guests:
        guest.wait_for_progress()

    cluster.program = get_program()
    result = cluster.try_cli("status")
    check_promise("another release" in result.text, f"status says {result.text!r}")
    frontend.terminate()
    frontend.wait()
    cluster.restart_nodes(*cluster.nodes)
    cluster.start_frontend("frontend")
    upgrade_time = time.monotonic()
    for guest in guests:
        guest.wait_for_progress()
    wait_for_imports(cluster)
    require_condition(lambda: not cluster.list_problem_kinds(), 60, "no problem")

    for guest in guests:
        cluster.run_cli(f"volume scrub {guest.name}")
        guest.wait_for_progress()
        guest.shut_down()
        check_file_system(cluster.get_uri("node3", guest.name))
    # With the options that this release prints.
    for guest in list(map(start_guest, sockets)):
        guest.wait_for_progress()
    load.check_service(upgrade_time, 30)
    defects = cluster.search_logs("damaged|stops voting|corrupt")
    check_promise(not defects, f"the nodes logged {defects}")
