"""A CA rotation keeps waiting for a TLS guest while that is disconnected."""

from harness.deployment import Deployment
from harness.processes import read_log, run_command
from harness.qemu import Qemu
from harness.verdicts import check_promise, register_case, require_condition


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

    def wait_for_blocker(text):
        require_condition(
            lambda: text in read_log("activate") or activate.poll() is not None,
            30,
            text,
        )
        check_promise(
            activate.poll() is None, f"activate says {read_log('activate')!r}"
        )

    wait_for_blocker("is not connected to node1")
    guest.complete_io("aio_write 0 4k")
    wait_for_blocker("has disk open on node1")
    guest.kill_process()
    cluster.run_cli("volume handover disk")
    assert activate.wait(30) == 0
