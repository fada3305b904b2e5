"""Partitions between processes, in a network namespace of the audit's own."""

import os
import subprocess
from collections.abc import Iterable

# The mount namespace is for loop_disk.py.
UNSHARE_COMMAND = ["unshare", "--net", "--mount"]


def can_create_namespace() -> bool:
    command = [*UNSHARE_COMMAND, "nft", "list", "ruleset"]
    return os.geteuid() == 0 and subprocess.run(command, check=False).returncode == 0


def run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Network:
    """All processes share one address, so each has a group id that marks its connections."""

    def __init__(self, group_ids: Iterable[int]) -> None:
        links = subprocess.check_output(
            ["ip", "-oneline", "link", "show", "up"], text=True
        )
        if links:
            raise RuntimeError(
                "partitions need a new network namespace, with no link up"
            )
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        run_nft("""table inet audit {
            chain label {
                type filter hook output priority 0
            }
            chain partition { type filter hook input priority 0; }
        }""")
        rule = "add rule inet audit label tcp flags == syn meta skgid {0} ct mark set {0}\n"
        run_nft("".join(map(rule.format, group_ids)))

    def drop_segments(self, source_port: int, only_fin: bool) -> None:
        """Replaces all rules with one for the segments that a client's socket sends."""
        match = "tcp flags & fin == fin" if only_fin else ""
        run_nft(f"""flush chain inet audit partition
            add rule inet audit partition tcp sport {source_port} {match} drop""")

    def drop_connections(self, pairs: Iterable[tuple[int, int]], replace: bool) -> None:
        """Drops all packets of connections from each (group id, destination port)."""
        rule = "add rule inet audit partition meta l4proto tcp ct mark {} ct original proto-dst {} drop\n"
        flush = "flush chain inet audit partition\n" if replace else ""
        run_nft(flush + "".join(rule.format(*pair) for pair in pairs))
