"""A client of `qvol attach --read-only` cannot write, so it keeps no writer out."""

import time

from harness.dev_cluster import DevCluster
from harness.qemu import Qemu
from harness.verdicts import check_promise, register_case


@register_case()
def readers_have_guest_names():
    """One has the name of the stopped guest, and one that of its declared destination."""
    cluster = DevCluster(3)
    cluster.create_volume()
    export = cluster.query_json("volume uri disk")["guest_export"]
    path, _ = cluster.start_frontend("backup", "--read-only")

    def check_write_beside_reader(node, name):
        arguments = cluster.get_qemu_arguments(f"--socket {path}")
        arguments[1] = arguments[1].replace(export, name) + ",read-only=on"
        Qemu(arguments).complete_io("aio_read 0 4k")
        result = cluster.try_write_block(node, name)
        check_promise(result == "done", f"the write of {name} gave {result=}")

    with cluster.connect_client("node1", export) as guest:
        guest.write_block(0)
    check_write_beside_reader("node1", export)
    with cluster.connect_client("node1", export):
        cluster.run_cli(f"volume migrate disk --from {export} --node node2")
        check_write_beside_reader("node2", f"{export}+1")


@register_case()
def delete_beside_idle_guest():
    """The guest does not reconnect to the restarted frontend, and blocks a delete until it exits."""
    cluster = DevCluster(3)
    cluster.create_volume()
    path, frontend = cluster.start_frontend("backup", "--read-only")
    arguments = cluster.get_qemu_arguments(f"--socket {path}")
    arguments[1] += ",read-only=on"
    guest = Qemu(arguments)
    guest.complete_io("aio_read 0 4k")
    frontend.terminate()
    frontend.wait()
    cluster.start_frontend("backup", "--read-only")
    # The controller checks the recorded readers meanwhile.
    time.sleep(3)
    result = cluster.try_cli("volume delete disk")
    check_promise(result.returncode == 5, f"the delete gave {result.text!r}")
    guest.kill_process()
    cluster.retry_cli("volume delete disk")
