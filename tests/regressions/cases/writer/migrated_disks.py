"""libvirt never puts old data on a volume, and no `virsh migrate` fences a running guest."""

import re

from cases.writer.libvirt import (
    SUITES,
    TCP_ENDPOINT,
    Site,
    format_migration,
    mark_shareable,
)
from harness.libvirt import check_file_system
from harness.processes import create_directory, start_process
from harness.verdicts import check_promise, register_case, require_condition


@register_case(*SUITES, timeout=420, core_count=2)
def option_names_qvol_disk(version):
    """libvirt tries to copy a disk that `--migrate-disks` names, even if it is shareable."""
    site = Site(version)
    site.domain_path.write_text(mark_shareable(site.domain_path.read_text()))
    site.hosts[0].run_virsh("undefine vm")
    site.hosts[0].run_virsh(f"define {site.domain_path}")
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


class StorageMove:
    """Moves a guest with one disk to the volume `copy`."""

    def __init__(self, site):
        self.site = site
        site.cluster.run_cli("dev store restore")
        site.cluster.retry_cli("volume create copy --size 64MiB")
        self.export = site.cluster.read_json("volume uri copy")["guest_export"]
        # Only the root disk stays.
        self.xml = re.sub(
            r"(?s)</disk>.*</disk>", "</disk>", site.domain_path.read_text()
        )
        self.path = create_directory() / "destination.xml"
        options = f"--live --copy-storage-all --xml {self.path}"
        self.command = format_migration(site.hosts[1], options)

    def start_source(self, xml):
        source = self.site.hosts[0]
        self.site.domain_path.write_text(xml)
        source.run_virsh(f"create {self.site.domain_path}")
        source.wait_for_progress()
        running_xml = source.run_virsh("dumpxml vm --migratable")
        self.path.write_text(running_xml.replace(source.list_exports()[0], self.export))

    def complete_move(self):
        source, destination = self.site.hosts
        source.run_virsh(self.command)
        destination.wait_for_progress()
        destination.shut_down_guest()
        check_file_system(self.site.cluster.get_uri("node3", "copy"))


@register_case(timeout=420, core_count=2)
def destination_has_another_volume():
    """libvirt copies the printed disk. It would skip a shareable one, so the hook refuses that."""
    site = Site("11.3")
    move, source = StorageMove(site), site.hosts[0]
    move.start_source(mark_shareable(move.xml))
    source.check_virsh_fails(move.command, "Remove its <shareable/>")
    source.shut_down_guest()
    move.start_source(move.xml)
    move.complete_move()


@register_case(timeout=420, core_count=2)
def move_after_killed_destination():
    """The dead destination stays the writer of `copy`, under the name that the next one has."""
    site = Site("11.3", TCP_ENDPOINT)
    move, cluster, (source, destination) = StorageMove(site), site.cluster, site.hosts

    def list_writer_states():
        clients = cluster.show_volume("copy")["clients"]
        return [it["is_connected"] for it in clients if it["role"] == "writer"]

    move.start_source(move.xml)
    source.run_virsh("migrate-setspeed vm 1")
    process = start_process(*source.build_virsh_command(move.command))
    require_condition(list_writer_states, 60, "the copy's first write")
    destination.kill_qemu()
    assert process.wait(60) != 0
    require_condition(lambda: not any(list_writer_states()), 30, "the disconnection")
    source.run_virsh("migrate-setspeed vm 10000")
    source.check_virsh_fails(move.command, "qvol volume handover copy")
    export = cluster.read_json("volume handover copy")["guest_export"]
    move.path.write_text(move.path.read_text().replace(move.export, export))
    move.complete_move()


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
