"""A host that runs the package's units under systemd, on the machine `spare` of a RoutedCluster.

Its container has its own root directory, /dev, /etc, namespaces and cgroup. /usr, /sys and /proc/sys
are read-only, and of the distribution's units only the targets and the journal are visible.
"""

import os
import shlex
import shutil
from pathlib import Path

from .processes import cleanup_stack, create_directory, run_command, start_process
from .routed_cluster import build_namespace_prefix
from .verdicts import require_condition, wait_until

PACKAGING_DIRECTORY = Path(
    os.environ.get("QVOL_PACKAGING", Path(__file__).parents[3] / "packaging")
)
SYSTEMD_DIRECTORY = Path("/usr/lib/systemd")
BOOT_SCRIPT = r"""
set -e
mount --make-rprivate /
mount --bind "$1" "$1"
cd "$1"
mount -t overlay -o "ro,lowerdir=$1/package:/usr" overlay usr
mount --bind -o ro units usr/lib/systemd/system
mount --bind -o ro generators usr/lib/systemd/system-generators
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs dev
mount --bind run run
for device in "null 3" "zero 5" "full 7" "random 8" "urandom 9"; do mknod -m 666 "dev/${device% *}" c 1 "${device#* }"; done
mknod -m 666 dev/tty c 5 0
mkdir dev/pts dev/shm
mount -t devpts -o newinstance,ptmxmode=0666 devpts dev/pts
ln -s pts/ptmx dev/ptmx
pivot_root . old_root
umount --lazy /old_root
exec setpriv --bounding-set -sys_time,-sys_module,-sys_boot,-sys_rawio,-syslog,-audit_control,-audit_read \
    env -i container=other /usr/lib/systemd/systemd --unit=multi-user.target
"""


class SystemdHost:
    """Boots with the package installed. /etc/fstab mounts /disk at /var/lib/qvol with `nofail`."""

    def __init__(self, cluster):
        self.cluster, self.root, self.process = cluster, create_directory(), None
        self.root.chmod(0o755)
        self.socket_path = self.root / "run/qvol/nbd.sock"
        hierarchies = run_command(
            "findmnt", "-n", "-t", "cgroup2", "-o", "TARGET", check=False
        ).stdout.split()
        assert hierarchies, "the machine has no cgroup2 mount"
        lines = Path("/proc/self/cgroup").read_text().splitlines()
        own_cgroup = next(line[3:] for line in lines if line.startswith("0::"))
        self.cgroup = Path(f"{hierarchies[0]}{own_cgroup}/qvol-{os.urandom(6).hex()}")
        self.create_root()
        cleanup_stack.callback(self.power_off)
        self.boot_system()
        self.run_shell("sh /postinst configure")

    def create_root(self):
        root = self.root
        paths = "usr proc sys dev run tmp disk old_root units generators package/bin"
        for (
            path
        ) in f"{paths} etc/systemd/system var/lib var/tmp var/log/journal".split():
            (root / path).mkdir(parents=True)
        for name in ("bin", "sbin", "lib", "lib64"):
            (root / name).symlink_to(f"usr/{name}")
        shutil.copy(self.cluster.program, root / "package/bin/qvol")
        shutil.copy(PACKAGING_DIRECTORY / "debian/postinst", root)
        shutil.copy(
            SYSTEMD_DIRECTORY / "system-generators/systemd-fstab-generator",
            root / "generators",
        )
        for path in PACKAGING_DIRECTORY.glob("qvol*.s*"):
            shutil.copy(path, root / "units")
        for pattern in (
            "*.target",
            "systemd-journald.service",
            "systemd-journald.socket",
        ):
            for path in SYSTEMD_DIRECTORY.glob(f"system/{pattern}"):
                shutil.copy(path, root / "units", follow_symlinks=False)
        (root / "units/sysinit.target.wants").mkdir()
        (root / "units/sysinit.target.wants/systemd-journald.service").symlink_to(
            "../systemd-journald.service"
        )
        files = {
            "passwd": "root:x:0:0::/:/bin/sh",
            "group": "root:x:0:",
            "os-release": "ID=debian",
            "machine-id": os.urandom(16).hex(),
            "fstab": "/disk /var/lib/qvol none bind,nofail 0 0",
            "login.defs": "",
        }
        for name, line in files.items():
            (root / "etc" / name).write_text(line + "\n")

    def boot_system(self):
        shutil.rmtree(self.root / "run")
        (self.root / "run").mkdir()
        self.cgroup.mkdir()
        command = [
            "sh",
            "-c",
            'echo $$ > "$0/cgroup.procs" && exec "$@"',
            self.cgroup,
            *build_namespace_prefix("spare"),
        ]
        command += shlex.split(
            "unshare --mount --pid --uts --ipc --cgroup --fork --kill-child"
        )
        self.process = start_process(
            *command,
            "bash",
            "-c",
            BOOT_SCRIPT,
            "boot",
            self.root,
            start_new_session=True,
        )
        require_condition((self.root / "run/systemd/private").exists, 30, "systemd")
        self.init_pid = int(
            run_command("ps", "-o", "pid=", "--ppid", self.process.pid).stdout
        )
        wait_until(
            lambda: (
                self.run_shell("systemctl is-system-running", check=False)
                in ("running", "degraded")
            ),
            40,
        )

    def power_off(self):
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None
            require_condition(
                lambda: "populated 0" in (self.cgroup / "cgroup.events").read_text(),
                20,
                "an empty cgroup",
            )
            for directory, _, _ in os.walk(self.cgroup, topdown=False):
                os.rmdir(directory)

    def run_shell(self, command, **options):
        prefix = ["nsenter", "--all", "--target", self.init_pid]
        return run_command(
            *prefix, "sh", "-ec", command, env={"PATH": "/usr/sbin:/usr/bin"}, **options
        ).text

    def join_cluster(self):
        invitation = self.cluster.create_invitation(
            f"spare --advertise-host {self.cluster.addresses['spare']}"
        )
        self.run_shell("systemctl start var-lib-qvol.mount")
        self.run_shell("qvol join && systemctl enable --now qvol", input=invitation)
        self.cluster.wait_for_hosts(len(self.cluster.nodes) + 1)

    def remove_disk(self):
        (self.root / "disk").rename(self.root / "absent_disk")
        (self.root / "disk").symlink_to("/nonexistent/disk")

    def insert_disk(self):
        (self.root / "disk").unlink()
        (self.root / "absent_disk").rename(self.root / "disk")
