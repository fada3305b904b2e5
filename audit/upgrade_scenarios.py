"""A rolling upgrade between two binaries of one wire version, and its rollback."""

import filecmp
import json
import time
from pathlib import Path

from clone_scenarios import create_clone, create_snapshot
from cluster import FRONTENDS, NODES, CommandError
from nemesis import Nemesis
from node_scenarios import RESTART_STEPS, kill_at_restart_step


def roll_upgrade(nemesis: Nemesis, current_binary: Path) -> None:
    """Upgrades the cluster, rolls it back, upgrades it with killed restarts, and finalizes that."""
    cluster, previous_binary = nemesis.cluster, nemesis.cluster.binary
    if filecmp.cmp(previous_binary, current_binary, shallow=False):
        raise CommandError(f"{previous_binary} equals {current_binary}")
    for binary in (current_binary, previous_binary):
        add_clone(nemesis)
        cluster.binary = binary
        for name in nemesis.generator.sample(FRONTENDS, len(FRONTENDS)):
            reload_process(nemesis, name)
            nemesis.inject_fault([nemesis.generator.choice(NODES)], "kill")
            nemesis.hold_faults(0.5)
            nemesis.restore_cluster()
            check_binaries(nemesis)

    cluster.binary = current_binary
    for node, step in zip(NODES, RESTART_STEPS, strict=True):
        if not kill_at_restart_step(nemesis, node, step):
            raise CommandError(f"the restart of {node} did not log {step!r}")
        cluster.installed_binaries[node] = current_binary
        nemesis.restore_cluster()
        check_binaries(nemesis)
    for name in FRONTENDS[len(NODES) :]:
        reload_process(nemesis, name)
    finalize_upgrade(nemesis)
    nemesis.restore_cluster()
    check_binaries(nemesis)


def add_clone(nemesis: Nemesis) -> None:
    """Clones the newest volume, so that each binary must serve the other's snapshot, image and clone."""
    clone = create_clone(nemesis, create_snapshot(nemesis, list(nemesis.writers)[-1]))
    nemesis.open_client(clone, nemesis.choose_frontend(), is_writer=True)
    nemesis.wait_for_health()


def reload_process(nemesis: Nemesis, name: str) -> None:
    """One step of the runbook, with the cluster's current command. It must block no client."""
    cluster, pid = nemesis.cluster, nemesis.cluster.get_pids()[name]
    if cluster.read_binary(name).samefile(cluster.binary):
        raise CommandError(f"{name} already runs {cluster.binary}")
    wait_until_stoppable(nemesis, [name] if name in NODES else [])
    start_time = time.monotonic()
    cluster.run_command("reload", str(pid))
    reload_seconds = time.monotonic() - start_time
    cluster.installed_binaries[name] = cluster.binary
    if cluster.get_pids().get(name) != pid:
        raise CommandError(f"{name} did not keep its pid {pid}")
    check_binaries(nemesis)
    wait_until_stoppable(nemesis, NODES)
    nemesis.log_note(
        f"  reloaded {name} into {cluster.binary} in {reload_seconds:.2f} s; "
        f"every host was ok to stop after {time.monotonic() - start_time:.2f} s"
    )
    nemesis.wait_for_progress()
    nemesis.wait_for_health()


def wait_until_stoppable(nemesis: Nemesis, nodes: list[str]) -> None:
    nemesis.wait_until(
        lambda: all(
            nemesis.cluster.try_command("host", "ok-to-stop", n) for n in nodes
        ),
        f"ok-to-stop to allow each of {nodes}",
    )


def check_binaries(nemesis: Nemesis) -> None:
    for name, expected in nemesis.cluster.installed_binaries.items():
        actual = nemesis.cluster.read_binary(name)
        if not actual.samefile(expected):
            raise CommandError(f"{name} runs {actual.readlink()}, not {expected}")


def finalize_upgrade(nemesis: Nemesis) -> None:
    with nemesis.cluster.run_store():
        report = json.loads(nemesis.run_until_success("upgrade", "finalize", "--json"))
    levels = {name: host["feature_level"] for name, host in report["hosts"].items()}
    expected = dict.fromkeys(NODES, report["cluster_version"])
    if levels != expected or report["can_roll_back"]:
        nemesis.report_violation(f"`upgrade finalize` reported {report}")
