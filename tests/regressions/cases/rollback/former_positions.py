"""The marker of a boot that served nothing does not disqualify the original disk."""

import shutil
import time

from harness.deployment import Deployment
from harness.network import format_ports, set_firewall_rules
from harness.processes import read_log, run_command
from harness.verdicts import check_promise, register_case


@register_case("copied_once", "copied_twice", "markers_removed")
def original_starts_after_abandoned_move(variant):
    """A firewall isolates the new machine's first start, and the move is later abandoned.

    In `copied_twice`, the operator first copies the data directory again, and opens the firewall.
    In `markers_removed`, the operator removes the new machine's markers instead of copying again.
    """
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "data")
    cluster.stop_for_maintenance("node3")
    cluster.kill_nodes("node2")
    old = cluster.nodes["node3"]
    directory = cluster.directory / "new"
    directory.mkdir()
    run_command("cp", "-a", old.data_directory, old.state_directory, directory)
    cluster.add_machine("new", "node3")
    cluster.write_config()
    cluster.join_host("node3")
    port = format_ports([cluster.nodes["new"].peer_address])
    set_firewall_rules("meta skgid 54000 drop", f"tcp dport {port} drop", hook="output")
    cluster.start_nodes("new", prefix=("setpriv", "--regid", 54000, "--clear-groups"))
    time.sleep(3)
    cluster.stop_nodes("new")
    set_firewall_rules()
    if variant == "copied_twice":
        shutil.rmtree(directory / "data")
        run_command("cp", "-a", old.data_directory, directory)
    if variant == "markers_removed":
        paths = list(cluster.nodes["new"].state_directory.rglob("*.marker"))
        assert paths, "the new machine's state_directory has no marker"
        for path in paths:
            path.unlink()
    if variant != "copied_once":
        cluster.start_nodes("new")
        time.sleep(4)
        cluster.stop_nodes("new")
    cluster.start_nodes("node3")
    label = cluster.try_read_label("node1", timeout=20)
    lines = [line for line in read_log("node3").splitlines() if "stops voting" in line]
    if lines:
        cluster.try_cli("host declare-exact node3")
    check_promise(
        label == "data", f"the read gave {label!r}; the original logged {lines}"
    )
