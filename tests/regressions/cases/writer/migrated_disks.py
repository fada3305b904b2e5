"""libvirt never puts old data on a volume, and no `virsh migrate` fences a running guest."""

import re

from cases.writer.libvirt import (
    SUITES,
    TCP_ENDPOINT,
    Site,
    check_copy_fails,
    format_migration,
    mark_shareable,
)
from harness.libvirt import HOOK_PATH, check_file_system, create_image
from harness.nbd_client import NbdClient
from harness.processes import create_directory, run_command, start_process
from harness.verdicts import check_promise, register_case, require_condition


@register_case(*SUITES, timeout=420, core_count=2)
def option_names_qvol_disk(version):
    """libvirt tries to copy a disk that `--migrate-disks` names, even onto itself."""
    site = Site(version)
    source, destination = site.start_guest()
    # In the second round, the source has an alias from the hook.
    for _ in range(2):
        options = "--live --copy-storage-all --migrate-disks vda"
        check_copy_fails(source, format_migration(destination, options))
        state = source.run_virsh("domstate --reason vm")
        check_promise(state.startswith("running"), f"the guest is {state!r}")
        source.wait_for_progress()
        source.run_virsh(format_migration(destination))
        source, destination = destination, source
        # The hook may refuse a copy until the guest's next I/O.
        source.wait_for_progress()
    site.verify_disk(source)


@register_case(timeout=420, core_count=2)
def copy_after_manual_declaration():
    """`--xml` has the destination's export name, and the source's alias from an earlier migration."""
    site = Site("11.3")
    destination, source = site.start_guest()
    destination.run_virsh(format_migration(source))
    source.wait_for_progress()
    export, path = source.list_exports()[0], create_directory() / "destination.xml"
    xml = source.run_virsh("dumpxml vm --migratable")
    report = site.cluster.read_json(f"volume migrate disk --from {export}")
    path.write_text(xml.replace(export, report["guest_export"]))
    options = f"--live --copy-storage-all --migrate-disks vda --xml {path}"
    check_copy_fails(source, format_migration(destination, options))
    site.verify_disk(source)


@register_case(timeout=420, core_count=2)
def unwritten_shareable_disk_moves_to_file():
    """The guest is only a reader of `data`. No disk of the destination is a volume."""
    site = Site("11.3")
    source, destination = site.hosts
    path = create_directory() / "destination.xml"
    image_path = create_image()
    root_disk, _, image_disk = re.findall(
        r"(?s)<disk .*?</disk>", xml := site.domain_path.read_text()
    )
    xml = xml.replace(root_disk, "").replace(image_disk, "")
    site.domain_path.write_text(mark_shareable(xml))
    source.run_virsh(f"create --paused {site.domain_path}")
    xml = source.run_virsh("dumpxml vm --migratable").replace("'network'", "'file'")
    element = f"<source file='{image_path}'/>"
    path.write_text(re.sub(r"(?s)<source protocol.*?</source>", element, xml))
    command = format_migration(destination, f"--live --copy-storage-all --xml {path}")
    source.check_virsh_fails(command, "cannot move the guest off data")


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

    def check_move_fails(self, expected_text):
        source = self.site.hosts[0]
        source.check_virsh_fails(self.command, expected_text)
        source.wait_for_progress()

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


@register_case(timeout=420, core_count=2)
def move_beside_silent_destination():
    """The client stands for a destination whose host has died, which counts as connected until a timeout."""
    site = Site("11.3")
    move, source = StorageMove(site), site.hosts[0]
    client = NbdClient(site.cluster.nodes["node3"].nbd_socket, move.export)
    client.write_block(0)
    move.start_source(mark_shareable(move.xml))
    move.check_move_fails("Remove its <shareable/>")
    source.shut_down_guest()
    move.start_source(move.xml)
    check_copy_fails(source, move.command)
    source.wait_for_progress()
    export = site.cluster.read_json("volume handover copy")["guest_export"]
    move.path.write_text(move.path.read_text().replace(move.export, export))
    move.complete_move()


@register_case(*SUITES, "without_hook", timeout=420, core_count=2)
def shareable_disk_moves_to_file(variant):
    """libvirt would run the guest on the empty file. Without `<shareable/>`, it copies the disk."""
    site = Site(variant if variant in SUITES else "11.3")
    move, (source, destination) = StorageMove(site), site.hosts
    site.cluster.run_cli("dev store kill")
    path = create_directory() / "image"
    run_command("truncate", "--size", "64M", path)
    if variant == "without_hook":
        destination.get_path(HOOK_PATH).write_text("#!/bin/sh\n")

    def start_source(xml):
        move.start_source(xml)
        xml = move.path.read_text().replace("type='network'", "type='file'")
        element = f"<source file='{path}'/>"
        move.path.write_text(re.sub(r"(?s)<source protocol.*?</source>", element, xml))

    start_source(mark_shareable(move.xml))
    if variant != "without_hook":
        move.check_move_fails("Remove its <shareable/>")
    elif source.try_virsh(f"{move.command} --suspend").returncode == 0:
        # The suspended guest has written nothing to `path`.
        check_promise(any(path.read_bytes()), "the guest has moved to an empty file")
        destination.run_virsh("resume vm")
    if "vm" in source.run_virsh("list --name"):
        source.shut_down_guest()
        start_source(move.xml)
        source.run_virsh(move.command)
    destination.wait_for_progress()
    destination.shut_down_guest()
    check_file_system(path)


@register_case(timeout=420, core_count=2)
def other_shareable_disk_is_skipped():
    """The hook accepts a disk like the printed one if its volume has no client, or if the host has no config."""
    site = Site("11.3")
    source, destination = site.hosts
    path = create_directory() / "shared"
    run_command("truncate", "--size", "16M", path)
    xml = site.domain_path.read_text()
    disks = f"""<disk type='file'><driver type='raw' cache='writeback'/>
      <source file='{create_image()}'/><target dev='vda'/><shareable/></disk>
      <disk type='file'><driver type='raw'/><source file='{path}'/><target dev='vdb'/>
      <blockio physical_block_size='4096'/><serial>data</serial><shareable/></disk>"""
    site.domain_path.write_text(re.sub(r"(?s)<disk .*</disk>", disks, xml))
    source.run_virsh(f"create {site.domain_path}")
    source.get_path("etc/qvol/qvol.toml").unlink()
    for _ in range(2):
        source.wait_for_progress()
        options = "--live --unsafe --copy-storage-all"
        source.run_virsh(format_migration(destination, options))
        source, destination = destination, source
    source.wait_for_progress()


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
