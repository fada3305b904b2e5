"""`qvol pin` keeps `mv` and `rm` from unlinking a node's files."""

import os
import time

from harness.blocks import MIB
from harness.dev_cluster import DevCluster
from harness.processes import get_program, run_command
from harness.routed_cluster import RoutedCluster
from harness.systemd_host import SystemdHost
from harness.verdicts import check_promise, register_case, wait_until

BLOCK_INDEX = 100_000


@register_case("ext4", "xfs")
def removal_follows_slow_copy(file_system):
    """As in `mv` of large files, checkpoints happen between the copy and the removal."""
    cluster = DevCluster(3, disk={"size": 600 * MIB, "file_system": file_system})
    cluster.pin_disks()
    cluster.create_volume()
    directories = [node.mapped_directory for node in cluster.nodes.values()]
    copies = {
        it: cluster.directory / f"copy{index}" for index, it in enumerate(directories)
    }

    def write_and_checkpoint(label):
        cluster.write_block("node1", label, index=BLOCK_INDEX)
        cluster.fill_volume("node1", 64)
        time.sleep(4)

    write_and_checkpoint("old")
    for directory, copy in copies.items():
        run_command("cp", "-a", directory, copy)
    write_and_checkpoint("new")
    for directory in directories:
        run_command("rm", *directory.glob("data-*"), check=False)
    cluster.kill_nodes(*cluster.nodes)
    for directory, copy in copies.items():
        if not (directory / "data-0").exists():
            run_command("cp", "-a", copy / "data-0", directory)
    cluster.start_nodes(*cluster.nodes)
    label = cluster.try_read_label("node1", timeout=10, index=BLOCK_INDEX)
    check_promise(
        label == "new", f"the block that was acknowledged as 'new' has {label=}"
    )
    cluster.run_cli("volume delete disk --force")
    cluster.restart_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    cluster.create_volume("second")
    cluster.write_block("node1", export="second")
    cluster.wait_until_healthy("second")
    check_promise(not (lines := cluster.search_logs("not permitted")), f"{lines=}")


@register_case()
def status_and_unpinning():
    """Status counts the unpinned disks. Only a stopped node's disk can be unpinned."""
    cluster = DevCluster()

    def wait_for_status(expected_count):
        note = f"{expected_count} with an unpinned disk"
        is_reported = wait_until(lambda: note in cluster.run_cli("status").text, 10)
        check_promise(is_reported, f"status does not say {note!r}")

    wait_for_status(3)
    cluster.run_pin_command("node1")
    wait_for_status(2)
    check_promise(
        cluster.get_host("node1")["disk"]["is_pinned"], "node1 is not listed as pinned"
    )
    result = cluster.run_pin_command("node1", "unpin", check=False)
    check_promise("stop that node" in result.text, f"unpin says {result.text!r}")
    cluster.stop_nodes("node1")
    cluster.run_pin_command("node1", "unpin")
    run_command("rm", "-r", cluster.nodes["node1"].mapped_directory)


@register_case()
def packaged_unit_pins_disk():
    """The disk stays pinned after a stop. `qvol format` unpins it, and the next start pins it again."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)

    def check_pinned():
        is_pinned = wait_until(
            lambda: (cluster.get_host("spare").get("disk") or {}).get("is_pinned"), 20
        )
        check_promise(is_pinned, host.run_shell("journalctl -o cat -u qvol-pin"))

    host.join_cluster()
    check_pinned()
    host.run_shell("systemctl stop qvol.socket qvol")
    text = host.run_shell("rm -r /var/lib/qvol/mapped", check=False)
    check_promise("not permitted" in text, f"rm says {text!r}")
    host.run_shell(
        "qvol format && touch /var/lib/qvol/mapped/unpinned && systemctl start qvol"
    )
    cluster.wait_for_hosts(4)
    check_pinned()
    # As when a node of 0.2.0 crashes after the package's upgrade.
    host.run_shell(
        "systemctl stop qvol-pin && chattr -i /var/lib/qvol/mapped"
        " && systemctl kill --signal KILL --kill-whom main qvol"
    )
    command = "lsattr -d /var/lib/qvol/mapped"
    is_pinned = wait_until(lambda: "i" in host.run_shell(command).split()[0], 20)
    check_promise(is_pinned, "an automatic restart does not start qvol-pin")


@register_case()
def packaged_node_uses_only_pinned_disks():
    """A disk waits for the unit, which also pins a disk that the config does not list."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    host.run_shell("install -d -o qvol -m 700 /var/lib/added")
    cluster.run_cli("disk add spare /var/lib/added")
    text = host.run_shell("rm -r /var/lib/added/mapped", check=False)
    check_promise("not permitted" in text, f"rm says {text!r}")

    def is_available():
        return (cluster.get_host("spare").get("disk") or {}).get("is_available")

    host.run_shell(
        "systemctl stop qvol.socket qvol qvol-pin && qvol unpin"
        " && systemctl mask qvol-pin && systemctl start --no-block qvol"
    )
    is_reported = wait_until(
        lambda: "is not pinned" in host.run_shell("journalctl -o cat -u qvol"), 20
    )
    check_promise(is_reported and not is_available(), "an unpinned disk is in use")
    host.run_shell("qvol pin")
    check_promise(wait_until(is_available, 20), "the pinned disk is not in use")


@register_case()
def packaged_node_starts_on_linked_directory():
    """The link belongs to the service's user, so root does not otherwise follow it."""
    cluster = RoutedCluster()
    host = SystemdHost(cluster)
    host.join_cluster()
    host.run_shell(
        "systemctl stop qvol.socket qvol qvol-pin && qvol unpin && cd /var/lib"
        " && systemctl mask --now var-lib-qvol.mount && echo > /etc/fstab"
        " && rmdir qvol && ln -s ../../disk qvol && chown -h qvol qvol"
        " && systemctl start qvol"
    )
    is_pinned = wait_until(
        lambda: (cluster.get_host("spare").get("disk") or {}).get("is_pinned"), 20
    )
    check_promise(is_pinned, host.run_shell("journalctl -o cat -u qvol -u qvol-pin"))


@register_case()
def node_of_root_pins_its_disk():
    cluster = DevCluster()
    cluster.stop_nodes("node1")
    del os.environ["QVOL_REQUIRE_PIN"]
    cluster.nodes["node1"].arguments.remove("--format-if-empty")
    cluster.start_nodes("node1")
    is_pinned = wait_until(
        lambda: (cluster.get_host("node1").get("disk") or {}).get("is_pinned"), 20
    )
    check_promise(is_pinned, "node1 is not listed as pinned")


@register_case()
def unprivileged_node_waits_for_pin():
    cluster = DevCluster()
    cluster.stop_nodes("node1")
    del os.environ["QVOL_REQUIRE_PIN"]
    node = cluster.nodes["node1"]
    node.arguments.remove("--format-if-empty")
    node.command_prefix = ("setpriv", "--bounding-set=-linux_immutable")
    cluster.start_nodes("node1", wait=False)
    is_refused = wait_until(
        lambda: "is not pinned, so" in cluster.try_cli("status --json").text, 20
    )
    check_promise(is_refused, f"node1 is listed as {cluster.get_host('node1')}")


@register_case("unpinned", "pinned")
def upgrade_of_unprivileged_node(state):
    """011c162 served from a disk that it could not pin."""
    cluster = DevCluster(3, program="QVOL_011C162")
    cluster.stop_nodes("node1")
    del os.environ["QVOL_REQUIRE_PIN"]
    node = cluster.nodes["node1"]
    node.arguments.remove("--format-if-empty")
    node.command_prefix = ("setpriv", "--bounding-set=-linux_immutable")
    if state == "pinned":
        run_command("chattr", "+i", node.data_directory / "mapped")
    cluster.start_nodes("node1")
    program = get_program()
    arguments = ("reload", "--force", "--binary", program, node.pid)
    result = run_command(program, *arguments, check=False)
    check_promise(
        result.returncode == 0
        if state == "pinned"
        else "no disk is pinned" in result.text,
        f"the reload says {result.text!r}",
    )


@register_case()
def root_follows_no_link_of_the_service_user():
    """`qvol format` neither writes a link's target, nor gives it to the user `qvol`."""
    host = SystemdHost(RoutedCluster())
    host.join_cluster()
    host.run_shell("systemctl stop qvol.socket qvol && qvol unpin")
    host.run_shell("mkdir /var/lib/target && echo content > /var/lib/target/file")
    for link, target in [
        ("/var/lib/qvol/probe", "/var/lib/target/file"),
        ("/var/lib/qvol-state/spare", "/var/lib/target"),
    ]:
        host.run_shell(f"rm -rf {link}; ln -s {target} {link}; chown -h qvol {link}")
        text = host.run_shell("qvol format", check=False)
        state = host.run_shell("cd /var/lib/target; stat -c %U . file; head -c 7 file")
        check_promise(
            "symbolic link" in text and state.split() == ["root", "root", "content"],
            f"with {link}, format says {text!r}, and {state=}",
        )
        host.run_shell(f"rm {link}")
    host.run_shell("qvol format")


@register_case()
def packaged_unit_pins_upgraded_disk():
    """As after 0.2.0, the start has to create the subdirectory first."""
    host = SystemdHost(RoutedCluster())
    host.join_cluster()
    host.run_shell(
        "systemctl stop qvol.socket qvol qvol-pin && qvol unpin && cd /var/lib/qvol"
        " && find mapped -type f -empty -delete && mv mapped/* . && rmdir mapped"
        " && echo 'qvol data directory, format version 7' > format && systemctl start qvol"
    )
    command = "touch /var/lib/qvol/mapped/new && rm /var/lib/qvol/mapped/new"
    is_pinned = wait_until(
        lambda: "not permitted" in host.run_shell(command, check=False), 20
    )
    check_promise(is_pinned, host.run_shell("journalctl -o cat -u qvol-pin"))


@register_case()
def move_during_import():
    """`mv` takes the files that are not imported yet, which are not pinned. The runbook puts them back."""
    settings = {"resync_min_rate": "1MiB", "resync_max_rate": "1MiB"}
    cluster = DevCluster(3, settings, program="QVOL_0_2_0")
    names = ("first", "second")
    for name in names:
        cluster.create_volume(name)
        cluster.write_block("node1", name, export=name, index=BLOCK_INDEX)
        cluster.fill_volume("node1", 32, export=name)
    time.sleep(5)
    cluster.stop_nodes(*cluster.nodes)
    cluster.program = get_program()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_for_hosts()
    cluster.pin_disks()
    target = cluster.directory / "target"
    target.mkdir()
    run_command("mount", "-t", "tmpfs", "tmpfs", target)
    for name, node in cluster.nodes.items():
        result = run_command("mv", node.data_directory, target / name, check=False)
        assert "not permitted" in result.text, result.text
        assert any((target / name).glob("*.table")), "the import has ended"

    def read_labels(timeout):
        return [
            cluster.try_read_label("node1", name, timeout=timeout, index=BLOCK_INDEX)
            for name in names
        ]

    first_labels = read_labels(3)
    cluster.stop_nodes(*cluster.nodes)
    for name, node in cluster.nodes.items():
        paths = [it for it in (target / name).iterdir() if it.name != "mapped"]
        run_command("mv", *paths, node.data_directory)
    run_command("umount", target)
    cluster.start_nodes(*cluster.nodes)
    labels, defects = read_labels(10), cluster.search_logs("damaged|corrupt")
    check_promise(
        labels == list(names) and not defects, f"{first_labels=}, {labels=}, {defects=}"
    )
