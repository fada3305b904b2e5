"""Shows that the isolation benchmark's checks can fail. $QVOL names the binary."""

import os
import socket
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from figures import Figures
from hosts import Fleet, list_loopback_hosts
from machines import Machines, connect_machines
from neighbours import Trial
from processes import BenchmarkError, run_command


class DataTest(unittest.TestCase):
    def test_a_changed_block_fails(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory(dir="/var/tmp")))
        binary, hosts = Path(os.environ["QVOL"]).resolve(), list_loopback_hosts(3)
        processes = self.enterContext(ExitStack())
        fleet = Fleet(binary, hosts, 7500, Machines(True, []), directory, processes)
        fleet.start(directory / "data", ["wal_size=16MiB"])
        trial = Trial(fleet, hosts, seconds=1, discard_mib=2)
        [volume] = trial.create_volumes("volume", 1)
        trial.fill_volumes([volume], 1, is_verified=True)
        [check] = trial.checks
        check()
        run_command("qemu-io", "-f", "raw", "-c", "write 5000 4", fleet.get_uri(volume))
        with self.assertRaisesRegex(BenchmarkError, "no write produced"):
            check()


class MachinesTest(unittest.TestCase):
    def test_every_machine_gets_all_values_and_any_error(self):
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def run_machine(index):
            own_listener = listener if index == 0 else None
            with (
                self.assertRaisesRegex(BenchmarkError, "wrong data"),
                connect_machines(own_listener, listener.getsockname(), 2) as machines,
            ):
                values = machines.gather({str(index): index})
                if index == 2:
                    raise BenchmarkError("wrong data")
                machines.gather()
            return values

        with ThreadPoolExecutor(3) as executor:
            results = list(executor.map(run_machine, range(3)))
        self.assertEqual(results, [{"0": 0, "1": 1, "2": 2}] * 3)


class TargetsTest(unittest.TestCase):
    def test_each_target_can_be_missed_alone(self):
        met = Figures(1, 1, 4, 99, 100, 1, 1, 1, [0.81, 1.19], [0, 0, 0], {"a": 1024})
        self.assertEqual(met.list_missed_targets(has_failed_host=False), [])
        for target, change in {
            "p99": {"p99_ms": 4.1},
            "wait": {"longest_wait_ms": 100},
            "shares": {"shares": [0.79, 1.1, 1.11]},
            "events": {"event_counts": [0, 1, 0]},
            "memory": {"peak_mib": {"a": 1, "b": 1025}},
        }.items():
            missed = replace(met, **change).list_missed_targets(has_failed_host=False)
            self.assertEqual(missed, [target])
