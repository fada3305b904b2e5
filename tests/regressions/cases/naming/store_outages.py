"""Volumes are created with generated names, resized and deleted while the store is down."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition

CREATE_COMMAND = "volume create job --generate-name --size 1GiB"


def list_volumes(cluster):
    return {volume["name"]: volume for volume in cluster.read_json("volume list")}


@register_case()
def lifecycle_without_the_store():
    """A host is killed amid the creates that it and another host run."""
    cluster = DevCluster(5, options="--store etcd")
    cluster.create_volume()
    cluster.run_cli("dev store kill")
    # The nodes have not noticed the outage yet.
    cluster.run_cli("volume resize disk --size 9GiB")
    assert cluster.show_volume()["size_bytes"] == 9 << 30
    cluster.run_cli("volume delete disk")

    first_name = cluster.run_cli(CREATE_COMMAND, via="node1").stdout.strip()
    cluster.write_block("node5", "kept", first_name)

    def create_until(via, deadline):
        names = []
        while time.monotonic() < deadline:
            result = cluster.try_cli(f"{CREATE_COMMAND} --count 4", via=via)
            names += result.stdout.split()
            time.sleep(0.05)
        return names

    with ThreadPoolExecutor() as executor:
        deadline = time.monotonic() + 3
        clients = [
            executor.submit(create_until, via, deadline) for via in ("node1", "node2")
        ]
        time.sleep(1)
        cluster.kill_nodes("node2")
        names = [name for client in clients for name in client.result()]
    assert names
    check_promise(len(set(names)) == len(names), f"a name is repeated in {names}")
    cluster.kill_nodes("node1", "node3", "node4", "node5")
    cluster.start_nodes(*cluster.nodes)
    for name in names:
        cluster.write_block("node4", name, name)
    label = cluster.try_read_label("node3", first_name)
    check_promise(label == "kept", f"{first_name} reads {label=}")
    cluster.run_cli(f"volume resize {first_name} --size 2GiB")
    # An interrupted create may have left a volume, which must work too.
    for name in list_volumes(cluster).keys() - {first_name}:
        cluster.run_cli(f"volume delete {name}")

    cluster.run_cli("dev store restore")
    cluster.retry_cli("volume create disk --size 1GiB")
    require_condition(
        lambda: not cluster.list_problem_kinds(), 60, "the end of all problems"
    )
    sizes = {name: it["size_bytes"] for name, it in list_volumes(cluster).items()}
    check_promise(sizes == {"disk": 1 << 30, first_name: 2 << 30}, f"{sizes=}")


@register_case()
def repeated_delete_while_a_host_is_down():
    """A tombstone proves that a generated name has no volume. A silent host may hold any other."""
    cluster = DevCluster(4)
    name = cluster.run_cli(f"{CREATE_COMMAND} --nodes node1,node2,node3").stdout.strip()
    cluster.kill_nodes("node4")
    cluster.run_cli(f"volume delete {name}")
    result = cluster.try_cli(f"volume delete {name} --if-exists")
    check_promise(result.returncode == 0, f"the repeated delete gave {result.stderr}")
    result = cluster.try_cli("volume delete job.g-0123456789abcdef --if-exists")
    assert "cannot determine" in result.stderr, result


@register_case()
def listed_export_beside_silent_hosts():
    """Its name check waits for the two hosts, which have no replica."""
    cluster = DevCluster(5)
    cluster.create_volume(nodes=["node1", "node2", "node3"])
    uri = cluster.get_uri("node1", "disk").replace("/disk?", "/?")
    cluster.run_cli("dev store stall")
    cluster.signal_nodes(signal.SIGSTOP, "node4", "node5")
    result = run_command("nbdinfo", "--list", "--no-content", uri, check=False)
    check_promise('export="disk"' in result.stdout, result.text)
