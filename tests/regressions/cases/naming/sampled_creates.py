"""While a rack is stopped, each create or clone with a generated name is prompt."""

import time

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case

MAX_SECONDS = 5


@register_case(timeout=400, core_count=2)
def rack_is_stopped():
    """From 24 hosts up, a command asks a sample of the hosts."""
    cluster = DevCluster(24, {"wal_size": "2MiB"}, "--racks 3")
    cluster.create_volume(size="1MiB")
    cluster.write_block("node1")
    snapshot_id = cluster.read_json("snapshot create disk golden")["id"]
    cluster.run_cli("image publish disk/golden --hosts all")
    rack = cluster.nodes["node3"].rack
    cluster.retry_cli(f"host ok-to-stop --rack {rack}")
    cluster.stop_nodes(*(name for name, it in cluster.nodes.items() if it.rack == rack))

    def measure_command(command):
        start_time = time.monotonic()
        exit_code = cluster.try_cli(f"volume {command} --generate-name").returncode
        return exit_code, round(time.monotonic() - start_time, 1)

    commands = ["create job --size 1MiB", f"clone disk/golden:{snapshot_id} job"]
    # The first command discovers the stopped hosts.
    _, *results = [measure_command(it) for it in commands * 3]
    check_promise(
        all(code == 0 and seconds < MAX_SECONDS for code, seconds in results),
        f"the exit codes and seconds are {results}",
    )
