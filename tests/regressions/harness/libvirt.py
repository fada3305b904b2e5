"""Hosts that run a qvol node and libvirtd, and a Linux guest that verifies files on ext4.

Each host has its own mount, pid and UTS namespaces and its own boot id. QEMU runs as root under TCG,
without systemd or AppArmor.
"""

import os
import re
import shutil
import signal
import socket
import tempfile
import uuid
from pathlib import Path

from .processes import (
    create_directory,
    get_program,
    read_log,
    run_command,
    start_process,
)
from .verdicts import check_promise, require_condition, wait_until

HOOK = Path(__file__).resolve().parents[3] / "packaging/libvirt-hook"
HOOK_PATH = "etc/libvirt/hooks/qemu.d/qvol"
SOCKET_PATH = "/run/qvol/nbd.sock"
SEARCH_PATH = "PATH=/usr/sbin:/usr/bin"
STATIC_FILES = {
    "etc/passwd": "root:x:0:0::/root:/bin/sh\nlibvirt-qemu:x:64055:64055::/:/bin/false\n",
    "etc/group": "root:x:0:\nlibvirt-qemu:x:64055:\nkvm:x:64056:\n",
    "etc/libvirt/qemu.conf": """user = "root"
group = "root"
security_driver = "none"
cgroup_controllers = []
namespaces = []
stdio_handler = "file"
remember_owner = 0
dynamic_ownership = 0
max_core = 0
""",
    # With a multiple of 256 KiB, a migration under QEMU 7.2's TCG loses writes to guest memory, and
    # libvirt rounds the size to 1 MiB.
    "usr/bin/emulator": """#!/bin/sh
for argument; do
  shift
  case $argument in
  192 | size=196608k) argument=size=196616k ;;
  *'"size":201326592'*) argument=${argument%%201326592*}201334784${argument#*201326592} ;;
  esac
  set -- "$@" "$argument"
done
exec /usr/bin/qemu-system-x86_64 "$@"
""",
}
DOMAIN = """<domain type='qemu'>
<name>{name}</name><uuid>{uuid}</uuid><memory unit='MiB'>192</memory><features><acpi/></features>
<os>
  <type arch='x86_64' machine='pc'>hvm</type>
  <kernel>{directory}/kernel</kernel><initrd>{directory}/initramfs</initrd>
  <cmdline>console=ttyS0 quiet panic=-1 no_timer_check</cmdline>
</os>
<on_reboot>destroy</on_reboot>
<devices>
  <emulator>/usr/bin/emulator</emulator>
  {disks}
  <serial type='unix'>
    <source mode='bind' path='/run/{name}.console'/><log file='/var/log/{name}.console' append='on'/>
  </serial>
  <controller type='usb' model='none'/><memballoon model='none'/>
</devices>
</domain>
"""
BOOT_SCRIPT = """set -e
mount -t overlay overlay -o lowerdir={lower},upperdir=upper,workdir=work root
mount -t proc proc root/proc
mount --bind boot_id root/proc/sys/kernel/random/boot_id
mount -t sysfs -o ro sysfs root/sys
mount -t tmpfs tmpfs root/run
mount -t tmpfs tmpfs root/dev
cp -a /dev/null /dev/zero /dev/random /dev/urandom root/dev/
mount --bind {shared} root{shared}
mount --bind {program} root/usr/bin/qvol
mkdir root/run/qvol
hostname {name}
exec env -i {search_path} chroot root sh /init
"""


class Host:
    """Runs the node `name` of `cluster`. It has only a host certificate, as a joined host does.

    With `has_frontend`, guests connect to a `qvol attach`, and otherwise to the node.
    """

    def __init__(self, cluster, name, suite, has_frontend):
        self.cluster, self.name, self.directory = cluster, name, create_directory()
        self.lower_directory = Path(get_program("QVOL_LIBVIRT")) / suite
        self.upper_directory = self.directory / "upper"
        self.uri = f"qemu+unix:///system?socket={self.directory}/libvirt-sock"
        node, shared = cluster.nodes[name], tempfile.gettempdir()
        for path in ("proc", "sys", "dev", "run", "root", "var/log", f".{shared}"):
            (self.upper_directory / path).mkdir(parents=True, exist_ok=True)
        for path in ("work", "root"):
            (self.directory / path).mkdir()
        serve = f"ln -s {node.nbd_socket} {SOCKET_PATH}"
        if has_frontend:
            serve = f"qvol attach --socket {SOCKET_PATH} --node {name} &"
        files = {
            **STATIC_FILES,
            "usr/bin/qvol": "",
            HOOK_PATH: HOOK.read_text(),
            "etc/hosts": f"127.0.0.1 localhost {name}\n",
            "etc/machine-id": f"{uuid.uuid4().hex}\n",
            "etc/qvol/qvol.toml": cluster.config_path.read_text(),
            "etc/libvirt/libvirtd.conf": f"""host_uuid = "{uuid.uuid4()}"
unix_sock_dir = "{self.directory}"
auth_unix_rw = "none"
auth_unix_ro = "none"
""",
            # As under systemd, the socket listens before libvirtd starts.
            "init": f"""qvol {" ".join(map(str, node.arguments))} &
{serve}
until qemu-img info 'nbd+unix:///disk?socket={SOCKET_PATH}' >/dev/null 2>&1; do sleep 0.1; done
libvirtd &
wait
""",
        }
        for path, text in files.items():
            (self.upper_directory / path).parent.mkdir(parents=True, exist_ok=True)
            (self.upper_directory / path).write_text(text)
            (self.upper_directory / path).chmod(0o755)
        shutil.copytree(
            node.arguments[-1], self.upper_directory / "etc/qvol/credentials/host"
        )

    def start_boot(self):
        (self.directory / "boot_id").write_text(f"{uuid.uuid4()}\n")
        script = BOOT_SCRIPT.format(
            lower=self.lower_directory,
            shared=tempfile.gettempdir(),
            program=self.cluster.program,
            name=self.name,
            search_path=SEARCH_PATH,
        )
        self.process = start_process(
            *(
                "unshare",
                "--mount",
                "--pid",
                "--uts",
                "--kill-child",
                "sh",
                "-c",
                script,
            ),
            cwd=self.directory,
            log_name=self.name,
        )

    def wait_for_libvirtd(self):
        def is_ready():
            assert self.process.poll() is None, read_log(self.name)[-1000:]
            return self.get_init_pid() and not self.try_virsh("version").returncode

        require_condition(is_ready, 60, f"libvirtd on {self.name}")

    def get_init_pid(self):
        pid = self.process.pid
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().strip()

    def get_path(self, path):
        """Returns the path at which this process sees the running host's `path`."""
        return Path(f"/proc/{self.get_init_pid()}/root/{path}")

    def cut_power(self):
        os.kill(int(self.get_init_pid()), signal.SIGKILL)
        self.process.wait()

    def kill_qemu(self):
        pid = self.get_path("run/libvirt/qemu/vm.pid").read_text().strip()
        run_command(
            "nsenter", "--target", self.get_init_pid(), "--pid", "kill", "-KILL", pid
        )

    def build_virsh_command(self, command):
        return [
            *("nsenter", "--target", self.get_init_pid(), "--mount", "--pid", "--root"),
            *("env", "-i", SEARCH_PATH, "virsh", "--quiet", "--connect", self.uri),
            *command.split(),
        ]

    def try_virsh(self, command):
        return run_command(*self.build_virsh_command(command), check=False)

    def run_virsh(self, command):
        """Returns the command's output. Every command of a case is one that must work."""
        result = self.try_virsh(command)
        check_promise(
            result.returncode == 0,
            f"{self.name}: virsh {command} gave {result.text[:300]!r}",
        )
        return result.text

    def check_virsh_fails(self, command, expected_text):
        result = self.try_virsh(command)
        check_promise(
            result.returncode != 0 and expected_text in result.text,
            f"{self.name}: virsh {command} gave {result.text!r}",
        )

    def list_exports(self, options=""):
        xml = self.run_virsh(f"dumpxml vm {options}")
        return re.findall(r"protocol='nbd' name='(.*?)'", xml)

    def read_console(self, name):
        path = self.upper_directory / f"var/log/{name}.console"
        return path.read_text(errors="replace") if path.exists() else ""

    def wait_for_progress(self, name="vm"):
        wait_for_iterations(
            lambda: self.read_console(name), f"the guest on {self.name}"
        )

    def shut_down_guest(self):
        """Lets the guest unmount its file system and power off."""
        with socket.socket(socket.AF_UNIX) as console:
            console.connect(str(self.get_path("run/vm.console")))
            console.sendall(b"\n")
            wait_until(lambda: "vm" not in self.run_virsh("list --name"), 60, 1)
        text = self.read_console("vm")
        check_promise("guest finished" in text, f"the guest printed {text[-60:]!r}")


def wait_for_iterations(read_console, description):
    """Waits until the guest has written and verified a few more files."""
    expected_count = read_console().count("verified") + 5

    def has_progressed():
        console = read_console()
        return "guest failed" in console or console.count("verified") >= expected_count

    is_running = wait_until(has_progressed, 90)
    console = read_console()
    check_promise(
        is_running and "guest failed" not in console,
        f"{description} printed {console[-60:]!r}",
    )


def create_image():
    path = create_directory() / "image"
    run_command("mke2fs", "-q", "-t", "ext4", path, "64M")
    return path


def check_file_system(uri):
    """Checks the ext4 that the guest has left at its shutdown."""
    path = create_directory() / "image"
    run_command("nbdcopy", uri, path)
    result = run_command("e2fsck", "-fn", path, check=False)
    checksums = run_command("debugfs", "-R", "cat /checksums", path).stdout
    check_promise(
        result.returncode == 0 and "/mnt/file0" in checksums,
        f"e2fsck returned {result.returncode}, and {checksums[:50]=}",
    )


def boot_hosts(*hosts):
    for host in hosts:
        host.start_boot()
    for host in hosts:
        host.wait_for_libvirtd()


def write_domain(name, disks):
    """Returns the path of a domain's XML, with the `<disk>` elements `disks`."""
    directory, guest_directory = (
        create_directory(),
        Path(get_program("QVOL_QEMU")).parent,
    )
    for file_name in ("kernel", "initramfs"):
        shutil.copy(guest_directory / file_name, directory)
    path = directory / "domain.xml"
    path.write_text(
        DOMAIN.format(name=name, uuid=uuid.uuid4(), directory=directory, disks=disks)
    )
    return path
