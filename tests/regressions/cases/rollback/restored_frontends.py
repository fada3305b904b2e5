"""After the restore of a whole cluster, its volumes open through a `qvol attach` that kept running."""

import shutil
import time

from harness.cluster import is_listening
from harness.deployment import Deployment
from harness.disks import remove_runtime_markers
from harness.nbd_client import NbdClient
from harness.processes import run_command, start_process
from harness.verdicts import check_promise, register_case, require_condition


@register_case()
def idle_frontend_outlives_restore():
    """The frontend has no client during the restore, and has witnessed a write that it undoes."""
    cluster = Deployment(3)
    cluster.create_volume(size="16MiB")
    cluster.write_block("node1", "old")
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        run_command("cp", "-a", node.data_directory, f"{node.data_directory}.backup")
    cluster.start_nodes(*cluster.nodes)
    path = cluster.directory / "attach.sock"
    command = cluster.build_host_command("node1", f"attach --socket {path}")
    start_process(*command, log_name="attach")
    require_condition(lambda: is_listening(path), 20, path)
    with NbdClient(path, "disk") as client:
        client.write_block(0, "undone")
        time.sleep(1)
    time.sleep(3)
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        shutil.rmtree(node.data_directory)
        shutil.move(f"{node.data_directory}.backup", node.data_directory)
        remove_runtime_markers(node.state_directory)
        for marker_path in list(node.state_directory.rglob("*.marker")):
            marker_path.unlink()
    cluster.start_nodes(*cluster.nodes)
    time.sleep(3)
    for name in cluster.nodes:
        cluster.try_cli(f"host declare-exact {name}")
    try:
        with NbdClient(path, "disk", timeout=12) as client:
            label = client.read_label(0)
    except OSError as error:
        label = repr(error)
    check_promise(label == "old", f"a read gave {label=}")
