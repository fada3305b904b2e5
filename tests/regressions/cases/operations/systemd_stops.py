"""Under the packaged unit, a clean stop gets 5 s."""

import time

from cases.operations.systemd_hung_disks import start_host_with_hung_disk
from harness.verdicts import check_promise, register_case, wait_until


@register_case()
def daemon_reload_during_stop():
    """The disk answers about 2 s after SIGTERM."""
    host, _ = start_host_with_hung_disk()
    host.run_shell("systemctl stop --no-block qvol.socket qvol")
    time.sleep(0.3)
    host.run_shell("systemctl daemon-reload")
    time.sleep(1.5)
    host.disk.thaw_file_system()
    wait_until(lambda: host.run_shell("systemctl show -P MainPID qvol") == "0", 10)
    result = host.run_shell("systemctl show -P Result qvol")
    check_promise(result == "success", f"the stop ended with {result=}")
