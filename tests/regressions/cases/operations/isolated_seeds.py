"""Commands that need only a volume's majority work while the first seed is cut off from its peers."""

from harness.dev_cluster import DevCluster
from harness.network import isolate_node, restart_with_own_group
from harness.verdicts import check_promise, register_case

COMMANDS = [
    "snapshot create disk second",
    "snapshot list disk",
    "snapshot delete disk first",
    "volume resize disk --size 2GiB",
    "volume set disk --iops 1000",
    "volume create job --size 1GiB --generate-name",
    "volume handover disk",
    "volume delete disk",
]


@register_case("alone", "dead_host", timeout=400)
def commands_beside_isolated_seed(variant):
    cluster = DevCluster(5 if variant == "alone" else 4)
    group_id = restart_with_own_group(cluster, "node1")
    cluster.wait_for_hosts()
    cluster.create_volume(nodes=("node2", "node3", "node4"))
    cluster.write_block("node2")
    cluster.run_cli("snapshot create disk first")
    isolate_node(cluster, "node1", group_id)
    commands = COMMANDS
    if variant == "dead_host":
        cluster.kill_nodes("node4")
        commands = [it for it in COMMANDS if "create job" not in it]
    assert cluster.try_read_label("node2") == "data"
    failures = [
        it for it in commands if cluster.try_cli(it, timeout=45).returncode != 0
    ]
    check_promise(
        not failures, f"{len(failures)} of {len(commands)} commands failed: {failures}"
    )
