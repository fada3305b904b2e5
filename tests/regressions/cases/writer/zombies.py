"""A handover fences a guest and all its destinations for good, whatever fault they are behind."""

import time

from cases.writer.faults import DESTINATION, SOURCE, Fault, list_variants
from cases.writer.migration_faults import FAULTS
from harness.guests import (
    check_io,
    check_refusal,
    check_write_fails,
    declare_migration,
    get_arguments,
    get_export,
    migrate_guest,
    start_guest,
)
from harness.qemu import Qemu, QemuIo
from harness.verdicts import check_promise, register_case

STEPS = ("running", "declared", "connected", "overtaken")


@register_case(*list_variants(STEPS, FAULTS))
def handover_fences_guest(variant):
    """The zombies are qemu-io, which can write at any step. The store is down."""
    step, kind, transport = variant.split(".")
    fault = Fault(kind)
    cluster = fault.cluster
    cluster.run_cli("dev store stall")
    zombies = [QemuIo(fault.route_arguments(get_arguments(cluster, SOURCE, transport)))]
    check_io(zombies[0], "write -P 1 0 4k")
    exports = [get_export(zombies[0].disk_arguments)]
    if step != "running":
        arguments = declare_migration(cluster, zombies[0], DESTINATION, transport)
        exports.append(get_export(arguments))
    if step in ("connected", "overtaken"):
        zombies.append(QemuIo(fault.route_arguments(arguments)))
    if step == "overtaken":
        check_io(zombies[1], "write -P 1 0 4k")

    def check_revocation(node):
        for export in exports:
            check_refusal(cluster, node, transport, export, "revoked")
            result = cluster.try_cli(f"volume migrate disk --from {export}")
            check_promise(
                result.returncode == 5 and "revoked" in result.text,
                f"the zombie's declaration gave {result.text!r}",
            )

    fault.inject()
    guest = Qemu(get_arguments(cluster, "node1", transport, "handover disk"), ())
    check_revocation("node2")
    check_io(guest, "aio_read -P 1 0 4k", "aio_write -P 2 0 4k")
    guest = migrate_guest(cluster, guest, "node2", transport)
    check_io(guest, "aio_write -P 2 0 4k")
    # The role is free from now on, so only the handover stops the zombies.
    guest.quit_process()
    check_revocation("node2")
    fault.end()
    for zombie in zombies:
        check_write_fails(zombie)
    check_revocation(DESTINATION)

    # Beside the zombies, whose writes may still wait, the guest runs on their nodes.
    guest = start_guest(cluster, SOURCE, transport)
    guest = migrate_guest(cluster, guest, DESTINATION, transport)
    time.sleep(1)
    check_io(guest, "aio_read -P 2 0 4k", "aio_write 0 4k")
