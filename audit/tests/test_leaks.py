"""The resource checks accept a plateau, and reject each kind of leak."""

import tempfile
import unittest
from pathlib import Path

from files import measure_files
from leaks import (
    GROWTH_LIMITS,
    IDLE_LIMITS,
    list_growth_violations,
    list_idle_violations,
    list_sampling_violations,
)
from mapped_files import BLOCK_BYTES

BASE_SAMPLE = {"name": "node", "pid": 1} | dict.fromkeys(
    [*GROWTH_LIMITS, "disk_kib", "live_kib"], 0
)


def check_series(key, values):
    # Without data, the files' whole size is in excess.
    key = "disk_kib" if key == "excess_file_kib" else key
    samples = [BASE_SAMPLE | {key: value} for value in values]
    return list_growth_violations(samples, ["node"])


class LeakTest(unittest.TestCase):
    def test_warm_up_and_a_spike_pass(self):
        values = [1, 5000, 60000, *[90000] * 8, 500000]
        self.assertEqual(check_series("memory_kib", values), [])

    def test_steady_growth_of_each_resource_fails(self):
        for key, limit in GROWTH_LIMITS.items():
            with self.subTest(key):
                (violation,) = check_series(key, [i * limit // 4 for i in range(12)])
                self.assertIn(key, violation)

    def test_a_restart_or_too_few_samples_fail(self):
        self.assertEqual(len(check_series("pid", [1] * 6 + [2] * 6)), 1)
        self.assertEqual(len(check_series("pid", [])), 1)

    def test_sampling_that_stopped_early_fails(self):
        samples = [{"name": "node", "time": time} for time in (1000, 1010)]
        self.assertEqual(list_sampling_violations(samples, ["node"], 1020), [])
        samples.append({"name": "other", "time": 1090})
        self.assertEqual(len(list_sampling_violations(samples, ["node"], 1100)), 1)

    def test_idle_resources_and_leftover_replicas_fail(self):
        sample = {"name": "node", "replica_count": 3} | IDLE_LIMITS
        self.assertEqual(list_idle_violations([sample], 3), [])
        for key in (*IDLE_LIMITS, "replica_count"):
            with self.subTest(key):
                leaked = sample | {key: sample[key] + 1}
                self.assertEqual(len(list_idle_violations([leaked], 3)), 1)


class DataDirectoryTest(unittest.TestCase):
    """Samples real files: one replica in the first half of a soak, and more in the second."""

    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.leaked_paths, self.live_block_counts = [], []
        self.occupied_kib = 0
        self.add_replica(16)
        self.first_sample = self.take_sample(1)

    def add_replica(self, mebibytes):
        self.live_block_counts.append(mebibytes * 2**20 // BLOCK_BYTES)
        self.grow_file("data-0", mebibytes)

    def grow_file(self, name, mebibytes, is_counted=True):
        """`is_counted` says that the node takes the space from its free space."""
        self.occupied_kib += mebibytes * 1024 * is_counted
        with (self.directory / name).open("ab") as file:
            file.write(b"x" * mebibytes * 2**20)

    def take_sample(self, assigned_replica_count):
        files = list(self.directory.iterdir())
        return BASE_SAMPLE | measure_files(
            files,
            files + self.leaked_paths,
            self.live_block_counts,
            assigned_replica_count,
            self.occupied_kib,
        )

    def list_failed_keys(self, assigned_replica_count):
        last_sample = self.take_sample(assigned_replica_count)
        samples = [self.first_sample] * 4 + [last_sample] * 4
        return [text.split()[0] for text in list_growth_violations(samples, ["node"])]

    def test_assigned_replicas_pass_and_leftover_ones_fail(self):
        for mebibytes in (1, 1, 64):
            self.add_replica(mebibytes)
        self.assertEqual(self.list_failed_keys(4), [])
        self.assertEqual(self.list_failed_keys(1), ["surplus_replica_count"])

    def test_space_that_is_never_freed_fails(self):
        self.grow_file("data-0", 17)
        self.assertEqual(self.list_failed_keys(1), ["unreferenced_kib"])

    def test_slack_passes_up_to_its_bound(self):
        self.grow_file("data-0", 3 * 16, is_counted=False)
        self.assertEqual(self.list_failed_keys(1), [])
        self.grow_file("data-0", 41, is_counted=False)
        self.assertEqual(self.list_failed_keys(1), ["excess_file_kib"])

    def test_slack_that_leaks_fails_although_the_files_do_not_grow(self):
        self.grow_file("data-0", 3 * 16, is_counted=False)
        self.first_sample = self.take_sample(1)
        self.occupied_kib += 17 * 1024
        self.assertEqual(self.list_failed_keys(1), ["unreferenced_kib"])

    def test_a_growing_file_that_the_node_does_not_count_fails(self):
        self.grow_file("probe", 17, is_counted=False)
        self.assertEqual(self.list_failed_keys(1), ["unreferenced_kib"])

    def test_a_growing_wal_fails(self):
        self.grow_file("wal", 17)
        self.assertEqual(self.list_failed_keys(1), ["unreferenced_kib"])

    def test_descriptors_of_deleted_files_or_duplicates_fail(self):
        for name in ("probe (deleted)", "data-0"):
            self.leaked_paths = [self.directory / name] * 11
            self.assertEqual(self.list_failed_keys(1), ["other_descriptor_count"])

    def test_additional_files_fail(self):
        for name in "abcd":
            self.grow_file(name, 0)
        self.assertEqual(self.list_failed_keys(1), ["other_file_count"])
