"""A CA rotation keeps waiting for a TLS guest or a frontend while that is disconnected."""

from harness.deployment import Deployment
from harness.guests import INCOMING, get_export, run_migration
from harness.processes import get_program, read_log, run_command
from harness.qemu import Qemu
from harness.verdicts import check_promise, register_case, require_condition


def wait_for_blocker(activate, text):
    require_condition(
        lambda: text in read_log("activate") or activate.poll() is not None, 30, text
    )
    check_promise(activate.poll() is None, f"activate says {read_log('activate')!r}")


def issue_certificate(cluster, name, role="frontend"):
    directory = cluster.directory / name
    cluster.run_cli(
        f"cert issue {role} {name} --all-tenants --output-directory {directory}"
    )
    return directory


def start_frontend(cluster, name, *options):
    directory = issue_certificate(cluster, name)
    return cluster.start_frontend(name, "--credentials", directory, *options)


def prepare_rotation(cluster):
    cluster.run_cli("cert rotate-ca prepare")
    for host in cluster.nodes:
        cluster.join_host(host)


def start_guest(cluster, options):
    guest = Qemu(cluster.get_qemu_arguments(options))
    guest.complete_io("aio_write 0 4k")
    return guest


def start_activation(cluster):
    return cluster.start_cli("cert rotate-ca activate", log_name="activate")


@register_case()
def frontend_of_guest_restarts():
    """The idle guest does not reconnect."""
    cluster = Deployment()
    cluster.create_volume()
    directory = issue_certificate(cluster, "hv1")
    path, frontend = cluster.start_frontend("attach", "--credentials", directory)
    start_guest(cluster, f"--socket {path}")
    prepare_rotation(cluster)
    frontend.kill()
    issue_certificate(cluster, "hv1")
    activate = start_activation(cluster)
    wait_for_blocker(activate, "serves disk, and is not connected")
    cluster.start_frontend("attach", "--credentials", directory)
    assert activate.wait(30) == 0


@register_case()
def node_of_idle_guest_restarts():
    cluster = Deployment()
    cluster.create_volume()
    directory = issue_certificate(cluster, "vm", "nbd-client")
    options = f"--node node1 --tcp --tls-directory {directory}"
    guest = start_guest(cluster, options)
    prepare_rotation(cluster)
    issue_certificate(cluster, "vm", "nbd-client")
    run_command(cluster.program, "reload", "--force", cluster.nodes["node1"].pid)
    activate = start_activation(cluster)
    wait_for_blocker(activate, "is not connected to node1")
    guest.complete_io("aio_write 0 4k")
    wait_for_blocker(activate, "has disk open on node1")
    guest.kill_process()
    cluster.run_cli("volume handover disk")
    assert activate.wait(30) == 0


@register_case()
def frontend_of_earlier_release():
    """It sends no status, so a volume's report has only its id."""
    cluster = Deployment()
    cluster.create_volume()
    directory = issue_certificate(cluster, "hv1")
    cluster.program = get_program("QVOL_011C162")
    path, _ = cluster.start_frontend("hv1", "--credentials", directory)
    cluster.program = get_program()
    start_guest(cluster, f"--socket {path}")
    prepare_rotation(cluster)
    issue_certificate(cluster, "hv1")
    activate = start_activation(cluster)
    assert activate.wait(60) == 0


@register_case()
def frontend_is_killed_beside_nodes_of_earlier_release():
    """They name no instance, and another frontend stays connected."""
    cluster = Deployment(program="QVOL_011C162")
    cluster.program = get_program()
    cluster.create_volume()
    path, frontend = start_frontend(cluster, "hv1")
    start_guest(cluster, f"--socket {path}")
    prepare_rotation(cluster)
    start_frontend(cluster, "hv2")
    activate = start_activation(cluster)
    wait_for_blocker(activate, '"hv1"')
    frontend.kill()
    wait_for_blocker(activate, "serves disk, and is not connected")


@register_case()
def reader_ends_after_its_frontend():
    """A handover would fence the running writer."""
    cluster = Deployment()
    cluster.create_volume()
    start_guest(cluster, f"--socket {cluster.nodes['node1'].nbd_socket}")
    path, frontend = start_frontend(cluster, "hv1", "--read-only")
    arguments = cluster.get_qemu_arguments(f"--socket {path}")
    arguments[1] += ",read-only=on"
    reader = Qemu(arguments)
    reader.complete_io("aio_read 0 4k")
    frontend.kill()
    frontend.wait()
    reader.kill_process()
    prepare_rotation(cluster)
    activate = start_activation(cluster)
    wait_for_blocker(activate, "serves disk, and is not connected")
    check_promise("handover" not in read_log("activate"), read_log("activate"))


@register_case()
def source_is_killed_after_migration():
    """The dead source stays the writer until the guest writes. A handover would revoke that guest."""
    cluster = Deployment()
    cluster.create_volume()
    options = f"--tcp --tls-directory {issue_certificate(cluster, 'vm', 'nbd-client')}"
    source = Qemu(cluster.get_qemu_arguments(f"--node node1 {options}"), ())
    source.complete_io("aio_write 0 4k")
    prepare_rotation(cluster)
    issue_certificate(cluster, "vm", "nbd-client")
    command = f"volume migrate disk --from {get_export(source.disk_arguments)} --node node2 {options}"
    destination = Qemu(cluster.read_json(command)["qemu_arguments"], INCOMING)
    run_migration(source, destination)
    source.kill_process()
    activate = start_activation(cluster)
    wait_for_blocker(activate, "is not connected to node1")
    advice = read_log("activate")
    check_promise(
        "volume handover" not in advice and "destination write" in advice, advice
    )
    destination.complete_io("aio_write 0 4k")
    check_promise(activate.wait(60) == 0, f"activate says {read_log('activate')!r}")
