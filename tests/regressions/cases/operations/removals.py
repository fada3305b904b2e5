"""`qvol host remove` cuts off no guest, bans no unlisted copy, and revokes every certificate."""

import signal
import threading

from harness.cluster import is_listening
from harness.deployment import Deployment, read_store
from harness.disks import remove_runtime_markers
from harness.nbd_client import NbdClient
from harness.processes import start_process
from harness.verdicts import check_promise, register_case, require_condition, wait_until

REFUSED = 5


def start_attach(cluster):
    path = cluster.directory / "attach.sock"
    command = cluster.build_host_command("node4", f"attach --socket {path}")
    process = start_process(*command, log_name="attach")
    require_condition(lambda: is_listening(path), 20, path)
    return process, path


@register_case("attach", "paused_node")
def host_with_running_guest(variant):
    cluster = Deployment(4)
    export = f"disk:{cluster.create_volume()}@guest"
    path = cluster.nodes["node4"].nbd_socket
    if variant == "attach":
        _, path = start_attach(cluster)
    guest = NbdClient(path, export, timeout=30)
    guest.write_block(0)
    if variant == "paused_node":
        cluster.signal_nodes(signal.SIGSTOP, "node4")
    else:
        # The frontend reports its name every 2 s.
        require_condition(
            lambda: cluster.query_json("upgrade status")["frontends"], 20, "its report"
        )
    removal = cluster.try_cli("host remove node4", via="node1")
    cluster.signal_nodes(signal.SIGCONT, "node4")
    check_promise(removal.returncode == REFUSED, removal.text)
    guest.write_block(1)
    cluster.run_cli("volume handover disk")
    guest.socket.close()
    cluster.retry_cli("host remove node4", via="node1")


@register_case("restarted_node", "reader", "forgotten_attach")
def host_with_guest_that_only_its_record_shows(variant):
    cluster = Deployment(4)
    export = f"disk:{cluster.create_volume()}@guest"
    process, path = None, cluster.nodes["node4"].nbd_socket
    if variant == "forgotten_attach":
        process, path = start_attach(cluster)
    guest = NbdClient(path, export, timeout=30)
    if variant == "reader":
        cluster.signal_nodes(signal.SIGSTOP, "node4")
        require_condition(
            lambda: not cluster.read_json("volume show disk")["frontends"],
            60,
            "the end of the session",
        )
    else:
        guest.write_block(0)
        if process:
            process.send_signal(signal.SIGSTOP)
        for name in cluster.nodes if process else ["node4"]:
            cluster.restart_nodes(name)
            cluster.wait_until_healthy()
    removal = cluster.try_cli("host remove node4", via="node1")
    check_promise(removal.returncode != 0, removal.text)
    require_condition(
        lambda: "handover" in cluster.try_cli("host remove node4", via="node1").text,
        30,
        "a refusal that names the guest's volume",
    )
    cluster.retry_cli("volume handover disk", via="node1")
    cluster.retry_cli("host remove node4", via="node1")


@register_case()
def host_with_reader_beside_other_guest():
    """The reader is disconnected, and its record must end without a fence of the writer."""
    cluster = Deployment(4)
    export = f"disk:{cluster.create_volume()}"
    reader = cluster.connect_client("node4", f"{export}@reader")
    reader.read_label(0)
    writer = cluster.connect_client("node1", f"{export}@writer")
    writer.write_block(0)
    cluster.kill_nodes("node4")
    require_condition(
        lambda: "node4" not in cluster.read_json("volume show disk")["frontends"],
        60,
        "the end of the session",
    )
    removal = cluster.try_cli("host remove node4", via="node1")
    check_promise(removal.returncode == REFUSED, removal.text)
    cluster.retry_cli("volume unfence disk reader", via="node1")
    cluster.retry_cli("host remove node4", via="node1")
    writer.write_block(1)


@register_case()
def invited_host_is_removed_again():
    cluster = Deployment(4)
    cluster.create_volume()
    cluster.retry_cli("host remove node4", via="node1")
    cluster.stop_nodes("node4")
    cluster.add_machine("replacement", "node4")
    cluster.write_config()
    cluster.join_host("node4")
    cluster.retry_cli("host remove node4", via="node1")
    cluster.start_nodes("replacement", wait=False)
    path = cluster.nodes["replacement"].nbd_socket
    require_condition(lambda: is_listening(path), 20, path)
    result = cluster.try_write_block("replacement", timeout=3)
    check_promise(result != "done", f"the write of the removed host gave {result=}")


@register_case()
def only_intact_voter_is_down():
    """node2 misses a write, and copies it from node1, where it is corrupt. No host can replace node3."""
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    cluster.connect_at_controller().disconnect()
    cluster.stop_nodes("node2")
    for index, label in enumerate(["data", "other"]):
        cluster.write_block("node1", label, index=index)
        for host in ("node1", "node3"):
            cluster.find_block(host, label, index)
    cluster.stop_nodes("node1", "node3")
    cluster.corrupt_block("node1")
    cluster.start_nodes("node1", "node2")
    cluster.write_block("node1", index=2)

    def count_corrupt_voters():
        replicas = cluster.show_volume().get("replicas", [])
        return sum(
            it["has_corrupt_blocks"] and it["state"] == "complete" for it in replicas
        )

    require_condition(lambda: count_corrupt_voters() == 2, 60, "two corrupt voters")

    def try_removal():
        removal = cluster.try_cli("host remove node3")
        check_promise(removal.returncode != 0, removal.text)
        return "only intact copy" in removal.text

    require_condition(try_removal, 60, "a refusal for the corrupt block")
    cluster.retry_cli("host remove node3 --discard-last-copies")


def create_unlisted_volume(cluster):
    """The reconciler is paused, so it does not list the volume before its hosts die."""
    require_condition(lambda: "surveyed" not in read_store(), 60, "the first repair")
    reconciler = cluster.get_reconciler()
    via, *hosts = (name for name in cluster.nodes if name != reconciler)
    cluster.signal_nodes(signal.SIGSTOP, reconciler)
    command = f"volume create job --generate-name --size 1MiB --nodes {','.join(hosts)}"
    name = cluster.run_cli(command, via=via).stdout.strip()
    key = f"status/{hosts[0]}"
    require_condition(lambda: name in read_store().get(key, ""), 30, "the report")
    cluster.kill_nodes(*hosts)
    cluster.signal_nodes(signal.SIGCONT, reconciler)
    return name, via, hosts


@register_case()
def store_stalls_while_a_removal_reads_the_reports():
    cluster = Deployment(5)
    _, via, hosts = create_unlisted_volume(cluster)
    # The command first waits for the silent host, and reads the reports after about 7 s.
    threading.Timer(6.7, cluster.etcd.send_signal, [signal.SIGSTOP]).start()
    resume = threading.Timer(12, cluster.etcd.send_signal, [signal.SIGCONT])
    resume.start()
    removal = cluster.try_cli(f"host remove {hosts[0]}", via=via)
    resume.join()
    check_promise(removal.returncode != 0, removal.text)


@register_case()
def hosts_of_a_volume_that_only_their_reports_list():
    cluster = Deployment(5)
    name, via, hosts = create_unlisted_volume(cluster)
    removal = cluster.try_cli(f"host remove {hosts[0]}", via=via)
    check_promise(removal.returncode == REFUSED and name in removal.text, removal.text)
    options = f"--id {name[-16:]} --without-majority"
    cluster.run_cli(f"volume delete {name} {options}", via=via)
    cluster.retry_cli(f"host remove {hosts[0]}", via=via)


@register_case()
def hosts_of_a_volume_without_a_report():
    cluster, hosts = Deployment(4), ("node2", "node3", "node4")
    require_condition(lambda: "surveyed" not in read_store(), 60, "the first repair")
    cluster.etcd.kill()
    options = f"--generate-name --size 1MiB --nodes {','.join(hosts)}"
    name = cluster.retry_cli(f"volume create job {options}", via="node2").stdout.strip()
    cluster.write_block("node2", export=name)
    cluster.kill_nodes(*hosts)
    cluster.start_etcd()
    is_removed = wait_until(
        lambda: cluster.try_cli("host remove node2", via="node1").returncode == 0, 20
    )
    check_promise(not is_removed, f"node2 was removed with a replica of {name}")


@register_case()
def dead_host_after_power_loss():
    """The idle volume's other voters wait for node3 until a caller asks for it."""
    cluster = Deployment(4)
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1")
    cluster.kill_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        remove_runtime_markers(node.state_directory)
    cluster.start_nodes("node1", "node2", "node4")
    is_removed = wait_until(
        lambda: cluster.try_cli("host remove node3", via="node1").returncode == 0, 40
    )
    check_promise(is_removed, "the removal of node3 stays refused")


@register_case()
def status_warns_before_the_last_seed_stops():
    cluster = Deployment(4)
    for name in ("node1", "node2", "node3"):
        assert "no_live_seed" not in cluster.list_problem_kinds()
        cluster.run_cli(f"host drain {name}")
    kinds = cluster.list_problem_kinds()
    check_promise("no_live_seed" in kinds, f"with every seed drained: {kinds=}")


@register_case()
def disk_of_unlisted_volume_without_store():
    """The disk of node2 does not open, and the volume's other two hosts are down."""
    cluster = Deployment(4)
    require_condition(lambda: "surveyed" not in read_store(), 60, "the first repair")
    cluster.etcd.kill()
    options = "--generate-name --size 1MiB --nodes node2,node3,node4"
    name = cluster.retry_cli(f"volume create job {options}").stdout.strip()
    cluster.write_block("node2", export=name)
    (cluster.directory / "second").mkdir()
    cluster.retry_cli(f"disk add node2 {cluster.directory}/second")
    cluster.kill_nodes("node2", "node3", "node4")
    directory = cluster.nodes["node2"].data_directory
    directory.rename(directory.with_name("unmounted"))
    cluster.start_nodes("node2")
    require_condition(
        lambda: cluster.get_host("node2")["state"] == "up", 20, "the start of node2"
    )
    removal = cluster.try_cli("disk remove node2 0", via="node1")
    check_promise("store" in removal.text and removal.returncode != 0, removal.text)
