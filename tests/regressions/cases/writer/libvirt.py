"""A Linux guest on two libvirt hosts with the packaged hook. Nobody declares anything, and the store is down."""

import os
import re
import shlex
import time
from pathlib import Path

from harness.dev_cluster import DevCluster
from harness.libvirt import (
    HOOK,
    HOOK_PATH,
    SOCKET_PATH,
    Host,
    boot_hosts,
    check_file_system,
    create_image,
    write_domain,
)
from harness.processes import create_directory, get_program, run_command, start_process
from harness.verdicts import check_promise, register_case, require_condition, wait_until

# libvirt 9.0 cannot reconnect an NBD disk, so its guests use `qvol attach`.
SUITES = {"9.0": "bookworm", "11.3": "trixie"}
TCP_ENDPOINT = "--node node3 --tcp"
MOVE = "--live --persistent --undefinesource"
register_libvirt_case = register_case(*SUITES, timeout=300, core_count=3)


class Site:
    """node1 and node2 are libvirt hosts. The domain `vm` is defined on the first.

    Its root disk is `disk`. It never writes `data`, and shares the read-only `image`.
    """

    def __init__(self, version, endpoint=f"--socket {SOCKET_PATH}"):
        self.cluster = cluster = DevCluster(options="--store etcd")
        disks = []
        for name, target in [("disk", "vda"), ("data", "vdb"), ("image", "vdc")]:
            cluster.create_volume(name, size="64MiB")
            options = f"{endpoint} --target {target} --libvirt-version {version}"
            disks.append(
                cluster.read_json(f"volume uri {name} {options}")["libvirt_xml"]
            )
        disks[-1] = disks[-1].replace("</disk>", "<readonly/></disk>")
        if endpoint == TCP_ENDPOINT:
            # The hosts have one address, so they would be one client under a guest's name.
            disks[-1] = re.sub(r"@[\w-]+", "", disks[-1])
        self.domain_path = write_domain("vm", "\n".join(disks))
        run_command("nbdcopy", create_image(), cluster.get_uri("node3"))
        cluster.run_cli("dev store kill")
        cluster.stop_nodes("node1", "node2")
        self.hosts = [
            Host(cluster, name, SUITES[version], has_frontend=version == "9.0")
            for name in ("node1", "node2")
        ]
        boot_hosts(*self.hosts)
        self.hosts[0].run_virsh(f"define {self.domain_path}")

    def start_guest(self):
        self.hosts[0].run_virsh("start vm")
        self.hosts[0].wait_for_progress()
        return self.hosts

    def verify_disk(self, host):
        """Shuts the guest down, and checks the file system that it leaves."""
        host.wait_for_progress()
        host.shut_down_guest()
        check_file_system(self.cluster.get_uri("node3"))


def check_copy_fails(host, command):
    """The copy must fail for lack of its export. A refusal of the hook has that word too."""
    result = host.try_virsh(command)
    is_copy_error = "export" in result.text and "cannot tell" not in result.text
    check_promise(
        result.returncode != 0 and is_copy_error,
        f"{host.name}: virsh {command} gave {result.text!r}",
    )


def mark_shareable(xml):
    """Marks each qvol disk."""
    return re.sub(r"(</serial>)", r"\1<shareable/>", xml)


def format_migration(destination, options=MOVE, name="vm"):
    return f"migrate {options} {name} {destination.uri} tcp://127.0.0.1"


def start_slow_migration(source, destination, options=MOVE):
    """Returns virsh's process, once the transfer has begun."""
    source.run_virsh("migrate-setspeed vm 1")
    command = format_migration(destination, options)
    process = start_process(*source.build_virsh_command(command))
    require_condition(
        lambda: "Data processed" in source.try_virsh("domjobinfo vm").text,
        30,
        "the transfer",
    )
    return process


def abort_migration(cluster, source, destination, abort):
    """Calls `abort` during the transfer."""
    process = start_slow_migration(source, destination)
    assert cluster.show_volume()["successor"]["client"]
    abort()
    assert process.wait(60) != 0
    source.run_virsh("migrate-setspeed vm 10000")
    has_ended = wait_until(lambda: cluster.show_volume()["successor"] is None, 10)
    check_promise(has_ended, f"after the abort, {has_ended=} for the successor")


@register_libvirt_case
def precopy_and_postcopy(version):
    site = Site(version)
    first, second = site.start_guest()
    static_exports = first.list_exports()
    first.run_virsh(format_migration(second))
    second.wait_for_progress()
    exports = second.list_exports()
    check_promise(
        exports == [*(f"{it}+1" for it in static_exports[:2]), static_exports[2]]
        and second.list_exports("--inactive") == static_exports,
        f"the running domain has {exports=}",
    )
    # The switch of --timeout-postcopy fails if the transfer has not begun by then.
    options = f"{MOVE} --postcopy --postcopy-bandwidth 20"
    process = start_slow_migration(second, first, options)
    second.run_virsh("migrate-postcopy vm")
    returncode = process.wait(120)
    check_promise(returncode == 0, f"the post-copy migration has {returncode=}")
    site.verify_disk(first)
    first.run_virsh("start vm")
    first.wait_for_progress()


@register_libvirt_case
def cancellation_and_restore(version):
    """The saved image has the name that the migration gave the guest."""
    site = Site(version)
    first, second = site.start_guest()
    abort_migration(
        site.cluster, first, second, lambda: first.run_virsh("domjobabort vm")
    )
    first.wait_for_progress()
    first.run_virsh(format_migration(second))
    second.run_virsh("managedsave vm")
    second.run_virsh("start vm")
    second.wait_for_progress()
    path = create_directory() / "saved"
    second.run_virsh(f"save vm {path}")
    first.run_virsh(f"restore {path}")
    site.verify_disk(first)


@register_case(timeout=300, core_count=3)
def tcp_disk_without_reconnection():
    """Its guest would pause after the switchover, so the hook refuses."""
    site = Site("9.0", TCP_ENDPOINT)
    first, second = site.start_guest()
    first.check_virsh_fails(format_migration(second), "<reconnect delay>")
    successor = site.cluster.show_volume()["successor"]
    check_promise(successor is None, f"after the refusal, {successor=}")
    site.verify_disk(first)


@register_case(timeout=300, core_count=3)
def tcp_destination_is_killed():
    """Only the hook can tell the cluster that the destination has exited. The source then restarts."""
    site = Site("11.3", TCP_ENDPOINT)
    first, second = site.start_guest()
    abort_migration(site.cluster, first, second, second.kill_qemu)
    first.run_virsh("destroy vm")
    site.start_guest()
    first.run_virsh(format_migration(second))
    site.verify_disk(second)


@register_libvirt_case
def autostart_after_every_host_reboots(version):
    site = Site(version)
    first, second = site.start_guest()
    first.run_virsh(format_migration(second))
    second.run_virsh("autostart vm")
    second.wait_for_progress()
    for host in site.hosts:
        host.cut_power()
    site.cluster.kill_nodes("node3")
    site.cluster.start_nodes("node3")
    boot_hosts(*site.hosts)
    second.wait_for_progress()
    second.run_virsh(format_migration(first))
    site.verify_disk(first)


@register_libvirt_case
def second_start(version):
    """It is refused from an offline migration's XML, and so is a migration without the hook."""
    site = Site(version)
    first, second = site.hosts
    first.run_virsh(format_migration(second, "--offline --persistent"))
    site.start_guest()
    second.check_virsh_fails("start vm", "in use")
    second.run_virsh("undefine vm")
    # This copy of the running guest has the names of a declared destination.
    first.run_virsh(format_migration(second, "--offline --persistent"))
    second.check_virsh_fails("start vm", "in use")
    second.run_virsh("undefine vm")
    hook_path = second.get_path(HOOK_PATH)
    hook_text = hook_path.read_text()
    hook_path.write_text("#!/bin/sh\n")
    first.check_virsh_fails(format_migration(second), "in use")
    hook_path.write_text(hook_text)
    first.run_virsh(format_migration(second, "--live"))
    first.check_virsh_fails("start vm", "in use")
    site.verify_disk(second)


@register_libvirt_case
def storage_copy(version):
    """Only the local disk is copied. Without `--migrate-disks` libvirt tries to copy the volumes too."""
    site = Site(version)
    first, second = site.hosts
    for host in site.hosts:
        run_command("truncate", "--size", "16M", host.get_path("root/scratch"))
    disk = """<disk type='file'><driver type='raw'/>
      <source file='/root/scratch'/><target dev='vdd'/></disk>"""
    xml = site.domain_path.read_text().replace("</devices>", f"{disk}</devices>")
    options = "--live --copy-storage-all"
    command = format_migration(second, f"{options} --migrate-disks vdd")
    site.domain_path.write_text(mark_shareable(xml))
    first.run_virsh(f"create {site.domain_path}")
    first.check_virsh_fails(command, "Remove its <shareable/>")
    first.wait_for_progress()
    first.shut_down_guest()
    site.domain_path.write_text(xml)
    first.run_virsh(f"create {site.domain_path}")
    check_copy_fails(first, format_migration(second, options))
    first.wait_for_progress()
    first.run_virsh(command)
    site.verify_disk(second)


@register_libvirt_case
def zombie_migrates(version):
    """The zombie runs on through a failover, and migrates once the volume is free."""
    site = Site(version)
    first, second = site.start_guest()
    site.cluster.run_cli(f"volume handover --domain {site.domain_path}")
    second.run_virsh(f"create {site.domain_path}")
    second.wait_for_progress()
    state = first.run_virsh("domstate --reason vm")
    check_promise("paused (I/O error)" in state, f"the zombie is {state!r}")
    site.verify_disk(second)
    first.check_virsh_fails(format_migration(second), "revoked")
    second.get_path(HOOK_PATH).write_text("#!/bin/sh\n")
    first.check_virsh_fails(format_migration(second), "revoked")
    first.run_virsh("resume vm")
    time.sleep(2)
    first.run_virsh("destroy vm")
    first.check_virsh_fails("start vm", "revoked")
    first.run_virsh(f"define {site.domain_path}")
    site.start_guest()


@register_libvirt_case
def other_domains_need_no_qvol(version):
    """Neither host has a config, and the first then has no program either."""
    site = Site(version)
    first, second = site.hosts
    for host in site.hosts:
        host.get_path("etc/qvol/qvol.toml").unlink()
    disk = f"""<disk type='file'><driver type='raw' cache='writeback'/>
      <source file='{create_image()}'/><target dev='vda'/></disk>"""
    first.run_virsh(f"create {write_domain('other', disk)}")
    first.run_virsh(format_migration(second, "--live --unsafe", "other"))
    second.wait_for_progress("other")
    run_command(
        *("nsenter", "--target", first.get_init_pid(), "--mount"),
        *("umount", "--lazy", first.directory / "root/usr/bin/qvol"),
    )
    first.get_path("usr/bin/qvol").unlink()
    second.run_virsh(format_migration(first, "--live --unsafe", "other"))
    first.wait_for_progress("other")
    first.run_virsh("destroy other")


@register_case(timeout=300, core_count=3)
def running_disk_grows():
    """The guest writes `disk`, and leaves `data` idle."""
    site = Site("11.3")
    host, _ = site.start_guest()
    site.cluster.run_cli("dev store restore")
    path = create_directory() / "virsh"
    virsh = shlex.join(map(str, host.build_virsh_command("")))
    path.write_text(f'#!/bin/sh\nexec {virsh} "$@"\n')
    path.chmod(0o755)
    environment = os.environ | {"PATH": f"{path.parent}:{os.environ['PATH']}"}
    for name, target in [("disk", "vda"), ("data", "vdb")]:
        command = f"volume resize {name} --size 128MiB --domain vm"
        site.cluster.retry_cli(command, env=environment)
        info = host.run_virsh(f"domblkinfo vm {target}")
        check_promise(re.search(r"Capacity: +134217728", info), f"{target} has {info=}")
    site.verify_disk(host)


@register_case(timeout=300, core_count=3)
def planned_restart_without_reconnect():
    """A guest of libvirt 9.0 fails if it loses its connection to `qvol attach`."""
    site = Site("9.0")
    host, _ = site.start_guest()
    enter = ("nsenter", "--target", host.get_init_pid(), "--mount", "--pid", "--root")
    # The node and the frontend are the first two children of the host's init.
    script = "for pid in $(cut -d' ' -f1,2 /proc/1/task/1/children); do qvol reload --force $pid || exit; done"
    for _ in range(3):
        result = run_command(*enter, "sh", "-c", script, check=False)
        check_promise(result.stdout.split() == ["restarted"] * 2, result.text)
        host.wait_for_progress()
    site.verify_disk(host)


@register_case()
def apparmor_profile_includes_rule():
    """This reads the rules, and needs no kernel that enforces them."""
    manifest = (HOOK.parents[1] / "crates/qvol/Cargo.toml").read_text()
    asset = re.search(r'"../../packaging/(\S+)", "etc/apparmor.d/(\S+)/qvol"', manifest)
    check_promise(asset, "the package has a file for AppArmor")
    path = "trixie/etc/apparmor.d/abstractions/libvirt-qemu"
    profile = (Path(get_program("QVOL_LIBVIRT")) / path).read_text()
    rules = (HOOK.parent / asset[1]).read_text()
    patterns = re.findall(r"(?m)^(\S+) rw,$", rules)
    check_promise(
        f"include if exists <{asset[2]}>" in profile
        and any(Path(SOCKET_PATH).match(pattern) for pattern in patterns),
        f"the profile includes {asset[2]}, which allows {patterns}",
    )
