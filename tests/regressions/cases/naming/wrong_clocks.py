"""Nodes start with a clock that is an hour behind."""

import signal
import struct
import time

from cases.naming.shared_names import (
    NEW_HOSTS,
    OLD_HOSTS,
    create_on_hosts,
    restore_store,
)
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


@register_case()
def snapshot_after_correction():
    cluster = DevCluster()
    cluster.stop_nodes(*cluster.nodes)
    offset_path = start_with_wrong_clock(cluster, cluster.nodes)
    cluster.create_volume()
    with offset_path.open("r+b") as file:
        file.write(bytes(8))

    def is_new_snapshot_current():
        cluster.run_cli("snapshot create disk first")
        [snapshot] = cluster.read_json("snapshot list disk")
        cluster.run_cli("snapshot delete disk first")
        return time.time() - snapshot["unix_time"] < 600

    check_promise(wait_until(is_new_snapshot_current, 15), "a snapshot's time is right")


@register_case()
def newer_volume_has_earlier_time():
    """As `late_owners.newer_hosts_resume`, but the store returns."""
    cluster = DevCluster(6)
    cluster.create_volume("other")
    time.sleep(3)
    cluster.stop_nodes(*cluster.nodes)
    backup = cluster.back_up_store()[1]
    create_on_hosts(cluster, OLD_HOSTS, "old")
    restore_store(cluster, backup)
    start_with_wrong_clock(cluster, NEW_HOSTS)
    cluster.create_volume(nodes=NEW_HOSTS)
    cluster.run_cli("dev store stall")
    cluster.signal_nodes(signal.SIGSTOP, *NEW_HOSTS)
    cluster.start_nodes(*OLD_HOSTS)
    old_client = cluster.connect_client("node2")
    assert old_client.read_label(0) == "old"
    cluster.signal_nodes(signal.SIGCONT, *NEW_HOSTS)
    cluster.run_cli("dev store restore")
    has_failed = wait_until(lambda: old_client.try_write_block(1) == "EIO", 90)
    check_promise(has_failed, f"the older volume's connection has {has_failed=}")


@register_case()
def store_outage_after_correction():
    cluster = DevCluster(options="--store etcd")
    cluster.stop_nodes(*cluster.nodes)
    offset_path = start_with_wrong_clock(cluster, cluster.nodes)
    cluster.create_volume()
    with offset_path.open("r+b") as file:
        file.write(bytes(8))
    cluster.run_cli("dev store kill")
    require_condition(
        lambda: not cluster.query_json("status")["store"]["is_available"],
        60,
        "the outage",
    )
    store = cluster.query_json("status")["store"]
    check_promise(store["state_age_seconds"] < 1800, f"status says {store}")
