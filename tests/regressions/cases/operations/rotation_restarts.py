"""A CA rotation keeps waiting for a TLS guest or a frontend while that is disconnected."""

from harness.deployment import Deployment
from harness.processes import read_log, run_command
from harness.qemu import Qemu
from harness.verdicts import check_promise, register_case, require_condition


def wait_for_blocker(activate, text):
    require_condition(
        lambda: text in read_log("activate") or activate.poll() is not None, 30, text
    )
    check_promise(activate.poll() is None, f"activate says {read_log('activate')!r}")


@register_case()
def frontend_of_guest_restarts():
    """The idle guest does not reconnect."""
    cluster = Deployment()
    cluster.create_volume()
    directory = cluster.directory / "frontend"
    issue = f"cert issue frontend hv1 --all-tenants --output-directory {directory}"
    cluster.run_cli(issue)
    path, frontend = cluster.start_frontend("attach", "--credentials", directory)
    guest = Qemu(cluster.get_qemu_arguments(f"--socket {path}"))
    guest.complete_io("aio_write 0 4k")
    cluster.run_cli("cert rotate-ca prepare")
    for host in cluster.nodes:
        cluster.join_host(host)
    frontend.kill()
    cluster.run_cli(issue)
    activate = cluster.start_cli("cert rotate-ca activate", log_name="activate")
    wait_for_blocker(activate, "serves disk, and is not connected")
    cluster.start_frontend("attach", "--credentials", directory)
    assert activate.wait(30) == 0


@register_case()
def node_of_idle_guest_restarts():
    cluster = Deployment()
    cluster.create_volume()
    directory = cluster.directory / "tls"
    issue = f"cert issue nbd-client vm --all-tenants --output-directory {directory}"
    cluster.run_cli(issue)
    options = f"--node node1 --tcp --tls-directory {directory}"
    guest = Qemu(cluster.get_qemu_arguments(options))
    guest.complete_io("aio_write 0 4k")
    cluster.run_cli("cert rotate-ca prepare")
    for host in cluster.nodes:
        cluster.join_host(host)
    cluster.run_cli(issue)
    run_command(cluster.program, "reload", "--force", cluster.nodes["node1"].pid)
    activate = cluster.start_cli("cert rotate-ca activate", log_name="activate")
    wait_for_blocker(activate, "is not connected to node1")
    guest.complete_io("aio_write 0 4k")
    wait_for_blocker(activate, "has disk open on node1")
    guest.kill_process()
    cluster.run_cli("volume handover disk")
    assert activate.wait(30) == 0
