#!/usr/bin/python3
"""Runs NBD clients and records their requests and replies. Overwrites the volumes' data."""

import argparse
import copy
import itertools
import random
import select
import threading
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import unquote, urlparse

import nbd
from client import Client, ClientOptions
from history import HistoryWriter
from sectors import SECTOR_BYTES
from workload import HEAVY_LOADS, Volume

SWEEP_TIMEOUT_SECONDS = 60
# Longer than the checker's stall limit, which reports a wait that times out.
REPLY_TIMEOUT_SECONDS = 15


class Recorder:
    """Polls all clients on one thread. Other threads hold `lock` to change them."""

    def __init__(
        self, path: Path, seed: int, rate: float, timeout_seconds: float
    ) -> None:
        self.history = HistoryWriter(path)
        self.options = ClientOptions(
            self.history, itertools.count(1), rate, timeout_seconds
        )
        self.generator = random.Random(seed)
        self.volumes: dict[str, Volume] = {}
        self.clients: list[Client] = []
        self.lock = threading.RLock()
        self.is_running = True
        self.thread = threading.Thread(target=self.poll_clients, daemon=True)
        self.thread.start()

    def append_event(self, *fields: object) -> None:
        with self.lock:
            self.history.append_event(*fields)

    def add_volume(self, name: str, writer_name: str, writer_uri: str) -> Client:
        """Zeroes the volume through its writer, which then starts its load."""
        handle = nbd.NBD()
        handle.connect_uri(writer_uri)
        sector_count = handle.get_size() // SECTOR_BYTES
        for sectors in Volume(name, sector_count, random.Random()).list_sweep_ranges():
            handle.zero(len(sectors) * SECTOR_BYTES, sectors.start * SECTOR_BYTES)
        handle.shutdown()
        self.volumes[name] = Volume(name, sector_count, self.generator)
        self.append_event("volume", name, sector_count)
        return self.open_client(name, writer_name, writer_uri, is_writer=True)

    def add_recovered_volume(self, source_name: str, name: str) -> None:
        self.copy_volume(source_name, name)
        self.append_event("recover", source_name, name)

    def add_clone(self, snapshot: str, name: str) -> None:
        """`snapshot` is VOLUME/SNAPSHOT."""
        self.copy_volume(snapshot.partition("/")[0], name)
        self.append_event("clone", snapshot, name)

    def copy_volume(self, source_name: str, name: str) -> None:
        self.volumes[name] = copy.copy(self.volumes[source_name])
        self.volumes[name].name = name

    def open_client(self, volume: str, name: str, uri: str, is_writer: bool) -> Client:
        client = Client(name, uri, self.volumes[volume], is_writer, self.options)
        with self.lock:
            self.append_event("open", name, client.volume.name)
            self.clients.append(client)
        return client

    def close_client(self, client: Client) -> None:
        with self.lock:
            client.close()
            self.clients.remove(client)
            self.append_event("close", client.name)

    def stop_requests(self, client: Client) -> None:
        """Returns once `client` has nothing in flight."""
        client.is_generating = False
        self.wait_until(client.is_idle, REPLY_TIMEOUT_SECONDS)

    def shut_down_client(self, client: Client) -> None:
        """Closes `client` with NBD_CMD_DISC, which ends its role or its fence, unless it cannot connect."""
        with self.lock:
            client.is_generating, client.is_shutting_down = False, True
        self.wait_until(
            lambda: (
                client.handle is None
                and (client.has_sent_disconnect or client.is_handshake_refused)
            ),
            REPLY_TIMEOUT_SECONDS,
        )
        self.close_client(client)

    def poll_clients(self) -> None:
        while self.is_running:
            with self.lock:
                poller, descriptors = select.poll(), {}
                for client in self.clients:
                    if client.handle is not None and (
                        direction := client.handle.aio_get_direction()
                    ):
                        descriptors[client] = client.handle.aio_get_fd()
                        mask = (
                            select.POLLIN if direction & nbd.AIO_DIRECTION_READ else 0
                        )
                        mask |= (
                            select.POLLOUT if direction & nbd.AIO_DIRECTION_WRITE else 0
                        )
                        poller.register(descriptors[client], mask)
            masks = dict(poller.poll(5))
            with self.lock:
                for client in self.clients:
                    mask = masks.get(descriptors.get(client, -1), 0)
                    client.poll(
                        bool(mask & ~select.POLLOUT), bool(mask & select.POLLOUT)
                    )

    def wait_until(
        self,
        condition: Callable[[], bool],
        timeout_seconds: float,
        interval_seconds: float = 0.02,
    ) -> bool:
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            if not self.thread.is_alive():
                raise RuntimeError("the recorder's thread failed")
            with self.lock:
                if condition():
                    return True
            time.sleep(interval_seconds)
        return False

    def read_volumes(self, clients: list[Client]) -> None:
        """Reads the whole volume through each of `clients`."""
        with self.lock:
            for client in clients:
                client.queue_sweep()
        self.wait_until(
            lambda: not any(c.is_sweeping() for c in clients), SWEEP_TIMEOUT_SECONDS
        )

    def finish(self) -> None:
        """Ends the writes, reads everything back through every client, and closes the record."""
        with self.lock:
            for client in self.clients:
                client.is_writer = False
        self.wait_until(
            lambda: (
                not any(
                    c.overlaps_write(range(c.volume.sector_count)) for c in self.clients
                )
            ),
            SWEEP_TIMEOUT_SECONDS,
        )
        self.append_event("read_back")
        self.read_volumes(self.clients)
        self.close()

    def close(self) -> None:
        for client in list(self.clients):
            self.close_client(client)
        self.is_running = False
        self.thread.join()
        self.history.close()


def parse_volume_name(uri: str) -> str:
    return unquote(urlparse(uri).path).lstrip("/").partition("@")[0]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="the output file, for checker.py")
    parser.add_argument(
        "--writers", nargs="+", required=True, help="one NBD URI per volume"
    )
    parser.add_argument(
        "--readers", nargs="*", default=[], help="more URIs of those volumes"
    )
    parser.add_argument(
        "--seconds", type=float, default=60, help="must end without faults"
    )
    parser.add_argument(
        "--rate", type=float, default=500, help="requests a second per client"
    )
    parser.add_argument(
        "--timeout", type=float, default=5, help="seconds before reconnecting"
    )
    parser.add_argument(
        "--heavy",
        action="store_true",
        help=f"the writers saturate, in turn with {', '.join(HEAVY_LOADS)}",
    )
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    arguments = parser.parse_args()
    names = [parse_volume_name(uri) for uri in arguments.writers]
    if sorted(names) != sorted({*names, *map(parse_volume_name, arguments.readers)}):
        parser.error("each volume needs exactly one URI in --writers")

    recorder = Recorder(
        arguments.record, arguments.seed, arguments.rate, arguments.timeout
    )
    loads = itertools.cycle(HEAVY_LOADS.values() if arguments.heavy else [None])
    for index, uri in enumerate(arguments.writers):
        writer = recorder.add_volume(parse_volume_name(uri), f"writer{index}", uri)
        writer.volume.heavy_load = next(loads)
    for index, uri in enumerate(arguments.readers):
        recorder.open_client(
            parse_volume_name(uri), f"reader{index}", uri, is_writer=False
        )
    print("recording", flush=True)
    recorder.wait_until(lambda: False, arguments.seconds)
    recorder.finish()


if __name__ == "__main__":
    main()
