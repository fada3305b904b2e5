"""A planned restart holds no guest for long, and keeps its connections or is refused."""

import fcntl
import itertools
import os
import socket
import threading
import time

from harness.blocks import BLOCK_SIZE, MIB
from harness.cluster import is_listening
from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.nbd_client import WRITE, NbdClient
from harness.processes import read_log, run_command, start_process, start_thread
from harness.verdicts import check_promise, register_case, require_condition


def run_reload(cluster, pid):
    return run_command(cluster.program, "reload", "--force", pid, check=False).text


@register_case()
def guest_beside_burst_of_other_volume():
    """The guest keeps 16 writes in flight at 100 IOPS. The neighbour queues 10 s of writes."""
    cluster = DevCluster(3)
    for name, iops in [("disk", 100), ("neighbour", 10)]:
        cluster.create_volume(name)
        cluster.run_cli(f"volume set {name} --iops {iops}")
    guest = cluster.connect_at_controller()
    neighbour = cluster.connect_at_controller(export="neighbour")
    stop_event, gaps = threading.Event(), []

    def write_until_stopped():
        for index in range(16):
            guest.send_request(WRITE, index * BLOCK_SIZE, b"x" * BLOCK_SIZE)
        while not stop_event.is_set():
            start_time, reply = time.monotonic(), guest.receive_reply()
            guest.send_request(WRITE, reply.cookie % 64 * BLOCK_SIZE, b"x" * BLOCK_SIZE)
            gaps.append(time.monotonic() - start_time)

    thread = start_thread(write_until_stopped)
    time.sleep(2)
    offsets = range(0, 100 * BLOCK_SIZE, BLOCK_SIZE)
    requests = (neighbour.encode_request(WRITE, it, b"y" * 512) for it in offsets)
    neighbour.socket.sendall(b"".join(requests))
    result = run_reload(cluster, cluster.nodes["node1"].pid)
    stop_event.set()
    thread.join()
    check_promise(
        max(gaps) < 4 and result == "restarted",
        f"the guest got no reply for {max(gaps):.1f} s, and the reload gave {result!r}",
    )


@register_case()
def one_large_request():
    """It takes 6 s under the limit."""
    cluster = DevCluster(3)
    cluster.create_volume()
    client = cluster.connect_at_controller()
    cluster.run_cli("volume set disk --bandwidth 1MiB")
    client.send_request(WRITE, 0, b"x" * 6 * MIB)
    result = run_reload(cluster, cluster.nodes["node1"].pid)
    check_promise(result == "restarted", f"the reload gave {result!r}")


@register_case()
def two_writes_to_one_block():
    """The second waits for the first, and then behind the 150 writes that followed it."""
    cluster = DevCluster(3)
    cluster.create_volume()
    guest = cluster.connect_at_controller()
    cluster.run_cli("volume set disk --iops 50")
    for index in [*range(50), 49, *range(51, 201)]:
        guest.send_request(WRITE, index * BLOCK_SIZE, b"x" * BLOCK_SIZE)
        time.sleep(0.002)
    result = run_reload(cluster, cluster.nodes["node1"].pid)
    check_promise(result == "restarted", f"the reload gave {result!r}")


@register_case()
def different_queue_depths():
    """Each guest keeps its queue full. At 50 IOPS, the longest drains in 5 s."""
    cluster = DevCluster(3)

    def write_forever(guest, depth):
        for index in itertools.count():
            if index >= depth:
                guest.receive_reply()
            guest.send_request(WRITE, index % 4096 * BLOCK_SIZE, b"x" * BLOCK_SIZE)

    for depth in (1, 2, 4, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256):
        cluster.create_volume(f"disk{depth}")
        guest = cluster.connect_at_controller(export=f"disk{depth}")
        cluster.run_cli(f"volume set disk{depth} --iops 50")
        start_thread(write_forever, guest, depth)
    time.sleep(3)
    result = run_reload(cluster, cluster.nodes["node1"].pid)
    check_promise(result == "restarted", f"the reload gave {result!r}")


@register_case("hostname", "socket")
def frontend_identity_changes(variant):
    cluster = DevCluster(3)
    cluster.create_volume()
    path = cluster.directory / "attach.sock"
    command = cluster.build_command(f"attach --socket {path}")
    process = start_process("unshare", "--uts", *command, log_name="attach")
    require_condition(lambda: "is ready" in read_log("attach"), 20, "the frontend")
    client = NbdClient(path, "disk")
    require_condition(
        lambda: run_reload(cluster, process.pid) == "restarted", 20, "a reload"
    )
    if variant == "hostname":
        run_command("nsenter", "--target", process.pid, "--uts", "hostname", "renamed")
    else:
        path.unlink()
    result = run_reload(cluster, process.pid)
    outcome = client.try_write_block(0)
    check_promise(outcome == "done", f"the reload has {result=}, a write {outcome=}")


@register_case()
def blocked_log():
    """Standard error blocks. The audit log has no rate limit, so API calls fill the log's queue."""
    cluster = DevCluster(3)
    cluster.create_volume()
    cluster.stop_nodes("node1")
    node, (reader, writer) = cluster.nodes["node1"], os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(reader, fcntl.F_GETPIPE_SZ))
    node.nbd_socket.unlink(missing_ok=True)
    command = (cluster.program, *node.arguments)
    node.pid = start_process(*command, stdout=writer, stderr=writer).pid
    require_condition(lambda: is_listening(node.nbd_socket), 20, node.nbd_socket)
    client = cluster.connect_at_controller()
    connection = cluster.connect_api("node1")
    for _ in range(4200):
        path, headers = (
            "/v1/volumes/disk/reconnect",
            {"Content-Type": "application/json"},
        )
        connection.request("POST", path, '{"guest": "+"}', headers)
        connection.getresponse().read()
    thread = start_thread(run_reload, cluster, node.pid)
    thread.join(15)
    check_promise(not thread.is_alive(), "the end of the reload")
    client.write_block(0)


@register_case()
def admin_port_is_corrected():
    """Another program has the port of `admin_listen`, through which the reload asks `ok-to-stop`."""
    cluster = Deployment(3)
    node = cluster.nodes["node2"]
    cluster.stop_nodes("node2")
    port = int(node.admin_address.split(":")[1])
    with socket.create_server(("127.0.0.1", port)):
        cluster.start_nodes("node2")
        require_condition(
            lambda: "listener_closed" in cluster.list_problem_kinds(), 20, "the problem"
        )
        cluster.edit_config(node.admin_address, "127.0.0.1:7499")
        cluster.join_host("node2")
        result = cluster.try_cli(f"reload {node.pid}")
    check_promise(result.text == "restarted", f"the reload gave {result.text!r}")
