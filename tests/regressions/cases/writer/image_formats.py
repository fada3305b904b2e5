"""Migrations of guests that keep an image format inside their volume."""

import time

from cases.writer.migration_faults import (
    INCOMING,
    get_arguments,
    log_clients,
    start_cluster,
)
from harness.processes import run_command
from harness.qemu import Qemu, is_successful
from harness.verdicts import check_promise, register_case


def add_format_layer(arguments, image_format):
    """Puts an image format between the printed -blockdev and -device."""
    options = dict(option.split("=", 1) for option in arguments[1].split(","))
    node_name = options["node-name"]
    layer = f"driver={image_format},node-name=image,file={node_name}"
    layer += ",key-secret=key" * (image_format == "luks")
    rest = [it.replace(f"drive={node_name}", "drive=image") for it in arguments[2:]]
    secret = ["-object", "secret,id=key,data=test"]
    return [*arguments[:2], *secret, "-blockdev", layer, *rest]


def create_image(cluster, image_format):
    options = ["--object", "secret,id=key,data=test", "-f", image_format]
    options += ["-o", "key-secret=key,iter-time=10"] * (image_format == "luks")
    path = cluster.directory / "image"
    run_command("qemu-img", "create", *options, path, "64M")
    if image_format == "qcow2":
        run_command("qemu-io", "-c", "write 0 64k", path)
    run_command("nbdcopy", path, cluster.get_uri("node1"))


@register_case("qcow2", "luks", "raw")
def guest_exits_while_destination_opens_image(image_format):
    """As fence_timing.guest_exits_while_destination_starts. `raw` is the control."""
    cluster = start_cluster()
    create_image(cluster, image_format)

    def start_guest(node, *arguments):
        disk = add_format_layer(get_arguments(cluster, node, "unix"), image_format)
        return Qemu(disk, arguments)

    guest = start_guest("node1")
    guest.complete_io("aio_write 1M 4k")
    unused = start_guest("node2", *INCOMING, "--preconfig")
    guest.quit_process()
    time.sleep(0.5)
    unused.execute_command("x-exit-preconfig")
    time.sleep(1)
    guest = start_guest("node1")
    log_clients(cluster)
    output = guest.run_io("aio_write -P 3 1M 4k")
    check_promise(is_successful(output), f"the restarted guest's write gave {output!r}")
