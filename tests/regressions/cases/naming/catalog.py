"""The catalog agrees with the volumes that exist, and a recorded intent takes effect."""

import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, require_condition


@register_case("create", "drain")
def abandoned_volume_that_returned(command):
    """The operator gave the volume up while its hosts were down. They return, and a guest writes to it."""
    cluster, members = DevCluster(5), ["node3", "node4", "node5"]
    volume_id = cluster.create_volume(nodes=members)
    cluster.write_block("node1")
    cluster.wait_until_healthy()
    cluster.kill_nodes(*members)
    time.sleep(3)
    cluster.retry_cli(f"volume delete disk --id {volume_id} --without-majority")
    cluster.start_nodes(*members)
    cluster.wait_until_healthy()
    client = cluster.connect_client("node2", f"disk:{volume_id}")
    client.write_block(1)
    time.sleep(15)
    if command == "create":
        result = cluster.try_cli("volume create disk --size 1GiB")
        check_promise(
            result.returncode != 0,
            f"a create over the healthy, attached volume says {result.text!r}",
        )
    else:
        name = "node4" if cluster.get_reconciler() == "node5" else "node5"
        cluster.kill_nodes(name)
        result = cluster.try_cli(f"host drain {name}", timeout=35)
        hosts = cluster.list_replica_hosts()
        check_promise(
            name not in hosts,
            f"the drain of {name} has returncode={result.returncode}; the replicas are on {hosts}",
        )


@register_case()
def waiting_forced_delete():
    """Two hosts crash under a writing guest. No write follows the request."""
    cluster = DevCluster(4)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    client = cluster.connect_at_controller("node3")
    time.sleep(1)
    client.write_block(0)
    time.sleep(0.005)
    cluster.kill_nodes("node3", "node4")
    client.close()
    time.sleep(4)
    process = cluster.start_cli("volume delete disk --force", log_name="delete")
    require_condition(lambda: cluster.query_json("status --intents"), 20, "the intent")
    process.terminate()
    cluster.start_nodes("node3", "node4")
    require_condition(
        lambda: cluster.query_json("status --intents") == [], 60, "the intent's end"
    )
    time.sleep(1)
    events = [event["description"] for event in cluster.show_volume().get("events", [])]
    check_promise(not events, f"the volume's last events are {events[-1:]}")
