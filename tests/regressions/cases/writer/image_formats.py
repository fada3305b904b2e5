"""A guest that stops during its migration, with or without an image format inside its volume."""

import itertools
import time

from harness.guests import (
    INCOMING,
    check_io,
    check_refusal,
    declare_migration,
    get_arguments,
    get_export,
    start_cluster,
)
from harness.processes import run_command
from harness.qemu import Qemu
from harness.verdicts import register_case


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


@register_case(
    *map(".".join, itertools.product(("qcow2", "luks", "raw"), ("exit", "cancel")))
)
def guest_restarts_beside_unused_destination(variant):
    """The destination may hold the guest, so a restart needs its exit or an earlier cancellation.

    `--preconfig` holds it between its handshake and its first read, as memory preallocation does.
    """
    image_format, remedy = variant.split(".")
    cluster = start_cluster()
    create_image(cluster, image_format)
    arguments = add_format_layer(get_arguments(cluster, "node1", "unix"), image_format)
    guest = Qemu(arguments, ())
    check_io(guest, "aio_write -P 1 1M 4k")
    declared_arguments = declare_migration(cluster, guest, "node2", "unix")
    unused = Qemu(
        add_format_layer(declared_arguments, image_format), [*INCOMING, "--preconfig"]
    )
    if remedy == "cancel":
        cluster.run_cli("volume migrate disk --cancel")
    guest.quit_process()
    if remedy == "exit":
        unused.execute_command("x-exit-preconfig")
        time.sleep(1)
        check_refusal(cluster, "node1", "unix", get_export(arguments))
        unused.kill_process()
    check_io(Qemu(arguments, ()), "aio_read -P 1 1M 4k", "aio_write 1M 4k")
