"""The snapshot commands, their API and their NBD exports."""

import json
import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.dev_cluster import DevCluster
from harness.nbd_client import READ, WRITE, NbdClient
from harness.processes import run_command
from harness.snapshots import ModelledVolume, read_export
from harness.verdicts import check_promise, register_case, require_condition

INVALID, NOT_FOUND, REFUSED = 2, 4, 5
# Holds both contexts of one connection across a planned restart, and prints them.
CONTEXT_SCRIPT = """
import nbd, subprocess, sys
handle, extents = nbd.NBD(), {}
handle.add_meta_context("base:allocation")
handle.add_meta_context("qemu:dirty-bitmap:old")
handle.connect_uri(sys.argv[1])
subprocess.run(sys.argv[2:], check=True, stdout=sys.stderr)
handle.block_status(16384, 0, lambda name, _, entries, __: extents.update({name: entries}))
print(extents["base:allocation"], extents["qemu:dirty-bitmap:old"])
"""


def check_exit_codes(cluster, expected_codes):
    for command, expected in expected_codes:
        code = cluster.try_cli(command).returncode
        check_promise(code == expected, f"`{command}` exits with {code}, {expected=}")


@register_case()
def lifecycle_without_store():
    cluster = DevCluster(3)
    volume = ModelledVolume(cluster, 4 * MIB)
    cluster.run_cli("dev store stall")
    volume.write_random(0, MIB)
    first_id = volume.create_snapshot("first")["id"]
    volume.write_random(512, 2 * MIB)
    volume.create_snapshot("second")
    volume.trim_range(0, MIB)
    volume.check_snapshots("node2")
    require_condition(
        lambda: (
            cluster.read_json("snapshot list")[0]["written_bytes"] == MIB + BLOCK_SIZE
        ),
        20,
        "the first snapshot's size",
    )
    socket_path, _ = cluster.start_frontend("attach")
    with NbdClient(socket_path, f"disk/first:{first_id}") as reader:
        assert reader.read(0, MIB) == volume.snapshots["first"][:MIB]
        assert reader.try_request(WRITE, 0, b"x" * 512) == "EPERM"
    check_exit_codes(
        cluster,
        [
            ("snapshot create disk first", REFUSED),
            ("snapshot create disk first --if-not-exists", 0),
            ("snapshot create disk a/b", INVALID),
            ("snapshot create disk qvol-unfinished-import", INVALID),
            ("snapshot create absent first", NOT_FOUND),
            ("snapshot delete disk first:0123456789abcdef", NOT_FOUND),
            ("snapshot delete disk absent --if-exists", 0),
            ("snapshot diff disk/first --from second", REFUSED),
            ("snapshot revert disk second", REFUSED),
        ],
    )
    volume.disconnect_writer()
    check_exit_codes(
        cluster,
        [
            ("snapshot revert disk first", REFUSED),
            ("snapshot revert disk first --delete-newer", 0),
        ],
    )
    assert read_export(cluster, "disk") == volume.snapshots["first"]
    path = "/v1/volumes/disk/snapshots"
    assert cluster.call_api("POST", path, {"name": "third"})[0] == 200
    assert cluster.call_api("POST", f"{path}/third/revert", {})[0] == 200
    with cluster.connect_client("node3", "disk/first") as reader:
        assert cluster.call_api("DELETE", f"{path}/first:{first_id}")[0] == 200
        cluster.run_cli("snapshot create disk first")
        assert reader.try_request(READ, 0, 512) == "EIO"
    assert "refused" in cluster.try_read_label("node1", f"disk/first:{first_id}")
    assert [it["name"] for it in cluster.call_api("GET", path)[1]] == ["third", "first"]


@register_case()
def changed_blocks():
    cluster = DevCluster(3)
    volume = ModelledVolume(cluster, 4 * MIB)
    volume.write_random(0, 2 * BLOCK_SIZE)
    old_id = volume.create_snapshot("old")["id"]
    volume.trim_range(BLOCK_SIZE, BLOCK_SIZE)
    volume.write_random(2 * BLOCK_SIZE + 512, 512)
    volume.create_snapshot("new")
    volume.write_random(0, MIB)
    assert cluster.read_json("snapshot diff disk/new --from old")["extents"] == [
        {"offset": BLOCK_SIZE, "length": BLOCK_SIZE, "is_zero": True},
        {"offset": 2 * BLOCK_SIZE, "length": BLOCK_SIZE, "is_zero": False},
    ]
    uri, context = cluster.get_uri("node2", "disk/new"), "qemu:dirty-bitmap:old"
    [export] = json.loads(run_command("nbdinfo", "--json", uri).stdout)["exports"]
    assert export["is_read_only"]
    assert export["contexts"] == ["base:allocation", context]
    expected = [(BLOCK_SIZE, 2 * BLOCK_SIZE)]
    output = run_command("nbdinfo", "--json", f"--map={context}:{old_id}", uri).stdout
    extents = json.loads(output)
    assert [(it["offset"], it["length"]) for it in extents if it["type"]] == expected
    # QEMU reports a dirty extent as a hole.
    options = f"driver=nbd,server.type=unix,server.path={cluster.nodes['node2'].nbd_socket},export=disk/new,x-dirty-bitmap={context}"
    output = run_command("qemu-img", "map", "--output=json", "--image-opts", options)
    extents = json.loads(output.stdout)
    assert [(it["start"], it["length"]) for it in extents if not it["data"]] == expected
    reload_command = cluster.build_command(
        f"reload --force {cluster.nodes['node2'].pid}"
    )
    result = run_command("/usr/bin/python3", "-c", CONTEXT_SCRIPT, uri, *reload_command)
    assert result.stdout.strip() == (
        "[4096, 0, 4096, 3, 4096, 0, 4096, 3] [4096, 0, 8192, 1, 4096, 0]"
    )


@register_case()
def repeatable_volume_commands():
    cluster = DevCluster(3)
    check_exit_codes(
        cluster,
        [
            ("volume create disk-1 --size 2MiB --if-not-exists", 0),
            ("volume create disk --count 3 --size 1MiB --if-not-exists", 0),
            ("volume create disk-2 --size 2MiB --if-not-exists", REFUSED),
            ("snapshot create disk-1 kept", 0),
            ("volume delete absent disk-1", NOT_FOUND),
            ("volume show disk-1", NOT_FOUND),
            ("volume delete disk-1 disk-2 disk-3 --if-exists", 0),
        ],
    )
    assert cluster.read_json("volume list") == []


@register_case("store_up", "store_down")
def dead_member_delays_no_snapshot(variant):
    """A survey waits 1 s for a host that does not answer."""
    cluster = DevCluster(3)
    cluster.create_volume()
    cluster.connect_at_controller().close()
    cluster.kill_nodes("node3")
    if variant == "store_down":
        cluster.run_cli("dev store stall")
        require_condition(
            lambda: not cluster.query_json("status")["store"]["is_available"],
            30,
            "the store's outage",
        )
    durations = []
    for index in range(10):
        start_time = time.monotonic()
        cluster.run_cli(f"snapshot create disk snapshot{index}")
        durations.append(round(time.monotonic() - start_time, 3))
    check_promise(min(durations) < 1, f"the snapshots took {durations} s")
