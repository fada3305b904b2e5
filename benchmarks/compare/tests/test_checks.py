"""Shows that the comparison's checks can fail. $QVOL names the binary."""

import os
import tempfile
import unittest
from contextlib import ExitStack, contextmanager
from pathlib import Path
from unittest import mock

from data_directory import WalState
from mapped_files import BLOCK_BYTES, PAGE_HEADER, locate_address, read_maps
from processes import MIB, BenchmarkError
from real_size import (
    LARGE_EXTENT_BYTES,
    TRACED_SIZES,
    Turn,
    list_thin_volumes,
    replay_requests,
    run_clone_requests,
    run_life_cycle,
    run_timed_requests,
)
from report import format_report
from results import Results, Run
from systems import Nbdkit, Qvol, Volume
from wal_monitor import MAX_FLAT_GROWTH_PERCENT, get_growth_percent
from workloads import (
    CHECKSUM_OPTIONS,
    WORKLOADS,
    fill_volumes,
    log_requests,
    run_fio,
    run_workload,
    verify_requests,
    verify_volumes,
)

VOLUME_MIB = 4
WAL_MIB = 16
[UNIFORM_WRITE] = [one for one in WORKLOADS if one.name == "uniform-write"]


def start_system(cleanup, system, volumes):
    directory = tempfile.TemporaryDirectory(dir="/var/tmp")
    system.directory = Path(cleanup.enter_context(directory))
    system.start(cleanup, volumes)
    return system


@contextmanager
def change_byte(path, offset, change):
    """Replace one byte by `change(value)`, and restore it afterwards."""
    with path.open("r+b", buffering=0) as file:
        original = os.pread(file.fileno(), 1, offset)
        try:
            os.pwrite(file.fileno(), bytes([change(original[0])]), offset)
            yield
        finally:
            os.pwrite(file.fileno(), original, offset)


class QvolTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        settings = [f"wal_size={WAL_MIB}MiB", "scrub_rate=0"]
        cls.volumes = UNIFORM_WRITE.list_volumes(VOLUME_MIB)
        cls.system = Qvol("qvol", Path(os.environ["QVOL"]), 3, settings)
        start_system(cls.enterClassContext(ExitStack()), cls.system, cls.volumes)
        fill_volumes(cls.system, cls.volumes)
        cls.figures = run_workload(cls.system, UNIFORM_WRITE, VOLUME_MIB, 1, 2)
        cls.last_write_time = verify_volumes(cls.system, cls.volumes, is_filled=True)

    def setUp(self):
        self.system.check_replicas(self.volumes, True, self.last_write_time)
        # A running node would move the blocks that the tests change.
        self.enterContext(self.system.pause_nodes())

    def check_replicas(self):
        self.system.check_files(self.volumes, True)

    def test_run_lasts_until_the_wal_has_wrapped(self):
        self.assertGreaterEqual(self.figures["wal_wraps"], 2)
        # A batch of one block has one more of metadata.
        logged_mib = self.figures["wal_wraps"] * WAL_MIB
        self.assertLess(logged_mib, 2 * self.figures["total_mib"] + 2)

    def test_one_flipped_bit_in_one_replica_fails(self):
        directory = self.system.data_directories[1]
        path, offset = locate_address(
            directory, read_maps(directory)[0].runs[-1].address
        )
        with (
            change_byte(path, offset + BLOCK_BYTES - 1, lambda value: value ^ 1),
            self.assertRaisesRegex(BenchmarkError, f"(?ms)differ.*: {directory}$"),
        ):
            self.check_replicas()

    def test_blocks_missing_from_every_replica_fail(self):
        with ExitStack() as cleanup:
            for directory in self.system.data_directories:
                for leaf in (leaf for it in read_maps(directory) for leaf in it.leaves):
                    path, offset = locate_address(directory, leaf.address)
                    # The leaf's count of entries.
                    offset += PAGE_HEADER.size - 2
                    cleanup.enter_context(change_byte(path, offset, lambda _: 0))
            with self.assertRaisesRegex(BenchmarkError, "incomplete|differ"):
                self.check_replicas()


class HolesTest(unittest.TestCase):
    def test_one_lost_write_fails(self):
        volume = Volume("volume", VOLUME_MIB, 0)
        system = start_system(
            self.enterContext(ExitStack()), Nbdkit("nbdkit"), [volume]
        )
        options = {
            "rw": "randwrite",
            "norandommap": 1,
            "number_ios": 100,
            "do_verify": 0,
        }
        jobs = log_requests(system, [(volume, options | CHECKSUM_OPTIONS)])
        run_fio(system, jobs)
        verify_requests(system, jobs)
        with system.get_path(volume).open("r+b") as file:
            last_index = len(file.read().rstrip(b"\0")) - 1
            file.seek(last_index // BLOCK_BYTES * BLOCK_BYTES)
            file.write(bytes(BLOCK_BYTES))
        with self.assertRaisesRegex(BenchmarkError, "verify"):
            verify_requests(system, jobs)


class ThinTest(unittest.TestCase):
    def setUp(self):
        volumes = list_thin_volumes(2 * VOLUME_MIB)[:1]
        system = start_system(self.enterContext(ExitStack()), Nbdkit("nbdkit"), volumes)
        self.turn = Turn(system, volumes, 2 * VOLUME_MIB, seconds=1)

    def test_one_lost_block_of_the_last_extent_fails(self):
        self.turn.fill_extents(LARGE_EXTENT_BYTES)
        self.turn.replay_extents("read")
        with self.turn.system.get_path(self.turn.volumes[0]).open("r+b") as file:
            file.seek(sum(self.turn.extents[-1]) - 2 * BLOCK_BYTES)
            file.write(bytes(BLOCK_BYTES))
        with self.assertRaisesRegex(BenchmarkError, "verify"):
            self.turn.replay_extents("read")
        with self.assertRaisesRegex(BenchmarkError, "verify"):
            run_timed_requests(self.turn, "read", MIB, depth=4)

    def test_a_life_cycle_whose_trims_are_ignored_fails(self):
        figures = run_life_cycle(self.turn, is_random=True, is_fragmented=True)
        self.assertEqual(figures["total_mib"], self.turn.data_mib)

        def drop_trims(system, jobs):
            is_trim = jobs[0][1]["rw"].startswith("trim")
            return [{"trim": {"runtime": 1}}] if is_trim else run_fio(system, jobs)

        with (
            mock.patch("real_size.run_fio", drop_trims),
            self.assertRaisesRegex(BenchmarkError, "pattern"),
        ):
            run_life_cycle(self.turn, is_random=False, is_fragmented=False)

    def test_4_kib_writes_have_their_traced_shares(self):
        total_kib = sum(size * count for size, count in TRACED_SIZES.items())
        self.assertEqual(TRACED_SIZES[4] / sum(TRACED_SIZES.values()), 0.38)
        self.assertAlmostEqual(4 * TRACED_SIZES[4] / total_kib, 0.01, places=3)


class CloneTest(unittest.TestCase):
    def test_a_lost_write_over_the_images_data_fails(self):
        volumes = list_thin_volumes(1)[:2]
        system = Qvol("qvol", Path(os.environ["QVOL"]), 3, [f"wal_size={WAL_MIB}MiB"])
        start_system(self.enterContext(ExitStack()), system, volumes)

        def drop_write(system, direction, requests, options):
            if direction == "write" and len(requests) > 1:
                requests = {volume: one[1:] for volume, one in requests.items()}
            return replay_requests(system, direction, requests, options)

        with (
            mock.patch("real_size.replay_requests", drop_write),
            self.assertRaisesRegex(BenchmarkError, "xxhash: verify failed"),
        ):
            run_clone_requests(Turn(system, volumes, 1, seconds=1))


class ReportTest(unittest.TestCase):
    def test_only_a_growing_backlog_is_not_flat(self):
        for applied_share, is_flat in (1, True), (0.9, False):
            states = [
                WalState(
                    256 * MIB, int(head * applied_share) // 96 * 96 * MIB, head * MIB
                )
                for head in range(0, 1280, 23)
            ]
            self.assertEqual(
                get_growth_percent(states) < MAX_FLAT_GROWTH_PERCENT, is_flat
            )

    def test_merged_results_are_judged_against_the_best_peer(self):
        results = Results()
        for name, role, period_us, resynced_mib in [
            ("slow", "peer", 4000, 0),
            ("fast", "peer", 1000, 0),
            ("nbdkit", "reference", 400, 0),
            ("qvol", "qvol", 700, 0),
            ("qvol", "qvol", 100, 1),
        ]:
            figures = {"period_us": period_us, "resynced_mib": resynced_mib}
            figures |= {"seconds": 1, "iops": 1, "total_mib": 1}
            run = Run("setup", name, "latency", 1, figures)
            results.merge(Results([], {name: "1"}, {name: role}, [], [run]))
        report = format_report(results)
        self.assertIn(
            "| Latency at depth 1 | 0.70x fast | at most 0.6x | **no** |", report
        )
        self.assertIn("LEFT OUT: qvol", report)
        with self.assertRaisesRegex(BenchmarkError, "cannot merge"):
            results.merge(Results(versions={"qvol": "2"}))
