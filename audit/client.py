"""One NBD client that reconnects, and records each request and reply."""

import errno
import os
import select
import socket
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import parse_qs, unquote, urlparse

import nbd
from history import READ_KINDS, HistoryWriter
from peer_process import PeerProcess
from sectors import SECTOR_BYTES, decode_extents, decode_sectors, encode_sectors
from workload import Volume

QUEUE_DEPTH = 16
# More requests a second than the recorder can send, so that the queue stays full.
HEAVY_RATE = 20_000
RECONNECT_SECONDS = 0.1
MAX_READS_PER_POLL = 256
# Half of the zeroing requests up to this size are ordinary writes, whose blocks have checksums.
MAX_ZERO_DATA_BYTES = 32 << 10


@dataclass
class Request:
    kind: str
    sectors: range
    buffer: Any
    start_time: float
    is_sweep: bool


@dataclass
class ClientOptions:
    history: HistoryWriter
    request_ids: Iterator[int]
    requests_per_second: float
    # A connection whose handshake or oldest request takes longer is replaced.
    timeout_seconds: float


class Client:
    """Never has two writes to one sector in flight, so their ids give their order."""

    def __init__(
        self,
        name: str,
        uri: str,
        volume: Volume,
        is_writer: bool,
        options: ClientOptions,
    ) -> None:
        self.name = name
        self.uri = uri
        self.volume = volume
        self.is_writer = is_writer
        self.options = options
        self.is_generating = True
        self.handle: Any = None
        self.peer_process: PeerProcess | None = None
        # Set to send NBD_CMD_DISC once the client is idle, and not to reconnect after it.
        self.is_shutting_down = False
        self.has_sent_disconnect = False
        self.connect_time = 0.0
        self.next_request_time = 0.0
        self.requests: dict[int, Request] = {}
        self.completions: list[tuple[int, int]] = []
        # Requests that precede the generated ones. Sweeps are retried until they succeed.
        self.queued: deque[tuple[str, range, bool]] = deque()
        # The start of the latest request that succeeded: a write, if `is_writer`.
        self.progress_time = 0.0
        # The start of the latest write or handshake that the server answered with an error.
        self.refusal_time = 0.0
        self.is_handshake_refused = False

    def is_idle(self) -> bool:
        return not self.requests and not self.queued

    def is_sweeping(self) -> bool:
        return bool(self.queued) or any(r.is_sweep for r in self.requests.values())

    def queue_sweep(self) -> None:
        self.queued.extend(("read", s, True) for s in self.volume.list_sweep_ranges())

    def poll(self, is_readable: bool, is_writable: bool) -> None:
        now = time.monotonic()
        try:
            if self.handle is None:
                if (
                    now - self.connect_time > RECONNECT_SECONDS
                    and not self.has_sent_disconnect
                ):
                    self.connect_time = now
                    self.connect()
                return
            if is_readable:
                self.read_replies()
            if (
                is_writable
                and self.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE
            ):
                self.handle.aio_notify_write()
            self.record_completions()
            if (
                self.handle.aio_is_dead()
                or self.handle.aio_is_closed()
                or self.has_timed_out(now)
            ):
                self.disconnect()
            elif not self.handle.aio_is_connecting():
                self.is_handshake_refused = False
                self.submit_requests(now)
        except nbd.Error as error:
            if "server policy" in error.string:
                self.refusal_time, self.is_handshake_refused = self.connect_time, True
                self.options.history.append_event("refuse", self.name)
            self.disconnect()

    def read_replies(self) -> None:
        """libnbd reads one chunk for each call, and a read of a sparse range has many."""
        poller = select.poll()
        poller.register(self.handle.aio_get_fd(), select.POLLIN)
        for _ in range(MAX_READS_PER_POLL):
            self.handle.aio_notify_read()
            if not (
                poller.poll(0)
                and self.handle.aio_get_direction() & nbd.AIO_DIRECTION_READ
            ):
                break

    def connect(self) -> None:
        self.handle = nbd.NBD()
        self.handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
        uri = urlparse(self.uri)
        if uri.scheme != "nbd+unix":
            self.handle.aio_connect_uri(self.uri)
            # A node that dies during the TCP handshake can leave the connection half-open.
            with self.duplicate_socket() as connection:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
            return
        self.peer_process = self.peer_process or PeerProcess()
        connection = self.peer_process.connect(*parse_qs(uri.query)["socket"])
        self.handle.set_export_name(unquote(uri.path[1:]))
        self.handle.aio_connect_socket(connection.detach())

    def duplicate_socket(self) -> socket.socket:
        return socket.socket(fileno=os.dup(self.handle.aio_get_fd()))

    def get_local_port(self) -> int:
        with self.duplicate_socket() as connection:
            return int(connection.getsockname()[1])

    def has_timed_out(self, now: float) -> bool:
        start_time = self.connect_time if self.handle.aio_is_connecting() else now
        start_time = next((r.start_time for r in self.requests.values()), start_time)
        return now - start_time > self.options.timeout_seconds

    def disconnect(self) -> None:
        self.record_completions()
        self.handle = None
        self.completions = [
            (request_id, errno.ENOTCONN) for request_id in self.requests
        ]
        self.record_completions()

    def close(self) -> None:
        """Ends the client as a killed process does: without NBD_CMD_DISC."""
        self.disconnect()
        if self.peer_process:
            self.peer_process.close()

    def submit_requests(self, now: float) -> None:
        if self.is_shutting_down and self.is_idle() and not self.has_sent_disconnect:
            self.handle.aio_disconnect()
            self.has_sent_disconnect = True
        heavy_load = self.volume.heavy_load if self.is_writer else None
        queue_depth = heavy_load.queue_depth if heavy_load else QUEUE_DEPTH
        while self.queued and len(self.requests) < queue_depth:
            self.submit_request(*self.queued.popleft())
        self.next_request_time = max(self.next_request_time, now - 0.05)
        while (
            self.is_generating
            and self.next_request_time <= now
            and len(self.requests) < queue_depth
        ):
            self.next_request_time += 1 / (
                HEAVY_RATE if heavy_load else self.options.requests_per_second
            )
            if self.is_writer and self.volume.generator.random() < 0.85:
                kind, sectors = self.volume.choose_write()
                if not self.overlaps_write(sectors):
                    self.submit_request(kind, sectors, False)
            else:
                self.submit_request(*self.volume.choose_read(), False)

    def overlaps_write(self, sectors: range) -> bool:
        return any(
            r.kind not in READ_KINDS
            and r.sectors.start < sectors.stop
            and sectors.start < r.sectors.stop
            for r in self.requests.values()
        )

    def submit_request(self, kind: str, sectors: range, is_sweep: bool) -> int:
        request_id = next(self.options.request_ids)
        offset, length = sectors.start * SECTOR_BYTES, len(sectors) * SECTOR_BYTES
        request = Request(kind, sectors, None, time.monotonic(), is_sweep)
        self.requests[request_id] = request
        self.options.history.append_event(
            "begin", request_id, self.name, kind, sectors.start, len(sectors)
        )
        # The callback must not refer to `self`: the cycle would keep a dropped handle open.
        completions = self.completions

        def complete_request(error: Any) -> int:
            completions.append((request_id, error.value))
            return 1

        # The binding of libnbd 1.14 never frees an `nbd.Buffer`, but does free plain buffers.
        if kind == "read":
            request.buffer = bytearray(length)
            self.handle.aio_pread(request.buffer, offset, complete_request)
        elif kind == "block_status":
            extents = request.buffer = []
            self.handle.aio_block_status(
                length,
                offset,
                lambda _context, _offset, entries, _error: extents.extend(entries),
                complete_request,
            )
        elif kind == "write":
            request.buffer = encode_sectors(request_id, self.volume.salt, sectors)
            self.handle.aio_pwrite(request.buffer, offset, complete_request)
        elif kind == "zero" and request_id % 2 and length <= MAX_ZERO_DATA_BYTES:
            request.buffer = bytes(length)
            self.handle.aio_pwrite(request.buffer, offset, complete_request)
        elif kind == "zero":
            self.handle.aio_zero(length, offset, complete_request)
        else:
            self.handle.aio_trim(length, offset, complete_request)
        return request_id

    def record_completions(self) -> None:
        for request_id, error in self.completions:
            request = self.requests.pop(request_id)
            runs = None
            if error == 0 and request.kind == "read":
                data = bytes(request.buffer)
                runs = decode_sectors(data, self.volume.salt, request.sectors)
            elif error == 0 and request.kind == "block_status":
                runs = decode_extents(request.buffer, request.sectors)
            self.options.history.append_event("end", request_id, error, runs)
            if error == 0 and self.is_writer == (request.kind not in READ_KINDS):
                self.progress_time = max(self.progress_time, request.start_time)
            if error not in (0, errno.ENOTCONN) and request.kind not in READ_KINDS:
                self.refusal_time = max(self.refusal_time, request.start_time)
            if error == errno.ENOTCONN and request.is_sweep:
                self.queued.append((request.kind, request.sectors, True))
        self.completions.clear()
