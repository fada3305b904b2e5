"""The documented stop also stops qvol.socket, so each start counts against that unit's limit."""

import time

from cases.operations.documented_stops import read_documented_command
from harness.routed_cluster import RoutedCluster
from harness.systemd_host import SystemdHost
from harness.verdicts import check_promise, register_case


@register_case()
def repeated_stops_and_starts():
    host = SystemdHost(RoutedCluster())
    host.join_cluster()
    for start_count in range(1, 8):
        host.run_shell(read_documented_command("stop"))
        host.run_shell("systemctl start qvol", check=False)
        state = host.run_shell("systemctl show -P ActiveState qvol")
        result = host.run_shell("systemctl show -P Result qvol.socket")
        check_promise(
            state == "active",
            f"at {start_count=}, the node has {state=}, and its socket has {result=}",
        )
        time.sleep(0.5)
