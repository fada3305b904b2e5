"""A crash of a command that replaces credentials leaves them usable."""

import os

from harness.deployment import Deployment
from harness.processes import read_log, run_command
from harness.verdicts import check_promise, register_case, wait_until

SERVICE_USER_ID = 65534
RENAME_CALLS = "rename,renameat,renameat2"


def run_until_rename(command, path, **options):
    """SIGKILL ends `command` as it starts to install `path`."""
    prefix = ["strace", "-f", "-o", "strace.log", "-P", path]
    prefix += ["-e", f"inject={RENAME_CALLS}:signal=KILL"]
    result = run_command(*prefix, *command, check=False, **options)
    assert result.returncode != 0, result.text


@register_case()
def repeated_prepare():
    """The first `rotate-ca prepare` ends between the new CA's key and its certificate."""
    cluster = Deployment()
    path = cluster.directory / "credentials/ca/next/ca-cert.pem"
    run_until_rename(cluster.build_command("cert rotate-ca prepare"), path)
    is_prepared = cluster.try_cli("cert rotate-ca prepare").returncode == 0
    for host in cluster.nodes:
        cluster.join_host(host)
    result = cluster.try_cli(
        f"cert issue monitor prometheus --all-tenants --output-directory {cluster.directory}/monitor"
    )
    check_promise(
        is_prepared and result.returncode == 0,
        f"{is_prepared=}, and `cert issue` says {result.text!r}",
    )


@register_case()
def power_loss_during_repeated_joins():
    """Two hosts renew their certificates when all hosts fail."""
    cluster = Deployment()
    cluster.create_volume()
    cluster.write_block("node1")
    for host in ("node2", "node3"):
        key_path = cluster.directory / host / "credentials/host/key.pem"
        os.chown(key_path, SERVICE_USER_ID, -1)
        run_until_rename(
            cluster.build_host_command(host, "join"),
            cluster.directory / host / "credentials/host/cert.pem",
            input=cluster.create_invitation(host),
        )
        assert key_path.stat().st_uid == SERVICE_USER_ID
    cluster.kill_nodes(*cluster.nodes)
    cluster.start_nodes("node2", "node3", wait=False)
    cluster.start_nodes("node1")
    is_readable = wait_until(
        lambda: cluster.try_read_label("node1", timeout=5) == "data", 12
    )
    check_promise(is_readable, f"{is_readable=}; node2 logs {read_log('node2')[-200:]}")


@register_case()
def repeated_activate():
    """The first `rotate-ca activate` ends after it has installed the new CA's key."""
    cluster = Deployment()
    activate = "cert rotate-ca activate"
    assert "prepare" in cluster.try_cli(activate).text
    cluster.run_cli("cert rotate-ca prepare")
    for host in cluster.nodes:
        cluster.join_host(host)
    path = cluster.directory / "credentials/admin/cert.pem"
    run_until_rename(cluster.build_command(activate), path)
    result = cluster.try_cli(activate)
    check_promise(result.returncode == 0, f"the repetition says {result.text!r}")
    for host in cluster.nodes:
        cluster.join_host(host)
    cluster.run_cli("cert rotate-ca finish")
    assert "prepare" in cluster.try_cli(activate).text
