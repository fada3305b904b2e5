"""The audit's pause of a process."""

import subprocess
import sys
import unittest
from pathlib import Path
from unittest import mock

from cluster import Cluster, is_thread_runnable

IDLE_THREADS = """
import threading, time
for _ in range(50):
    threading.Thread(target=time.sleep, args=[60]).start()
print(flush=True)
"""


class PauseTest(unittest.TestCase):
    def test_no_thread_runs_after_a_pause(self):
        command = [sys.executable, "-c", IDLE_THREADS]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                process.stdout.readline()
                tasks = list(Path(f"/proc/{process.pid}/task").iterdir())
                self.assertTrue(any(map(is_thread_runnable, tasks)))
                cluster = Cluster.__new__(Cluster)
                pids = {"node1": process.pid}
                with mock.patch.object(cluster, "get_pids", return_value=pids):
                    cluster.pause_process("node1")
                self.assertFalse(any(map(is_thread_runnable, tasks)))
            finally:
                process.kill()
