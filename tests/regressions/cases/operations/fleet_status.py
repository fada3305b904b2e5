"""Status stays short and names things as an operator knows them."""

import json
import os
import time

from harness.dev_cluster import DevCluster
from harness.disks import VOLATILE_DISK, XFS_DISK
from harness.guest import Guest
from harness.processes import get_program, run_command, start_process
from harness.verdicts import check_promise, register_case, require_condition, wait_until

MEMBERS = ["node1", "node2", "node3"]


@register_case()
def dead_host_is_two_groups():
    cluster = DevCluster()
    cluster.run_cli("volume create vm --size 16MiB --count 40")
    cluster.kill_nodes("node3")
    time.sleep(8)
    status = cluster.query_json("status")
    groups = [it for it in status["problem_groups"] if it["subject"] != "cluster"]
    counts = {it["kind"]: it["problem_count"] for it in groups}
    ages = [it["age_seconds"] for it in groups]
    check_promise(
        len(groups) == 2
        and counts == {"host_unreachable": 1, "volume_degraded": 40}
        and all(age and 4 <= age <= 60 for age in ages),
        f"status has the groups {groups}",
    )
    text = cluster.run_cli("status").text
    check_promise("and 37 more, for " in text, f"status says {text!r}")


@register_case()
def client_has_host_and_vm_name():
    """The guest's host holds no replica."""
    cluster = DevCluster(4)
    cluster.create_volume(nodes=MEMBERS)
    uri = cluster.get_uri("node4")
    options = "-machine none -S -display none -name guest=web,,1,debug-threads=on"
    drive = f"file={uri},format=raw,if=none"
    start_process(get_program("QVOL_QEMU"), *options.split(), "-drive", drive)

    def list_clients():
        clients = cluster.query_json("volume show disk")["clients"]
        return [(it["host"], it["vm_name"], it["is_connected"]) for it in clients]

    is_named = wait_until(lambda: list_clients() == [("node4", "web,1", True)], 30)
    check_promise(is_named, f"the clients are {list_clients()}")
    text = cluster.run_cli("volume show disk").text
    check_promise("web,1" in text and "inode" not in text, f"show says {text!r}")


@register_case()
def pending_create_is_listed():
    """Two hosts qualify for the volume, but cannot write its replicas."""
    cluster = DevCluster(disk=XFS_DISK, disk_nodes=["node2", "node3"])
    cluster.create_volume()
    for disk in cluster.disks.values():
        disk.freeze_file_system()
    cluster.start_cli("volume create late --size 16MiB")

    def list_intents():
        intents = cluster.query_json("status --all").get("intents", [])
        return [(it["kind"], it["name"]) for it in intents]

    is_listed = wait_until(lambda: list_intents() == [("create", "late")], 20)
    check_promise(is_listed, f"the intents are {list_intents()}")
    assert "late" in cluster.run_cli("status --all").text


@register_case()
def export_list_beside_unavailable_volume():
    cluster = DevCluster(5)
    cluster.create_volume("blocked", ["node1", "node4", "node5"])
    cluster.create_volume("disk", MEMBERS)
    uri = cluster.get_uri("node1", "disk")
    cluster.kill_nodes("node4", "node5")
    command = ["nbdinfo", "--list", "--json", uri.replace("/disk?", "/?")]
    result = run_command("timeout", "20", *command, check=False)
    check_promise(result.returncode != 124, "nbdinfo --list takes over 20 s")
    assert "blocked" in result.stderr, result.stderr
    assert json.dumps("disk") in result.stdout, result.stdout


@register_case()
def hung_idle_disk():
    """Each request of node3's device takes 40 s."""
    cluster = DevCluster(disk=VOLATILE_DISK, disk_nodes=["node3"])
    cluster.create_volume()
    cluster.write_block("node1")
    time.sleep(20)
    cluster.disks["node3"].send_command("io_delay 40000000")

    def is_reported():
        return "disk_unavailable" in cluster.list_problem_kinds()

    has_report = wait_until(is_reported, 30, 2)
    cluster.disks["node3"].send_command("io_delay 0")
    check_promise(has_report, "within 30 s, status reports no disk_unavailable")
    require_condition(lambda: not is_reported(), 100, "the end of the problem", 2)


@register_case("ok_to_stop", "write")
def idle_device_fails_only_writes(trigger):
    """No read shows that fault, so `ok-to-stop` and the next write each must."""
    cluster = DevCluster(disk=VOLATILE_DISK, disk_nodes=["node3"])
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.wait_until_healthy()
    cluster.retry_cli("host ok-to-stop node2")
    cluster.disks["node3"].send_command("write_error 1")
    if trigger == "ok_to_stop":
        result = cluster.try_cli("host ok-to-stop node2")
        check_promise(result.returncode != 0, "ok-to-stop counts on node3")
    cluster.write_block("node1")
    is_reported = wait_until(
        lambda: "disk_unavailable" in cluster.list_problem_kinds(), 30, 1
    )
    check_promise(is_reported, f"status has {cluster.list_problem_kinds()}")


@register_case("frontend", "host")
def attach_is_named_and_its_death_is_reported(role):
    """The hosts that keep the status of `qvol attach` may hold no replica."""
    cluster = DevCluster(8)
    cluster.create_volume(nodes=MEMBERS)
    credentials = cluster.directory / "issued"
    cluster.run_cli(
        f"cert issue frontend hv --all-tenants --output-directory {credentials}"
    )
    if role == "host":
        credentials = cluster.nodes["node8"].arguments[-1]
    path, attach = cluster.start_frontend("attach", "--credentials", credentials)
    instance = f"{os.uname().nodename}:{path}"
    export = cluster.read_json("volume uri disk")["guest_export"]
    server = f"server.type=unix,server.path={path},export={export}"
    options = f"-machine none -S -display none -name web -blockdev nbd,node-name=disk,{server}"

    def list_clients():
        clients = cluster.query_json("volume show disk")["clients"]
        return [(it["host"], it["vm_name"]) for it in clients]

    def list_causes():
        problems = cluster.query_json("status")["problems"]
        return [it["cause"] for it in problems if it["kind"] == "guest_node_down"]

    start_process(get_program("QVOL_QEMU"), *options.split())
    is_named = wait_until(lambda: list_clients() == [(instance, "web")], 30)
    check_promise(is_named, f"the clients are {list_clients()}")
    cluster.create_volume("busy", MEMBERS)
    Guest(path, cluster.read_json("volume uri busy")["guest_export"])
    assert list(cluster.read_json("upgrade status")["frontends"]) == [instance]
    check_promise(not wait_until(list_causes, 8, 0.5), "a live guest is reported")
    attach.kill()
    causes = wait_until(list_causes, 30, 0.5)
    check_promise(causes and instance in causes[0], f"status has {causes}")
    assert cluster.read_json("upgrade status")["frontends"] == {}
    cluster.start_frontend("attach", "--credentials", credentials)
    check_promise(wait_until(lambda: not list_causes(), 30), "the problem stays")
