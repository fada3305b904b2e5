"""The controller crashes or pauses during each change of the writer role, with the store down.

The clients use `qvol attach`, so they stay connected through each takeover. These are races.
"""

import itertools
import signal
import threading
import time

from harness.guests import SHORT_WRITER_WAIT, check_refusal, start_cluster
from harness.nbd_client import NbdClient
from harness.verdicts import check_promise, register_case

# From the start of a change to the fault, in milliseconds.
FAULT_DELAYS = ("0", "1", "3", "15")
VARIANTS = [".".join(it) for it in itertools.product(("crash", "pause"), FAULT_DELAYS)]
PAUSE_DURATION = 2


class FaultyCluster:
    def __init__(self, variant):
        self.fault, delay = variant.split(".")
        self.delay = int(delay) / 1000
        self.cluster = start_cluster(3, SHORT_WRITER_WAIT)
        self.paths = [self.cluster.start_frontend(it)[0] for it in ("first", "second")]
        for path in self.paths:
            NbdClient(path, "disk").disconnect()
        self.cluster.run_cli("dev store stall")

    def run_with_fault(self, function, *arguments):
        """Returns the result of `function`, once the volume is healthy again."""
        cluster = self.cluster
        controller = cluster.show_volume()["controller"]

        def inject_fault():
            time.sleep(self.delay)
            if self.fault == "crash":
                cluster.kill_nodes(controller)
            else:
                cluster.signal_nodes(signal.SIGSTOP, controller)
                time.sleep(PAUSE_DURATION)
                cluster.signal_nodes(signal.SIGCONT, controller)

        thread = threading.Thread(target=inject_fault)
        thread.start()
        result = function(*arguments)
        thread.join()
        if self.fault == "crash":
            cluster.start_nodes(controller)
        cluster.wait_until_healthy()
        return result

    def get_guest_export(self):
        return self.cluster.read_json("volume uri disk")["guest_export"]

    def check_write(self, client, label, expected_outcome):
        outcome = client.try_write_block(0, label)
        check_promise(outcome == expected_outcome, f"write {label!r} gave {outcome}")

    def check_label(self, expected_label):
        label = self.cluster.try_read_label("node1")
        check_promise(label == expected_label, f"{label=}, {expected_label=}")


@register_case(*VARIANTS)
def guest_starts_migrates_and_is_handed_over(variant):
    faulty = FaultyCluster(variant)
    cluster, (first_path, second_path) = faulty.cluster, faulty.paths
    export = faulty.get_guest_export()
    source = faulty.run_with_fault(NbdClient, first_path, export)
    faulty.run_with_fault(faulty.check_write, source, "source", "done")

    export = cluster.read_json(f"volume migrate disk --from {export}")["guest_export"]
    destination = faulty.run_with_fault(NbdClient, second_path, export)
    faulty.check_write(source, "source", "done")
    faulty.run_with_fault(faulty.check_write, destination, "destination", "done")
    faulty.check_write(source, "fenced", "EPERM")
    faulty.run_with_fault(source.disconnect)
    faulty.check_write(destination, "destination", "done")

    faulty.run_with_fault(cluster.retry_cli, "volume handover disk")
    faulty.check_write(destination, "revoked", "EPERM")
    check_refusal(cluster, "node2", "unix", export, "revoked")
    faulty.check_label("destination")

    guest = faulty.run_with_fault(NbdClient, first_path, faulty.get_guest_export())
    faulty.check_write(guest, "guest", "done")
    faulty.run_with_fault(guest.disconnect)
    faulty.check_write(destination, "revoked", "EPERM")
    faulty.check_write(NbdClient(second_path, "disk"), "tool", "done")
    faulty.check_label("tool")


@register_case(*VARIANTS)
def tool_claims_and_is_fenced_and_unfenced(variant):
    faulty = FaultyCluster(variant)
    cluster, (first_path, second_path) = faulty.cluster, faulty.paths
    old = faulty.run_with_fault(NbdClient, first_path, "disk@old")
    faulty.run_with_fault(faulty.check_write, old, "old", "done")
    new = NbdClient(second_path, "disk@new")
    faulty.run_with_fault(faulty.check_write, new, "rival", "EPERM")
    faulty.run_with_fault(cluster.retry_cli, "volume handover disk")
    new = NbdClient(second_path, "disk@new")
    faulty.run_with_fault(faulty.check_write, new, "new", "done")
    late = NbdClient(first_path, "disk@old")
    faulty.run_with_fault(new.disconnect)
    faulty.check_write(old, "fenced", "EPERM")

    faulty.run_with_fault(cluster.try_cli, "volume unfence disk old")
    if cluster.show_volume()["fenced_clients"]:
        cluster.retry_cli("volume unfence disk old")
    # A connection from before the unfence may hold a late write, so it is closed.
    outcome = late.try_write_block(0, "late")
    check_promise(outcome in ("closed", "EPERM"), f"write 'late' gave {outcome}")
    faulty.check_label("new")
    faulty.check_write(NbdClient(first_path, "disk@old"), "unfenced", "done")
    faulty.check_label("unfenced")
