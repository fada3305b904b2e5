"""The volume that the operator keeps after a name conflict has alerts, and its name."""

import time

from harness.deployment import Deployment, read_store
from harness.processes import start_thread
from harness.verdicts import check_promise, register_case, require_condition, wait_until


def end_name_conflict(variant):
    """Follows "Two volumes have one name" in the runbook, and keeps the old volume."""
    cluster = Deployment(5)
    cluster.create_volume()
    cluster.write_block("node1", "old")
    time.sleep(2)
    cluster.kill_nodes("node2", "node3")
    cluster.retry_cli("volume recover disk --yes")
    new_id = cluster.show_volume()["id"]
    cluster.start_nodes("node2", "node3")
    require_condition(
        lambda: "rivals" in read_store()["catalog/volumes/disk"], 40, "the record"
    )
    time.sleep(3)
    cluster.retry_cli(f"volume delete disk --id {new_id}")
    time.sleep(3 * (variant == "late_handshakes"))
    # A race: one handshake must reach a peer that has not polled the store since the delete.
    for name in ("node2", "node3", "node1") * 12:
        start_thread(cluster.try_read_label, name)
        time.sleep(0.02)
    require_condition(lambda: cluster.try_read_label("node2") == "old", 30, "the name")
    cluster.wait_until_healthy()
    time.sleep(8)
    assert not cluster.list_problem_kinds()
    return cluster


@register_case("early_handshakes", "late_handshakes")
def alert_for_kept_volume(variant):
    cluster = end_name_conflict(variant)
    cluster.kill_nodes(*set(cluster.list_replica_hosts()) - {"node2"})

    def list_alert_series():
        names = filter(cluster.is_node_running, cluster.nodes)
        texts = (cluster.call_api("GET", "/metrics", via=name)[1] for name in names)
        prefixes = ("qvol_volume_unavailable_seconds{", "qvol_volume_without_voters{")
        lines = b"".join(texts).decode().splitlines()
        return [line for line in lines if line.startswith(prefixes)]

    series = wait_until(list_alert_series, 20, 1)
    check_promise(series, f"status reports {cluster.list_problem_kinds()}; {series=}")


@register_case("early_handshakes", "late_handshakes")
def plain_name_without_store(variant):
    """Only the kept volume's majority runs."""
    cluster = end_name_conflict(variant)
    cluster.etcd.kill()
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes("node2", "node3")
    time.sleep(3)
    labels = [cluster.try_read_label(name) for name in ("node2", "node3")]
    check_promise(labels == ["old", "old"], f"the plain name gave {labels}")
