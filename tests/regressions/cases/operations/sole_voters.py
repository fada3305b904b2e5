"""A recovered volume whose writes wait for a second voter raises a critical alert."""

from harness.deployment import Deployment
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case()
def alert_for_recovered_volume():
    cluster = Deployment(3)
    cluster.create_volume()
    old_id = cluster.show_volume()["id"]
    cluster.kill_nodes("node2", "node3")
    name = cluster.recover_volume()

    def is_recovered():
        volume = cluster.show_volume()
        return volume["id"] != old_id and volume["controller"]

    def has_alert_series():
        text = cluster.call_api("GET", "/metrics", via="node1")[1].decode()
        prefix = f'qvol_volume_unavailable_seconds{{volume="{name}"}}'
        lines = (line for line in text.splitlines() if line.startswith(prefix))
        return any(float(line.split()[1]) > 10 for line in lines)

    require_condition(is_recovered, 20, "the recovered volume")
    check_promise(wait_until(has_alert_series, 20, 1), "no series exceeds 10 s")
