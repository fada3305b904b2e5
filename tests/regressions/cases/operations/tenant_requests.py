"""A tenant's requests need only a majority, hold up no others, and are logged with their caller."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from harness.dev_cluster import DevCluster
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case, require_condition


def start_cluster(settings=None):
    """Returns a cluster with a volume of the tenant red, and a function that calls the API as its admin."""
    cluster = DevCluster(3, settings)
    cluster.run_cli("tenant create red")
    cluster.create_volume(options="--tenant red")
    directory = cluster.directory / "alice"
    cluster.run_cli(
        f"cert issue admin alice --tenant red --output-directory {directory}"
    )

    def call_api(*arguments):
        return cluster.call_api(*arguments, credentials_directory=directory)[0]

    return cluster, call_api


def check_duration(function, max_seconds):
    start_time = time.monotonic()
    function()
    seconds = time.monotonic() - start_time
    check_promise(seconds < max_seconds, f"it took {seconds=:.1f}")


@register_case()
def handover_beside_creates_without_store():
    cluster, call_api = start_cluster()
    cluster.run_cli("dev store stall")
    for index in range(8):
        request = {"names": [f"new-{index}"], "size_bytes": 1 << 20}
        start_thread(call_api, "POST", "/v1/volumes", request)
    time.sleep(1)

    def hand_over_volume():
        assert call_api("POST", "/v1/volumes/disk/handover", {}) == 200

    check_duration(hand_over_volume, 10)


@register_case()
def handovers_beside_dead_host():
    cluster, call_api = start_cluster()
    cluster.kill_nodes("node3")
    cluster.retry_cli("volume handover disk")

    def hand_over_repeatedly():
        for _ in range(20):
            assert call_api("POST", "/v1/volumes/disk/handover", {}) == 200

    check_duration(hand_over_repeatedly, 15)


@register_case()
def caller_name_in_json_log():
    cluster, call_api = start_cluster({"log_format": "json"})
    assert call_api("POST", "/v1/volumes/disk/handover", {}) == 200
    lines = require_condition(
        lambda: cluster.search_logs("disk/handover"), 10, "the line"
    )
    check_promise("alice" in str(json.loads(lines[0])), lines[0])


@register_case()
def quota_counts_a_volume_whose_hosts_are_down():
    cluster = DevCluster(6)
    cluster.run_cli("tenant create red --quota 12MiB")
    hosts = ("node4", "node5", "node6")
    cluster.create_volume(nodes=hosts, size="8MiB", options="--tenant red")
    cluster.kill_nodes(*hosts)
    result = cluster.try_cli(
        "volume create second --size 8MiB --tenant red", via="node1"
    )
    check_promise("exceed its quota" in result.text, result.text)


@register_case()
def generated_name_under_a_quota_without_store():
    cluster, call_api = start_cluster()
    cluster.run_cli("tenant set red --quota 1TiB")
    cluster.run_cli("dev store stall")
    request = {"size_bytes": 1 << 20}
    for index in range(2):
        start_thread(
            call_api, "POST", "/v1/volumes", {**request, "names": [f"n{index}"]}
        )
    time.sleep(1)

    def create_volume():
        generated = {**request, "names": ["job"], "generate_names": True}
        assert call_api("POST", "/v1/volumes", generated) == 200

    check_duration(create_volume, 10)


@register_case()
def concurrent_creates_without_store_stay_within_quota():
    cluster = DevCluster(3)
    cluster.run_cli("tenant create blue --quota 3MiB")
    cluster.run_cli("dev store stall")
    command = "volume create job --generate-name --size 1MiB --tenant blue"
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(lambda _: cluster.try_cli(command, via="node1"), range(8))
        created_count = sum(result.returncode == 0 for result in results)
    check_promise(created_count == 3, f"{created_count=}")
