"""The renewal of a running `qvol attach`'s certificate ends the warning of its expiry."""

from harness.deployment import Deployment
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition, wait_until


@register_case()
def warning_ends_after_renewal():
    cluster = Deployment()
    directory, ca = cluster.directory / "hv", cluster.directory / "credentials/ca"
    issue = f"cert issue frontend hv --all-tenants --output-directory {directory}"
    cluster.run_cli(issue)
    x509 = "openssl x509 -copy_extensions copyall"
    export = f"{x509} -x509toreq -in {directory}/cert.pem -key {directory}/key.pem"
    sign = f"{x509} -req -days 5 -CA {ca}/ca-cert.pem -CAkey {ca}/ca-key.pem"
    request = run_command(*export.split()).stdout
    run_command(*sign.split(), "-out", directory / "cert.pem", input=request)
    cluster.start_frontend("hv", "--credentials", directory)

    def has_warning():
        return '"hv" expires' in cluster.try_cli("status").text

    require_condition(has_warning, 20, "the warning", 1)
    cluster.run_cli(issue)
    check_promise(wait_until(lambda: not has_warning(), 60, 1), "the warning remains")
