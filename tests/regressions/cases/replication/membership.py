"""A machine finds its cluster and stays in it."""

import shutil
import signal

from harness.deployment import Deployment
from harness.dev_cluster import DevCluster
from harness.guest import Guest
from harness.nbd_client import HandshakeRefused, NbdClient
from harness.processes import run_command
from harness.verdicts import BugShown, check_promise, register_case, wait_until


@register_case()
def frontend_without_seeds():
    """After a power loss, two of the volume's hosts return, and none of the three seeds."""
    cluster = DevCluster(5)
    export = f"disk:{cluster.create_volume(nodes=['node3', 'node4', 'node5'])}@guest"
    # `qvol invite` without --rack or --advertise-host writes no [hosts.NAME] table.
    text, cluster.config_path = (
        cluster.config_path.read_text(),
        cluster.directory / "host.toml",
    )
    cluster.config_path.write_text(text.split("[hosts.")[0])
    path, frontend = cluster.start_frontend("attach", "--node", "node5")
    NbdClient(path, export).write_block(0)
    frontend.kill()
    frontend.wait()
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes("node4", "node5")
    assert cluster.try_read_label("node5") == "data"
    cluster.start_frontend("attach", "--node", "node5")
    try:
        NbdClient(path, export, 35).write_block(0)
    except (TimeoutError, HandshakeRefused) as error:
        raise BugShown(
            f"node5 serves the volume, and `qvol attach --node node5` gives {error!r}"
        ) from error


@register_case()
def renewal_from_backup_of_withdrawn_ca():
    """The backup is from `init`. It is restored after a rotation, and a running host joins again."""
    cluster = Deployment()
    cluster.create_volume()
    authority, backup = (
        cluster.directory / "credentials/ca",
        cluster.directory / "backup",
    )
    shutil.copytree(authority, backup)
    for step in ("prepare", "activate", "finish"):
        cluster.run_cli(f"cert rotate-ca {step}")
        for name in cluster.nodes:
            cluster.join_host(name)
        cluster.signal_nodes(signal.SIGHUP, *cluster.nodes)
    shutil.rmtree(authority)
    shutil.copytree(backup, authority)
    guest = Guest(cluster.nodes["node2"].nbd_socket)
    invitation = run_command(*cluster.build_command("invite node2"), check=False).stdout
    run_command(
        *cluster.build_host_command("node2", "join"), input=invitation, check=False
    )
    wait_until(lambda: guest.get_current_wait() > 31, 42)
    guest.check_service(0, 30)


@register_case()
def invitation_from_within_rotation():
    """Each invitation of a rotation is used again after its last step."""
    cluster = Deployment()
    invitations = {}
    for step in ("prepare", "activate", "finish"):
        cluster.run_cli(f"cert rotate-ca {step}")
        for name in cluster.nodes:
            cluster.join_host(name)
        cluster.signal_nodes(signal.SIGHUP, *cluster.nodes)
        invitations[step] = cluster.create_invitation("node2")
    command = cluster.build_host_command("node2", "join")
    accepted = [
        step
        for step, invitation in invitations.items()
        if run_command(*command, input=invitation, check=False).returncode == 0
    ]
    check_promise(accepted == ["finish"], f"join accepts the invitations of {accepted}")
