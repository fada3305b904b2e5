"""An export that exits with 0 is exact, even if its directory refuses writes for a moment."""

import itertools
import os

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import create_directory, run_command
from harness.snapshots import ModelledVolume, read_export
from harness.verdicts import check_promise, register_case

# Fails each process's writes to the partial file, from its FIRST_FAILURE-th on. If SUBCOMMAND is not empty, it must be
# the process's first argument.
FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_selected;
__attribute__((constructor)) static void select_process(int argc, char **argv) {
    const char *name = getenv("SUBCOMMAND");
    is_selected = !*name || (argc > 1 && !strcmp(argv[1], name));
}
ssize_t pwrite64(int fd, const void *data, size_t length, off64_t offset) {
    static _Atomic int count;
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (is_selected && readlink(link, path, 4095) > 0 && strstr(path, ".qvol-partial")
        && ++count >= atoi(getenv("FIRST_FAILURE"))) {
        fclose(fopen("failed", "w"));
        return errno = ENOSPC, -1;
    }
    return syscall(SYS_pwrite64, fd, data, length, offset);
}
"""


@register_case("full", "incremental", "labels")
def each_write_fails(kind):
    cluster, directory = DevCluster(3), create_directory()
    run_command("gcc", "-shared", "-fPIC", "-xc", "-ofault.so", "-", input=FAULT_SOURCE)
    volume = ModelledVolume(cluster, 4 * MIB)
    volume.create_snapshot("a")
    cluster.run_cli(f"snapshot export disk/a {directory}/a.qcow2")
    volume.write_random(0, 3 * MIB)
    volume.create_snapshot("b")
    path, option = directory / "b.qcow2", "--from a" * (kind == "incremental")
    for number in itertools.count(1):
        fault = {
            "LD_PRELOAD": os.path.abspath("fault.so"),
            "FIRST_FAILURE": f"{number}",
            "SUBCOMMAND": "bitmap" * (kind == "labels"),
        }
        command = f"snapshot export disk/b {path} {option}"
        if cluster.try_cli(command, env=os.environ | fault).returncode == 0:
            info = run_command("qemu-img", "info", path).stdout
            check_promise(
                "qvol-snapshot-" in info and "qvol-checksum-" in info,
                f"the export lacks a label if write {number} fails",
            )
            cluster.run_cli(f"volume import restored{number} {path}")
            content = read_export(cluster, f"restored{number}")
            count = sum(map(int.__ne__, content, volume.snapshots["b"]))
            check_promise(not count, f"{count} wrong bytes if write {number} fails")
            path.unlink()
        if not os.path.exists("failed"):
            assert number > 1, "no write has failed"
            break
        os.unlink("failed")
