"""`rotate-ca activate` succeeds only if the new CA's key is in use afterwards."""

import shutil

from harness.deployment import Deployment
from harness.processes import run_command
from harness.verdicts import check_promise, register_case


@register_case("lost", "lost_before_finish")
def activate_without_new_key(variant):
    """credentials/ca/next is gone. `lost_before_finish` runs `finish` despite a refusal."""
    cluster = Deployment()
    cluster.run_cli("cert rotate-ca prepare")
    for host in cluster.nodes:
        cluster.join_host(host)
    shutil.rmtree(cluster.directory / "credentials/ca/next")
    result = cluster.try_cli("cert rotate-ca activate")
    if result.returncode and variant != "lost_before_finish":
        return
    for host in cluster.nodes:
        cluster.join_host(host)
    finish = cluster.try_cli("cert rotate-ca finish")
    cluster.try_cli("cert rotate-ca prepare")
    invite = run_command(*cluster.build_command("invite node1"), check=False)
    check_promise(
        invite.returncode == 0,
        f"activate says {result.text!r}, finish {finish.text!r}, invite {invite.stderr!r}",
    )
