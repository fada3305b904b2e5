"""Injects faults, and records which clients each fault allows to block."""

import itertools
import random
import re
import signal
import time
from collections.abc import Callable
from typing import Any

from client import Client
from cluster import FRONTENDS, NODES, REPLACE_DELAY_SECONDS, Cluster, CommandError
from recorder import Recorder

# Longer than the checker's stall limit, so that a fault outlasts any stall that it causes.
PROGRESS_TIMEOUT_SECONDS = 15
HEALTH_TIMEOUT_SECONDS = 90


def split_selector(volume: str) -> list[str]:
    """Returns the arguments that select `volume`, NAME or NAME:VOLUME_ID, on the command line."""
    name, _, volume_id = volume.partition(":")
    return [name, "--id", volume_id] if volume_id else [name]


class Nemesis:
    def __init__(
        self, cluster: Cluster, recorder: Recorder, seed: int, killable_nodes: list[str]
    ) -> None:
        self.cluster = cluster
        self.recorder = recorder
        self.generator = random.Random(seed)
        self.killable_nodes = killable_nodes
        self.client_numbers = itertools.count(1)
        self.frontends: dict[Client, str] = {}
        self.writers: dict[str, Client] = {}
        # What each volume's last handover printed.
        self.guest_exports: dict[str, str] = {}
        # `volume show` when all volumes were last healthy, and the members since then.
        self.statuses: dict[str, Any] = {}
        self.members: dict[str, set[str]] = {}
        self.health_time = 0.0
        # The fault in force on each frontend: "kill", "stop", "pause" or "isolate".
        self.faults: dict[str, str] = {}
        self.fault_times: dict[str, float] = {}
        # Nodes whose replicas do not count toward a majority, besides those in `faults`.
        self.impaired_nodes: set[str] = set()
        # Clients whose own network is down, and those whose writes may be refused.
        self.isolated_clients: set[Client] = set()
        self.displaced_clients: set[Client] = set()

    def log_note(self, text: str) -> None:
        print(time.strftime("%H:%M:%S"), text, flush=True)
        self.recorder.append_event("note", text)

    def report_violation(self, text: str) -> None:
        self.recorder.append_event("violation", text)

    def open_client(
        self, volume: str, frontend: str, is_writer: bool, uri: str | None = None
    ) -> Client:
        """The default `uri` uses TCP if `frontend` is a node.

        It names a tool with an ID of its own. With NAME:VOLUME_ID, where an ID makes a guest, it
        names the volume's guest for a writer, and a plain tool for a reader.
        """
        role = "writer" if is_writer else "reader"
        name = (
            f"{volume.partition(':')[0]}-{role}{next(self.client_numbers)}-{frontend}"
        )
        export = f"{volume}@{name}"
        if ":" in volume:
            guest_export = self.guest_exports.get(volume, f"{volume}@guest")
            export = guest_export if is_writer else volume
        uri = uri or self.cluster.get_uri(frontend, export)
        if volume in self.recorder.volumes:
            client = self.recorder.open_client(volume, name, uri, is_writer)
        else:
            client = self.recorder.add_volume(volume, name, uri)
        self.frontends[client] = frontend
        if is_writer:
            self.writers[volume] = client
        return client

    def replace_writer(
        self, volume: str, frontend: str, uri: str | None = None
    ) -> Client:
        """The writer disconnects cleanly, and another one starts."""
        self.recorder.shut_down_client(self.writers[volume])
        client = self.open_client(volume, frontend, True, uri)
        self.wait_for_reply(client)
        return client

    def displace_client(self, client: Client) -> None:
        self.displaced_clients.add(client)
        self.recorder.append_event("displace", client.name)

    def fence_client(self, client: Client) -> None:
        """From now on `client` keeps sending writes, and none may succeed."""
        with self.recorder.lock:
            self.recorder.append_event("fence", client.name)
            client.is_generating = True

    def print_export(self, command: str, volume: str, *options: str) -> str:
        """Runs `qvol volume COMMAND`, and returns the export name in the QEMU options that it prints."""
        arguments = ["volume", command, *split_selector(volume), *options]
        output = self.run_until_success(*arguments, "--socket", "unused")
        return str(re.findall(r"export=([^,]+)", output)[0])

    def hand_over_volume(self, volume: str) -> str:
        """Returns the export name of the next guest."""
        self.guest_exports[volume] = self.print_export("handover", volume)
        return self.guest_exports[volume]

    def hand_over_writer(self, volume: str) -> Client:
        """Fences the writer by a handover, and returns it. It keeps sending writes."""
        zombie = self.writers[volume]
        self.displace_client(zombie)
        self.hand_over_volume(volume)
        self.fence_client(zombie)
        return zombie

    def release_dead_writer(self, volume: str) -> None:
        """Frees the role after a close without NBD_CMD_DISC. No fenced client may still run."""
        self.hand_over_volume(volume)
        if fences := self.cluster.get_volume(volume)["fenced_clients"]:
            # A fence can also end by itself meanwhile.
            self.cluster.try_command("volume", "unfence", volume, *fences)

    def wait_for_reply(self, client: Client) -> bool:
        """Waits for a new request to succeed, or to fail if `client` is displaced."""
        start_time = time.monotonic()
        return self.recorder.wait_until(
            lambda: self.has_progressed(client, start_time), PROGRESS_TIMEOUT_SECONDS
        )

    def has_progressed(self, client: Client, start_time: float) -> bool:
        is_refused = (
            client in self.displaced_clients and client.refusal_time > start_time
        )
        return is_refused or client.progress_time > start_time

    def list_blocked_clients(self) -> list[Client]:
        absent = self.impaired_nodes.union(self.faults)
        return [
            client
            for client in self.recorder.clients
            if self.frontends[client] in self.faults
            or client in self.isolated_clients
            or len(self.members[client.volume.name] & absent) > 1
        ]

    def allow_for_replacements(self) -> None:
        """A member that has been absent for long may have been replaced, on any node."""
        limit = time.monotonic() - REPLACE_DELAY_SECONDS + 1
        replaceable = {
            node for node, start in self.fault_times.items() if start < limit
        }
        for members in self.members.values():
            if members & replaceable:
                members.update(NODES)

    def record_outage(self) -> None:
        self.recorder.append_event(
            "outage", [c.name for c in self.list_blocked_clients()]
        )

    def choose_fault(self, frontend: str) -> str:
        faults = ["pause"] + (["isolate"] if self.cluster.network else [])
        if frontend in self.killable_nodes:
            faults += ["kill", "kill", "stop"]
        return self.generator.choice(faults)

    def register_faults(self, faults: dict[str, str]) -> None:
        self.allow_for_replacements()
        self.faults |= faults
        self.fault_times |= dict.fromkeys(faults, time.monotonic())
        self.record_outage()

    def inject_fault(self, frontends: list[str], fault: str | None = None) -> None:
        """Applies `fault`, or a random one, to all of `frontends` at nearly the same time."""
        faults = {f: fault or self.choose_fault(f) for f in frontends}
        self.log_note(f"  inject {faults}")
        self.register_faults(faults)
        if fault == "kill":
            self.cluster.run_command("dev", "node", "kill", *frontends)
            return
        for frontend, kind in faults.items():
            if kind == "pause":
                self.cluster.pause_process(frontend)
            elif kind == "isolate":
                self.cluster.cut_links([frontend], FRONTENDS)
            else:
                self.cluster.run_command("dev", "node", kind, frontend)

    def end_fault(self, frontends: list[str]) -> None:
        self.log_note(f"  restore {frontends}")
        for frontend in frontends:
            self.allow_for_replacements()
            self.fault_times.pop(frontend, None)
            kind = self.faults.pop(frontend)
            if kind == "pause":
                self.cluster.send_signal(frontend, signal.SIGCONT)
            elif kind == "isolate":
                assert self.cluster.network
                isolated = [f for f, kind in self.faults.items() if kind == "isolate"]
                self.cluster.cut_links(isolated, FRONTENDS, replace=True)
            else:
                self.cluster.start_node(frontend)
        self.record_outage()

    def wait_for_progress(self) -> None:
        """Keeps the faults in force until each client that must not block has a new reply."""
        start_time = time.monotonic()
        blocked = self.list_blocked_clients()
        clients = [
            c for c in self.recorder.clients if c not in blocked and c.is_generating
        ]
        self.recorder.wait_until(
            lambda: all(self.has_progressed(c, start_time) for c in clients),
            PROGRESS_TIMEOUT_SECONDS,
        )

    def hold_faults(self, max_seconds: float) -> None:
        time.sleep(self.generator.uniform(0, max_seconds))
        self.wait_for_progress()

    def restore_cluster(self) -> None:
        """Ends all faults, waits for three complete replicas, and reads every volume."""
        if self.faults:
            self.end_fault(list(self.faults))
        if self.cluster.network:
            self.cluster.cut_links([], [], replace=True)
        self.impaired_nodes.clear()
        self.record_outage()
        self.wait_for_progress()
        if exited := set(FRONTENDS) - set(self.cluster.get_pids()):
            raise CommandError(f"{sorted(exited)} exited without a fault")
        self.wait_for_health()
        self.read_volumes()

    def read_volumes(self) -> None:
        """Reads every volume in full, through one client that must not block."""
        blocked = self.list_blocked_clients()
        clients = {c.volume.name: c for c in self.recorder.clients if c not in blocked}
        clients |= {
            v: self.writers[v] for v in clients if self.writers[v] not in blocked
        }
        self.recorder.read_volumes(list(clients.values()))

    def wait_until(self, condition: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline:
                raise CommandError(
                    f"timeout after {HEALTH_TIMEOUT_SECONDS} s of waiting for {description}"
                )
            time.sleep(0.1)

    def wait_for_health(self) -> None:
        deadline = time.monotonic() + HEALTH_TIMEOUT_SECONDS
        while True:
            try:
                statuses = {
                    name: self.cluster.get_volume(name) for name in self.cluster.volumes
                }
                problems = [
                    s
                    for s in statuses.values()
                    if s["state"] != "healthy" or s["is_moving"]
                ]
            except CommandError as error:
                problems = [str(error)]
            if not problems:
                break
            if time.monotonic() > deadline:
                raise CommandError(
                    f"not healthy after {HEALTH_TIMEOUT_SECONDS} s: {problems}"
                )
            time.sleep(0.2)
        self.statuses = statuses
        self.members |= {
            name: {r["node"] for r in s["replicas"]}
            for name, s in self.statuses.items()
        }
        self.health_time = time.monotonic()

    def count_assigned_replicas(self, node: str) -> int:
        """Counts the replicas that `node` had when all volumes were last healthy."""
        return sum(
            replica["node"] == node
            for status in self.statuses.values()
            for replica in status["replicas"]
        )

    def are_members_unchanged(self) -> bool:
        """A replacement can begin only `replace_delay` after all volumes were last healthy."""
        return time.monotonic() - self.health_time < REPLACE_DELAY_SECONDS - 2

    def run_until_success(self, *arguments: str) -> str:
        """Repeats a command, logs each new error, and returns the output."""
        errors: set[str] = set()
        outputs: list[str] = []

        def try_command() -> bool:
            try:
                outputs.append(self.cluster.run_command(*arguments))
            except CommandError as error:
                if str(error) not in errors:
                    errors.add(str(error))
                    self.log_note(f"  {error}")
                return False
            return True

        self.wait_until(try_command, f"`qvol {' '.join(arguments)}`")
        return outputs[0]

    def choose_frontend(self, *excluded: str) -> str:
        return self.generator.choice([f for f in FRONTENDS if f not in excluded])

    def choose_node(self, *excluded: str) -> str:
        return self.generator.choice([n for n in NODES if n not in excluded])

    def list_members(self, volume: str) -> list[str]:
        members = sorted(self.members[volume])
        return self.generator.sample(members, len(members))

    def choose_killable_member(self, volume: str) -> str:
        return next(n for n in self.list_members(volume) if n in self.killable_nodes)

    def choose_non_member(self, volume: str) -> str:
        return self.choose_node(*self.members[volume])
