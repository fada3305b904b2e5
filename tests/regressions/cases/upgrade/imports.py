"""Sparse directories are imported under load, in turns, on a full disk and across crashes."""

import contextlib
import os
import random
import signal
import threading
import time

from harness.blocks import BLOCK_SIZE, MIB, build_block, overwrite_file
from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK
from harness.nbd_client import TRIM, WRITE, NbdError
from harness.processes import get_program, run_command, start_thread
from harness.verdicts import (
    check_promise,
    log_message,
    register_case,
    require_condition,
    wait_until,
)

PROGRAMS = {"0_1_0": "QVOL_OLD", "0_2_0": "QVOL_0_2_0"}
# 63c5d30 wrote the data directories 2 and 3.
ALL_PROGRAMS = {**PROGRAMS, "63c5d30": "QVOL_63C5D30"}


class Guest:
    """Overwrites and reads random blocks through node1, and repeats a request until it is answered."""

    def __init__(self, cluster, mib_count, discards=False):
        self.discards = discards
        self.cluster, self.content = cluster, bytearray(os.urandom(mib_count * MIB))
        self.wrong_offsets, self.error_count, self.write_count = [], 0, 0
        with cluster.connect_at_controller() as client:
            for offset in range(0, len(self.content), MIB):
                client.write(offset, bytes(self.content[offset : offset + MIB]))
        self.client, self.stop_event = None, threading.Event()
        self.thread = start_thread(self.run_load)

    def run_request(self, function):
        while True:
            try:
                self.client = self.client or self.cluster.connect_client("node1")
                return function(self.client)
            except NbdError:
                self.error_count += 1
            except OSError:
                if self.client:
                    self.client.close()
                self.client = None
            time.sleep(0.1)

    def run_load(self):
        rng = random.Random(1)
        while not self.stop_event.wait(0.002):
            length = rng.choice([1, 1, 2, 40]) * BLOCK_SIZE
            offset = rng.randrange(0, len(self.content) - length, BLOCK_SIZE)
            data = bytes(length) if rng.random() < 0.1 else rng.randbytes(length)
            if self.discards and rng.random() < 0.05:
                self.discard(
                    offset,
                    min(rng.choice([length, 2 * MIB]), len(self.content) - offset),
                )
            else:
                self.overwrite(offset, data)
            self.verify(rng.randrange(0, len(self.content) - MIB, BLOCK_SIZE), length)

    def overwrite(self, offset, data):
        self.run_request(lambda client: client.write(offset, data))
        self.content[offset : offset + len(data)] = data
        self.write_count += 1

    def discard(self, offset, length):
        self.run_request(
            lambda client: client.complete_requests([(TRIM, offset, length)])
        )
        self.content[offset : offset + length] = bytes(length)

    def verify(self, offset, length):
        data = self.run_request(lambda client: client.read(offset, length))
        if data != self.content[offset : offset + length]:
            self.wrong_offsets.append(offset)

    def stop_and_check(self):
        """Reads everything without node2, and then without node3."""
        self.stop_event.set()
        self.thread.join()
        for name in ("node2", "node3"):
            self.cluster.wait_until_healthy()
            self.cluster.kill_nodes(name)
            for offset in range(0, len(self.content), MIB):
                self.verify(offset, MIB)
            self.cluster.start_nodes(name)
        defects = self.cluster.search_logs("damaged|stops voting|corrupt|replaced")
        check_promise(
            not (self.wrong_offsets or self.error_count or defects),
            f"{self.wrong_offsets=}, {self.error_count=}, {defects=}",
        )


def get_import_states(cluster):
    return {it["node"]: it["state"] for it in cluster.query_json("status")["imports"]}


def list_sparse_files(cluster, *names):
    directories = [cluster.nodes[name].data_directory for name in names]
    patterns = ("*.table", "*.blocks-?", "ballast")
    return [path for it in directories for glob in patterns for path in it.glob(glob)]


def sort_by_import_turn(cluster):
    """Returns the nodes in the order of the ids of their only replicas."""
    return sorted(
        cluster.nodes,
        key=lambda name: next(cluster.nodes[name].data_directory.glob("*.table")).name,
    )


def wait_for_imports(cluster, timeout=90):
    def is_finished():
        files = list_sparse_files(cluster, *cluster.nodes)
        return not files and not get_import_states(cluster)

    start = time.monotonic()
    has_finished = wait_until(is_finished, timeout)
    log_message(f"the imports took {time.monotonic() - start:.1f} s")
    check_promise(has_finished, f"status says {cluster.try_cli('status --all').text}")


def restart_on_new_version(cluster, *names):
    cluster.kill_nodes(*cluster.nodes)
    cluster.program = get_program()
    cluster.start_nodes(*(names or cluster.nodes))


@register_case(*ALL_PROGRAMS, "63c5d30_mapped", "0_2_0_mapped", core_count=2)
def upgrade_under_load(variant):
    """All nodes are killed and upgraded under a guest. One is killed again each second."""
    settings = {"wal_size": "8MiB", "resync_max_rate": "16MiB"}
    if "mapped" in variant:
        settings["storage_layout"] = "mapped"
    program = ALL_PROGRAMS[variant.removesuffix("_mapped")]
    cluster = DevCluster(3, settings, program=program)
    cluster.create_volume(size="64MiB")
    guest = Guest(cluster, 48)
    time.sleep(3)
    restart_on_new_version(cluster)
    old_count, rng = guest.write_count, random.Random(2)
    for _ in range(10):
        time.sleep(0.5 + rng.random())
        cluster.kill_nodes(name := rng.choice(list(cluster.nodes)))
        cluster.start_nodes(name)
    wait_for_imports(cluster)
    assert guest.write_count > old_count + 100, "the guest made no progress"
    guest.stop_and_check()


@register_case(*ALL_PROGRAMS, core_count=2, timeout=300)
def power_losses_under_load(variant):
    """All hosts lose power under the earlier release, and four times during the imports."""
    settings = {
        "wal_size": "8MiB",
        "resync_min_rate": "8MiB",
        "resync_max_rate": "8MiB",
    }
    cluster = DevCluster(
        3, settings, "--store etcd", ALL_PROGRAMS[variant], VOLATILE_DISK
    )
    cluster.create_volume(size="64MiB")
    guest, rng = Guest(cluster, 32, discards=True), random.Random(3)
    cluster.run_cli("dev store kill")
    cluster.program = get_program()
    for _ in range(5):
        expected_count = guest.write_count + 50
        require_condition(
            lambda count=expected_count: guest.write_count > count,
            60,
            "the guest's writes",
        )
        time.sleep(2 * rng.random())
        # A running node would answer the errors of a disk without power.
        cluster.signal_nodes(signal.SIGSTOP, *cluster.nodes)
        for disk in cluster.disks.values():
            disk.send_command("cut")
        cluster.kill_nodes(*cluster.nodes)
        for disk in cluster.disks.values():
            disk.restore_power()
        cluster.start_nodes(*cluster.nodes)
    wait_for_imports(cluster)
    guest.stop_and_check()


@register_case(core_count=2)
def volumes_change_during_the_imports():
    """A stale replica catches up, a volume is deleted, and the guest's volume is resized and moved."""
    settings = {
        "wal_size": "8MiB",
        "resync_min_rate": "8MiB",
        "resync_max_rate": "8MiB",
    }
    cluster = DevCluster(4, settings, program="QVOL_0_2_0")
    cluster.create_volume("other", size="64MiB")
    cluster.fill_volume("node1", 32, "other")
    cluster.create_volume(size="64MiB")
    guest = Guest(cluster, 32, discards=True)
    time.sleep(2)
    cluster.kill_nodes("node3")
    time.sleep(4)
    restart_on_new_version(cluster)
    cluster.wait_for_hosts()
    cluster.retry_cli("volume resize disk --size 128MiB")
    assert list_sparse_files(cluster, "node2"), "the imports have finished"
    cluster.retry_cli("volume delete other --force")
    cluster.retry_cli("volume move disk --from node2 --to node4")
    wait_for_imports(cluster)
    guest.stop_event.set()
    guest.thread.join()
    cluster.wait_until_healthy()
    cluster.kill_nodes("node3")
    for offset in range(0, len(guest.content), MIB):
        guest.verify(offset, MIB)
    defects = cluster.search_logs("damaged|stops voting|corrupt")
    check_promise(
        not (guest.wrong_offsets or guest.error_count or defects),
        f"{guest.wrong_offsets=}, {guest.error_count=}, {defects=}",
    )


@register_case()
def first_host_is_dead():
    """No spare host can replace it. The others import after `replace_delay`, also with the store down."""
    cluster = DevCluster(3, {"replace_delay": "5s"}, "--store etcd", "QVOL_0_2_0")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 8)
    cluster.write_block("node1")
    for name in cluster.nodes:
        cluster.find_block(name)
    time.sleep(4)
    cluster.run_cli("dev store kill")
    first, *others = sort_by_import_turn(cluster)
    restart_on_new_version(cluster, *others)
    check_promise(
        wait_until(lambda: not list_sparse_files(cluster, *others), 40),
        f"without {first}, status says {cluster.try_cli('status --all').text}",
    )
    cluster.start_nodes(first)
    wait_for_imports(cluster)


@register_case("moved", "emptied", "emptied_short")
def block_files_vanish_after_the_start(variant):
    """On all hosts, before the import reads them. The operator then puts them back."""
    cluster = DevCluster(3, {"wal_size": "4MiB"}, program="QVOL_0_2_0")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    cluster.write_block("node1", index=16000)
    time.sleep(4)
    cluster.stop_nodes(*cluster.nodes)
    if variant == "emptied_short":
        cluster.edit_config(r"(?m)^wal_size = .*$", r'\g<0>\ncapacity = "82MiB"')
    cluster.program, backups = get_program(), {}
    first, second, last = sort_by_import_turn(cluster)
    for name in cluster.nodes:
        paths = list(cluster.nodes[name].data_directory.glob("*.blocks-?"))
        contents = {path: path.read_bytes() for path in paths}
        cluster.start_nodes(name)
        for path in paths:
            if variant != "moved":
                overwrite_file(path, 0, bytes(len(contents[path])))
            else:
                path.unlink()
        backups.update(contents)
    time.sleep(15)
    cluster.stop_nodes(*cluster.nodes)
    for path, content in backups.items():
        path.write_bytes(content)
    if variant == "emptied_short":
        cluster.start_nodes(first, second)
        label = cluster.try_read_label(second, index=16000)
        check_promise(label == "data", f"without {last}, a read gave {label!r}")
        cluster.stop_nodes(first, second)
    cluster.start_nodes(*cluster.nodes)
    label = cluster.try_read_label("node1", index=16000)
    check_promise(label == "data", f"with the files back, a read gave {label!r}")


@register_case()
def replica_that_stopped_at_a_corrupt_block_keeps_its_turn():
    """Space is short, and the first host leaves. The last replica must keep its old files."""
    settings, index = {"wal_size": "4MiB", "replace_delay": "10s"}, 16000
    cluster = DevCluster(3, settings, program="QVOL_0_2_0")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    cluster.write_block("node1", index=index)
    time.sleep(4)
    cluster.stop_nodes(*cluster.nodes)
    cluster.edit_config(r"(?m)^wal_size = .*$", r'\g<0>\ncapacity = "82MiB"')
    cluster.program, order = get_program(), sort_by_import_turn(cluster)
    paths = [cluster.find_block(name, index=index)[0] for name in order]
    for path in paths:
        overwrite_file(path, index * BLOCK_SIZE, b"x" * BLOCK_SIZE)
    cluster.start_nodes(*order)
    time.sleep(8)
    cluster.stop_nodes(order[0])
    time.sleep(20)
    cluster.stop_nodes(*order[1:])
    for path in paths:
        if path.exists():
            overwrite_file(path, index * BLOCK_SIZE, build_block("data", index))
    cluster.start_nodes(*order)
    label = cluster.try_read_label(order[0], index=index)
    check_promise(label == "data", f"with the block back, a read gave {label!r}")


@register_case("ext4", "xfs", core_count=2)
def disks_are_90_percent_full(file_system):
    cluster = DevCluster(
        3,
        {"wal_size": "4MiB"},
        program="QVOL_0_2_0",
        disk={"size": 400 * MIB, "file_system": file_system},
    )
    cluster.create_volume(size="512MiB")

    def get_free_bytes():
        statistics = os.statvfs(cluster.disks["node1"].mount_point)
        return [
            it * statistics.f_frsize
            for it in (statistics.f_bavail, statistics.f_blocks)
        ]

    free_bytes, total_bytes = get_free_bytes()
    guest = Guest(cluster, (free_bytes - total_bytes // 10) // MIB)
    time.sleep(2)
    assert get_free_bytes()[0] <= total_bytes // 10 + 2 * MIB
    restart_on_new_version(cluster)
    wait_for_imports(cluster)
    guest.stop_and_check()


@register_case(*PROGRAMS, core_count=2)
def guest_has_filled_the_disks(variant):
    """The earlier release has refused new data. The import ends, and a discard then makes room."""
    cluster = DevCluster(
        3, {"wal_size": "8MiB"}, program=PROGRAMS[variant], disk={"size": 100 * MIB}
    )
    cluster.create_volume(size="512MiB")
    cluster.write_block("node1", index=100_000)
    with contextlib.suppress(NbdError):
        cluster.fill_volume("node1", 256)
    time.sleep(4)
    restart_on_new_version(cluster)
    wait_for_imports(cluster)
    with cluster.connect_client("node1") as client:
        client.complete_requests([(TRIM, 0, 64 * MIB)])
    check_promise(
        wait_until(lambda: cluster.try_write_block("node1") == "done", 30)
        and cluster.try_read_label("node1", index=100_000) == "data",
        f"status says {cluster.try_cli('status --all').text}",
    )


@register_case(core_count=2, timeout=400)
def small_writes_have_filled_the_disks():
    """Each block has its own version, so the map is larger than the table. A discard makes room."""
    cluster = DevCluster(
        3, {"wal_size": "4MiB"}, program="QVOL_0_2_0", disk={"size": 400 * MIB}
    )
    cluster.create_volume(size="512MiB")
    data, rng = os.urandom(BLOCK_SIZE), random.Random(4)
    with contextlib.suppress(NbdError), cluster.connect_at_controller() as client:
        for start in range(0, 512 * MIB, MIB):
            offsets = rng.sample(range(start, start + MIB, BLOCK_SIZE), 256)
            client.complete_requests([(WRITE, it, data) for it in offsets], depth=256)
    time.sleep(4)
    restart_on_new_version(cluster)

    def wait_until_imports_stop():
        """Returns the imports that are left."""
        previous_imports = None
        while True:
            time.sleep(8)
            imports = cluster.query_json("status")["imports"]
            log_message(f"{imports=}")
            if imports == previous_imports:
                return imports
            previous_imports = imports

    wait_until_imports_stop()
    with cluster.connect_client("node1") as client:
        client.complete_requests([(TRIM, 256 * MIB, 64 * MIB)])
    imports = wait_until_imports_stop()
    check_promise(not imports, f"after the discard, {imports=}")


@register_case(*PROGRAMS)
def another_program_has_filled_the_disks(variant):
    """The space of the ballast is enough to start and to serve. The import ends once there is more."""
    cluster = DevCluster(
        3, {"wal_size": "16MiB"}, program=PROGRAMS[variant], disk={"size": 160 * MIB}
    )
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 32)
    time.sleep(4)
    cluster.write_block("node1")
    cluster.kill_nodes(*cluster.nodes)
    for disk in cluster.disks.values():
        disk.fill_free_space()
    restart_on_new_version(cluster)
    label = cluster.try_read_label("node1", timeout=20)
    check_promise(label == "data", f"a read gave {label!r}")
    require_condition(
        lambda: "waiting for space" in cluster.try_cli("status --all").text,
        20,
        "an import that waits for space",
        1,
    )
    for disk in cluster.disks.values():
        (disk.mount_point / "filler").unlink()
    wait_for_imports(cluster)


@register_case(*PROGRAMS)
def earlier_release_refuses_an_upgraded_directory(variant):
    cluster = DevCluster(3, program=PROGRAMS[variant])
    restart_on_new_version(cluster, "node1")
    cluster.stop_nodes("node1")
    result = run_command(
        get_program(PROGRAMS[variant]),
        *cluster.nodes["node1"].arguments,
        check=False,
        timeout=20,
    )
    check_promise(
        result.returncode and "has format version" in result.text,
        f"it says {result.text!r}",
    )


@register_case()
def replicas_take_turns():
    """Status shows at most one replica at work, and its progress."""
    settings = {
        "wal_size": "8MiB",
        "resync_min_rate": "8MiB",
        "resync_max_rate": "8MiB",
    }
    cluster = DevCluster(3, settings, program="QVOL_0_2_0")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 24)
    time.sleep(4)
    restart_on_new_version(cluster)
    cluster.wait_for_hosts()
    text = cluster.run_cli("status").text
    check_promise("Imports  3: " in text, f"status says {text!r}")
    states, remaining_sizes = set(), set()
    while imports := cluster.query_json("status")["imports"]:
        active = [it for it in imports if it["state"] != "waiting"]
        # The hosts' answers are not of one instant.
        copying = [it for it in active if it["state"] == "copying"]
        check_promise(len(copying) <= 1, f"{imports=}")
        states.update((it["node"], it["state"]) for it in active)
        remaining_sizes.update(it["remaining_bytes"] for it in copying)
        time.sleep(0.2)
    expected = {(name, it) for name in cluster.nodes for it in ("copying", "comparing")}
    check_promise(
        states == expected and len(remaining_sizes) > 3,
        f"{states=}, {remaining_sizes=}",
    )


@register_case()
def difference_stops_the_other_replicas():
    """Each replica has other data with the same CRC32C, so the first comparison fails."""
    cluster = DevCluster(3, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    cluster.write_block("node1")
    locations = {name: cluster.find_block(name) for name in cluster.nodes}
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    for name, location in locations.items():
        overwrite_file(*location, build_block(name, 0))
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    require_condition(
        lambda: "import_blocked" in cluster.list_problem_kinds(), 30, "a blocked import"
    )
    time.sleep(5)
    states = get_import_states(cluster)
    check_promise(
        sorted(states.values()) == ["blocked", "waiting", "waiting"], f"{states=}"
    )
    cluster.write_block("node1", "new")
    wait_for_imports(cluster)


@register_case()
def overlapping_replicas_do_not_verify_each_other():
    """The first host loses its turn and returns. It has the same wrong data as the second."""
    cluster = DevCluster(3, {"replace_delay": "2s"}, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    cluster.write_block("node1")
    locations = {name: cluster.find_block(name) for name in cluster.nodes}
    time.sleep(2)
    cluster.stop_nodes(*cluster.nodes)
    first, second, last = sort_by_import_turn(cluster)
    for name in (first, second):
        overwrite_file(*locations[name], build_block("wrong", 0))
    restart_on_new_version(cluster, second, last)
    require_condition(
        lambda: not list_sparse_files(cluster, second), 30, "the second import"
    )
    cluster.start_nodes(first)
    is_imported = wait_until(lambda: not list_sparse_files(cluster, last), 15)
    check_promise(not is_imported, "the only intact copy has not waited")
    cluster.write_block("node1", "new")
    wait_for_imports(cluster)


@register_case()
def block_is_corrupt_on_all_replicas():
    """It holds the turn. Status names its offset, and a discard of that block ends the imports."""
    cluster = DevCluster(3, program="QVOL_0_2_0")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 8)
    cluster.write_block("node1", index=3000)
    time.sleep(4)
    for name in cluster.nodes:
        cluster.corrupt_block(name, index=3000)
    restart_on_new_version(cluster)
    cluster.wait_for_hosts()
    require_condition(
        lambda: "import_blocked" in cluster.list_problem_kinds(), 30, "a blocked import"
    )
    offset = 3000 * BLOCK_SIZE
    check_promise(
        wait_until(lambda: f"offset {offset}," in cluster.try_cli("status").text, 10),
        f"status says {cluster.try_cli('status').text}",
    )
    with cluster.connect_client("node1") as client:
        client.complete_requests([(TRIM, offset, BLOCK_SIZE)])
    wait_for_imports(cluster)


@register_case("short", "ample")
def host_starts_alone(variant):
    """The second replica waits. If it is short of space, it starts once the last one is there to wait."""
    capacity = {"short": "82MiB", "ample": "1GiB"}[variant]
    cluster = DevCluster(3, {"wal_size": "4MiB"}, program="QVOL_0_2_0")
    cluster.create_volume(size="64MiB")
    cluster.fill_volume("node1", 64)
    time.sleep(4)
    cluster.edit_config(r"(?m)^wal_size = .*$", rf'\g<0>\ncapacity = "{capacity}"')
    _, second, last = sort_by_import_turn(cluster)
    restart_on_new_version(cluster, second)
    is_imported = wait_until(lambda: not list_sparse_files(cluster, second), 5)
    check_promise(not is_imported, "it has not waited for another copy")
    cluster.start_nodes(last)
    is_imported = wait_until(lambda: not list_sparse_files(cluster, second), 20)
    check_promise(is_imported == (variant == "short"), f"{is_imported=}")


@register_case("returned", "wiped")
def sole_unconfirmed_copy_waits_for_the_silent_voter(variant):
    """node1's device has zeroed a block that node3 has missed. node2 is down while node3 catches up.

    With `wiped`, the operator gives node2's copy up, which ends the wait.
    """
    cluster = DevCluster(3, program="QVOL_OLD")
    cluster.create_volume(size="64MiB")
    with cluster.connect_at_controller() as client:
        cluster.stop_nodes("node3")
        for index in range(32):
            client.write_block(index)
    location = cluster.find_block("node1")
    time.sleep(2)
    cluster.stop_nodes("node1", "node2")
    overwrite_file(*location, bytes(BLOCK_SIZE))
    cluster.program = get_program()
    cluster.start_nodes("node1", "node3")
    cluster.write_block("node1", index=100)
    require_condition(lambda: cluster.search_logs("resync finished"), 30, "the resync")
    labels = [cluster.try_read_label("node1", timeout=12, index=it) for it in (0, 1)]
    check_promise(labels == ["timeout", "data"], f"without node2, {labels=}")
    if variant == "wiped":
        cluster.wipe_node("node2")
    cluster.start_nodes("node2")
    wait_for_imports(cluster)
    cluster.wait_until_healthy()
    cluster.kill_nodes("node2")
    label, expected = (
        cluster.try_read_label("node3"),
        {"wiped": "zeroes"}.get(variant, "data"),
    )
    check_promise(label == expected, f"after the imports, {label=}")


@register_case("data", "zeroes")
def block_is_unreadable(variant):
    """node2's device cannot read a block. Data is repaired. Unconfirmed zeroes wait for the operator."""
    cluster = DevCluster(
        4, program="QVOL_OLD", disk=VOLATILE_DISK, disk_nodes=["node2"]
    )
    cluster.create_volume(size="64MiB")
    with cluster.connect_at_controller() as client:
        client.write(0, build_block("data", 0) + bytes(BLOCK_SIZE))
    path, offset = cluster.find_block("node2")
    time.sleep(5)
    cluster.stop_nodes(*cluster.nodes)
    cluster.disks["node2"].add_bad_sectors(
        path, offset + BLOCK_SIZE * (variant == "zeroes")
    )
    restart_on_new_version(cluster)
    cluster.wait_for_hosts()
    if variant == "zeroes":
        expected = {"node1": "confirming", "node2": "blocked", "node3": "confirming"}
        wait_until(lambda: get_import_states(cluster) == expected, 30)
        time.sleep(5)
        states, label = (
            get_import_states(cluster),
            cluster.try_read_label("node1", index=1),
        )
        check_promise(states == expected and label == "zeroes", f"{states=}, {label=}")
        imports = {it["node"]: it for it in cluster.read_json("status")["imports"]}
        assert imports["node2"]["blocked_offset"] == BLOCK_SIZE, imports
        assert imports["node1"]["unconfirmed_offset"] in (0, BLOCK_SIZE), imports
        assert "import_blocked" in cluster.list_problem_kinds()
        cluster.retry_cli("volume move disk --from node2 --to node4")
    wait_for_imports(cluster)
    labels = [cluster.try_read_label("node1", index=index) for index in range(2)]
    check_promise(labels == ["data", "zeroes"], f"{labels=}")
