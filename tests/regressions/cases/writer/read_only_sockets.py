"""A client of `qvol attach --read-only` cannot write, so it keeps no writer out."""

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
