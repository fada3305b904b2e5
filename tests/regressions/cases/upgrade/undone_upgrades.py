"""The changelog's steps undo an upgrade."""

import shutil

from harness.deployment import Deployment
from harness.processes import get_program, run_command
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def restore_of_cold_backups():
    cluster = Deployment(program="QVOL_OLD")
    cluster.create_volume()
    cluster.write_block("node1", "old")
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        run_command("cp", "-a", node.data_directory, f"{node.data_directory}.backup")
    cluster.upgrade_nodes(*cluster.nodes)
    cluster.retry_cli("volume create upgraded --size 1GiB")
    cluster.stop_nodes(*cluster.nodes)
    for node in cluster.nodes.values():
        shutil.rmtree(node.data_directory)
        shutil.rmtree(node.state_directory)
        shutil.move(f"{node.data_directory}.backup", node.data_directory)
    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(cluster.directory / "etcd")
    cluster.start_etcd()
    cluster.program = get_program("QVOL_OLD")
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    if "disk_copied" in cluster.list_problem_kinds():
        for name in cluster.nodes:
            cluster.run_cli(f"host declare-exact {name}")
    label = cluster.try_read_label("node1")
    is_created = wait_until(
        lambda: cluster.try_cli("volume create second --size 1GiB").returncode == 0, 30
    )
    check_promise(label == "old" and is_created, f"{label=}, {is_created=}")
