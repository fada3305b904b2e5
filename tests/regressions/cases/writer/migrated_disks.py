"""No `virsh migrate` fences a running guest."""

from cases.writer.libvirt import Site, format_migration
from harness.verdicts import check_promise, register_case


@register_case(timeout=420, core_count=2)
def option_names_qvol_disk():
    """libvirt copies a disk that `--migrate-disks` names, even if it is shareable."""
    source, destination = Site("11.3").start_guest()
    options = "--live --copy-storage-all --migrate-disks vda"
    result = source.try_virsh(format_migration(destination, options))
    host = destination if result.returncode == 0 else source
    state = host.run_virsh("domstate --reason vm")
    check_promise(
        state.startswith("running"),
        f"virsh gave {result.text[:200]!r}, and the guest is {state!r}",
    )
    host.wait_for_progress()
