"""libvirt never puts old data on a volume, and no `virsh migrate` fences a running guest."""

from cases.writer.libvirt import SUITES, Site, format_migration
from harness.processes import create_directory
from harness.verdicts import check_promise, register_case


@register_case(*SUITES, timeout=420, core_count=2)
def option_names_qvol_disk(version):
    """libvirt tries to copy a disk that `--migrate-disks` names, even if it is shareable."""
    site = Site(version)
    source, destination = site.start_guest()
    # In the second round, the source has an alias from the hook.
    for _ in range(2):
        options = "--live --copy-storage-all --migrate-disks vda"
        result = source.try_virsh(format_migration(destination, options))
        state = source.run_virsh("domstate --reason vm")
        check_promise(
            state.startswith("running") and "export" in result.text,
            f"virsh gave {result.text[:300]!r}, and the guest is {state!r}",
        )
        source.wait_for_progress()
        source.run_virsh(format_migration(destination))
        source, destination = destination, source
    site.verify_disk(source)


@register_case(timeout=300, core_count=2)
def saved_image_is_older_than_volume():
    """The restored guest would write its outdated caches to a file system that has changed since."""
    host, _ = Site("11.3").start_guest()
    path = create_directory() / "saved"
    host.run_virsh(f"save vm {path}")
    host.run_virsh(f"restore {path}")
    host.wait_for_progress()
    host.run_virsh("destroy vm")
    result = host.try_virsh(f"restore {path}")
    check_promise(result.returncode != 0, f"the second restore gave {result.text!r}")
