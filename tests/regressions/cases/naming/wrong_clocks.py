"""Nodes start with a clock that is an hour behind."""

import struct
import time

from cases.naming.late_owners import connect_to_older_volume
from cases.naming.shared_names import NEW_HOSTS, create_unlisted_volume
from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until

SHIFTED_CLOCK = """
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *offset;
static int (*read_clock)(clockid_t, struct timespec *);
__attribute__((constructor)) static void map_offset(void) {
  offset = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("OFFSET_FILE"), O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t id, struct timespec *time) {
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  int result = read_clock(id, time);
  if (offset && id == CLOCK_REALTIME) time->tv_sec += *offset;
  return result;
}
"""


def start_with_wrong_clock(cluster, names):
    """Returns the path of the offset, in seconds."""
    library, path = cluster.directory / "clock.so", cluster.directory / "offset"
    options = ["-D_GNU_SOURCE", "-shared", "-fPIC", "-x", "c", "-", "-o"]
    run_command("cc", *options, library, input=SHIFTED_CLOCK)
    path.write_bytes(struct.pack("q", -3600))
    prefix = ("env", f"LD_PRELOAD={library}", f"OFFSET_FILE={path}")
    cluster.start_nodes(*names, prefix=prefix)
    return path


def create_volume_and_correct_clock(cluster):
    cluster.stop_nodes(*cluster.nodes)
    offset_path = start_with_wrong_clock(cluster, cluster.nodes)
    cluster.create_volume()
    with offset_path.open("r+b") as file:
        file.write(bytes(8))


@register_case()
def snapshot_after_correction():
    cluster = DevCluster()
    create_volume_and_correct_clock(cluster)

    def is_new_snapshot_current():
        cluster.run_cli("snapshot create disk first")
        [snapshot] = cluster.read_json("snapshot list disk")
        cluster.run_cli("snapshot delete disk first")
        return time.time() - snapshot["unix_time"] < 600

    check_promise(wait_until(is_new_snapshot_current, 15), "a snapshot's time is right")


@register_case()
def newer_volume_has_earlier_time():
    """As `late_owners.newer_hosts_resume`, but the store returns."""
    cluster, _ = create_unlisted_volume()
    start_with_wrong_clock(cluster, NEW_HOSTS)
    cluster.create_volume(nodes=NEW_HOSTS)
    old_client = connect_to_older_volume(cluster)
    cluster.run_cli("dev store restore")
    has_failed = wait_until(lambda: old_client.try_write_block(1) == "EIO", 90)
    check_promise(has_failed, f"the older volume's connection has {has_failed=}")


@register_case()
def store_outage_after_correction():
    cluster = DevCluster(options="--store etcd")
    create_volume_and_correct_clock(cluster)
    cluster.run_cli("dev store kill")
    require_condition(
        lambda: not cluster.query_json("status")["store"]["is_available"],
        60,
        "the outage",
    )
    store = cluster.query_json("status")["store"]
    check_promise(store["state_age_seconds"] < 1800, f"status says {store}")
