"""Keeps the copies of the benchmark that run on separate machines in step."""

import json
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from io import BufferedRWPair
from typing import Any

from processes import BenchmarkError, wait_until

#: Longer than any step of a row, whose commands have their own timeouts.
STEP_TIMEOUT_SECONDS = 600


class Machines:
    """Every machine runs the same steps. The first one relays their results."""

    def __init__(self, is_first: bool, streams: list[BufferedRWPair]) -> None:
        self.is_first = is_first
        self.streams = streams

    def gather(self, values: dict[str, Any] | None = None) -> dict[str, Any]:
        """Wait until every machine has called this, and return their merged `values`."""
        merged = dict(values or {})
        if not self.is_first:
            self.send({"values": merged})
        for stream in self.streams:
            try:
                message = json.loads(stream.readline())
            except (OSError, ValueError) as error:
                raise BenchmarkError("lost the connection to a machine") from error
            if "error" in message:
                raise BenchmarkError(message["error"])
            merged |= message["values"]
        if self.is_first:
            self.send({"values": merged})
        return merged

    def send(self, message: dict[str, Any]) -> None:
        for stream in self.streams:
            with suppress(OSError):  # The next read reports it.
                stream.write(json.dumps(message).encode() + b"\n")
                stream.flush()


def close_stream(stream: BufferedRWPair) -> None:
    with suppress(OSError):  # From a message to a machine that has left.
        stream.close()


@contextmanager
def connect_machines(
    listener: socket.socket | None, first_address: tuple[str, int], other_count: int
) -> Iterator[Machines]:
    """Connect for one row. `listener` is the first machine's, if there are others."""
    connections: list[socket.socket] = []

    def connect_to_first() -> bool:
        try:
            connections.append(socket.create_connection(first_address, timeout=5))
        except OSError as error:
            raise BenchmarkError(f"{first_address}: {error}") from error
        return True

    if listener:
        listener.settimeout(STEP_TIMEOUT_SECONDS)
        connections += (listener.accept()[0] for _ in range(other_count))
    elif other_count:
        wait_until("the first machine listens", connect_to_first)
    with ExitStack() as cleanup:
        streams: list[BufferedRWPair] = []
        for connection in connections:
            cleanup.enter_context(connection).settimeout(STEP_TIMEOUT_SECONDS)
            # A write to a text stream would discard the lines that it has read ahead.
            streams.append(connection.makefile("rwb"))
            cleanup.callback(close_stream, streams[-1])
        machines = Machines(listener is not None or not other_count, streams)
        try:
            yield machines
        except BenchmarkError as error:
            machines.send({"error": str(error)})
            raise
