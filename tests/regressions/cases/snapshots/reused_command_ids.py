"""A clone starts as its snapshot, whichever id the API's caller gave that snapshot's command."""

from harness.dev_cluster import DevCluster
from harness.verdicts import check_promise, register_case, require_condition


def create_snapshot(cluster, name):
    def send_command():
        expected = cluster.call_api("GET", "/v1/volumes/disk/version")[1]
        command = {"id": "1", "expected": expected}
        path = "/v1/volumes/disk/commands"
        outcomes = [
            cluster.call_api("POST", path, {**command, "action": action})[1]["outcome"]
            for action in ({"create_snapshot": {"name": name}}, "cancel")
        ]
        return outcomes == ["done", "done"]

    require_condition(send_command, 20, f"the snapshot {name}")


@register_case()
def clone_of_second_snapshot():
    cluster = DevCluster(3)
    cluster.create_volume(size="8MiB")
    for name in "old", "new":
        cluster.write_block("node1", name)
        create_snapshot(cluster, name)
        cluster.run_cli(f"volume clone disk/{name} clone-{name}")
        cluster.run_cli(f"snapshot delete disk {name}")
    label = cluster.try_read_label("node1", "clone-new")
    check_promise(label == "new", f"the second clone has {label=}")
