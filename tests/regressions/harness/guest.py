"""A volume's only writer, which reconnects as QEMU does and checks each read against its record."""

import random
import threading
import time

from .blocks import BLOCK_SIZE, build_block
from .nbd_client import READ, WRITE, NbdClient
from .verdicts import check_promise, require_condition

BLOCK_COUNT = 64


class Guest(threading.Thread):
    """Sends batches of `depth` requests to distinct blocks. Returns once 20 are answered."""

    def __init__(self, socket_path, export="disk@guest", depth=1, interval=0.02):
        super().__init__(daemon=True)
        self.socket_path, self.export, self.depth, self.interval = (
            socket_path,
            export,
            depth,
            interval,
        )
        self.blocks = [bytes(BLOCK_SIZE)] * BLOCK_COUNT
        self.batch_count, self.violations, self.waits = 0, [], []
        self.client = self.waiting_since = None
        self.start()
        require_condition(
            lambda: self.batch_count >= 20, 60, f"the first replies for {export}"
        )

    def complete_batch(self, requests):
        while True:
            try:
                self.client = self.client or NbdClient(
                    self.socket_path, self.export, None
                )
                replies = self.client.run_requests(requests)
                if not any(reply.errno for reply in replies):
                    return replies
                self.violations.append(f"errnos {[reply.errno for reply in replies]}")
            except OSError:
                self.client = None
            time.sleep(0.1)

    def run(self):
        while True:
            indexes = random.sample(range(BLOCK_COUNT), self.depth)
            requests = [
                (READ, index * BLOCK_SIZE, BLOCK_SIZE)
                if random.random() < 1 / 3
                else (WRITE, index * BLOCK_SIZE, build_block(self.batch_count, index))
                for index in indexes
            ]
            self.waiting_since = time.monotonic()
            replies = self.complete_batch(requests)
            self.waits.append((self.waiting_since, time.monotonic()))
            self.waiting_since = None
            for index, (command, _, data), reply in zip(indexes, requests, replies):
                if command == WRITE:
                    self.blocks[index] = data
                elif reply.data != self.blocks[index]:
                    self.violations.append(f"wrong data in block {index}")
            self.batch_count += 1
            time.sleep(self.interval)

    def get_current_wait(self):
        waiting_since = self.waiting_since
        return time.monotonic() - waiting_since if waiting_since else 0

    def check_service(self, since, max_wait_seconds):
        """Checks every answer, and each wait without its time before `since`."""
        now = time.monotonic()
        waits = [(self.waiting_since or now, now), *self.waits]
        seconds = max(end - max(start, since) for start, end in waits)
        check_promise(
            seconds <= max_wait_seconds and not self.violations,
            f"{self.export} waited {seconds:.1f} s, with violations={self.violations[:3]}",
        )
