"""An omitted option never widens access."""

import shutil

from harness.dev_cluster import DevCluster
from harness.processes import create_directory, run_command
from harness.verdicts import check_promise, register_case


@register_case()
def dev_cluster_refuses_plain_tcp():
    cluster = DevCluster(3, {"nbd_allowed_networks": None})
    cluster.create_volume()
    uri = f"nbd://{cluster.nodes['node1'].nbd_address}/disk"
    result = run_command("qemu-io", "-fraw", uri, "-cread 0 4k", check=False)
    check_promise(result.returncode != 0, f"without a certificate: {result.text!r}")
    run_command("nbdinfo", cluster.run_cli("volume uri disk --tcp").stdout.strip())


@register_case()
def renewal_without_tenant_option():
    cluster, directory = DevCluster(3), create_directory()
    cluster.create_volume("payroll")
    cluster.run_cli("tenant create red")
    config_path = shutil.copy(cluster.config_path, directory)
    command = f"cert issue admin alice --output-directory {directory}/credentials/admin"
    cluster.run_cli(f"{command} --tenant red")
    renewal = cluster.try_cli(command)
    listing = run_command(cluster.program, "--config", config_path, "volume", "list")
    check_promise(
        renewal.returncode == 2 and "payroll" not in listing.text,
        f"the renewal says {renewal.text!r}, and the tenant lists {listing.text!r}",
    )


@register_case()
def mistyped_serial_with_json():
    result = DevCluster(3).run_cli("cert revoke 1234 --json")
    check_promise("warning" in result.stderr, f"the revocation says {result.text!r}")
