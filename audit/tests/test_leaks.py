"""The resource checks accept a plateau, and reject each kind of leak."""

import unittest

from leaks import (
    GROWTH_LIMITS,
    IDLE_LIMITS,
    list_growth_violations,
    list_idle_violations,
)


def check_series(key, values):
    base = {"name": "node", "pid": 1} | dict.fromkeys(GROWTH_LIMITS, 0)
    return list_growth_violations([base | {key: value} for value in values], ["node"])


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

    def test_idle_resources_and_leftover_replicas_fail(self):
        sample = {"name": "node", "replica_count": 3} | IDLE_LIMITS
        self.assertEqual(list_idle_violations([sample], 3), [])
        for key in (*IDLE_LIMITS, "replica_count"):
            with self.subTest(key):
                leaked = sample | {key: sample[key] + 1}
                self.assertEqual(len(list_idle_violations([leaked], 3)), 1)
