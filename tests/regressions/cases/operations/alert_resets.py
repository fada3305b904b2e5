"""A critical alert's series stays above its threshold while the problem lasts."""

from cases.operations.alerts import CRITICAL_THRESHOLDS, list_exceeded_series
from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def last_voter_restarts_without_majority():
    """The only running voter restarts after QvolVolumeUnavailable has fired."""
    cluster = DevCluster()
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.kill_nodes("node2", "node3")
    require_condition(
        lambda: list_exceeded_series(cluster, {"qvol_volume_unavailable_seconds": 10}),
        60,
        "the alert",
    )
    cluster.restart_nodes("node1")
    series = list_exceeded_series(cluster, CRITICAL_THRESHOLDS)
    check_promise(series, f"without a majority, the critical series are {series}")
