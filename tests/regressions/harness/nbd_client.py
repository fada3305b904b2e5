"""A blocking NBD client that sends exactly the requests that a case gives it."""

import collections
import contextlib
import errno
import socket
import struct

from .blocks import BLOCK_SIZE, build_block, get_label

READ, WRITE, DISCONNECT, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 2, 3, 4, 6
FLAG_NO_HOLE = 2
OPTION_GO, REPLY_ACK, REPLY_INFO = 7, 1, 3
Reply = collections.namedtuple("Reply", "cookie errno data")


class HandshakeRefused(ConnectionError):
    pass


class NbdError(Exception):
    """The server answered a request with the named errno."""


class NbdClient:
    """Fixed newstyle with simple replies. `address` is a socket's path or (host, port)."""

    def __init__(self, address, export, timeout=30, source_host=None):
        is_tcp = isinstance(address, tuple)
        self.socket = socket.socket(socket.AF_INET if is_tcp else socket.AF_UNIX)
        self.socket.settimeout(timeout)
        self.last_cookie, self.reply_lengths = 0, {}
        try:
            if is_tcp:
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if source_host:
                self.socket.bind((source_host, 0))
            self.socket.connect(address if is_tcp else str(address))
            self.open_export(export.encode())
        except OSError:
            self.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *_):
        """Disconnects, and waits until the server has closed the connection."""
        with contextlib.suppress(OSError), self.socket:
            self.socket.settimeout(5)
            self.send_request(DISCONNECT)
            self.socket.recv(1)

    def open_export(self, name):
        self.receive_bytes(18)
        option = struct.pack(">I", len(name)) + name + b"\0\0"
        self.socket.sendall(
            struct.pack(">I8sII", 3, b"IHAVEOPT", OPTION_GO, len(option)) + option
        )
        while True:
            _, _, reply_type, length = struct.unpack(">QIII", self.receive_bytes(20))
            payload = self.receive_bytes(length)
            if reply_type == REPLY_ACK:
                return
            if reply_type >> 31:
                raise HandshakeRefused(payload.decode())
            if reply_type == REPLY_INFO and payload[:2] == b"\0\0":
                self.size = struct.unpack_from(">Q", payload, 2)[0]

    def receive_bytes(self, length):
        data = bytearray(length)
        view = memoryview(data)
        while view:
            if not (count := self.socket.recv_into(view)):
                raise ConnectionError("the server closed the connection")
            view = view[count:]
        return bytes(data)

    def encode_request(self, command, offset=0, data_or_length=0, flags=0):
        data = data_or_length if command == WRITE else b""
        length = len(data) if command == WRITE else data_or_length
        self.last_cookie += 1
        if command != DISCONNECT:
            self.reply_lengths[self.last_cookie] = length if command == READ else 0
        return (
            struct.pack(
                ">IHHQQI", 0x25609513, flags, command, self.last_cookie, offset, length
            )
            + data
        )

    def send_request(self, *request):
        self.socket.sendall(self.encode_request(*request))
        return self.last_cookie

    def receive_reply(self):
        _, error, cookie = struct.unpack(">IIQ", self.receive_bytes(16))
        length = self.reply_lengths.pop(cookie)
        return Reply(cookie, error, b"" if error else self.receive_bytes(length))

    def run_requests(self, requests, depth=64):
        """Returns the replies in the order of `requests`, and drops those of earlier requests."""
        replies, pending = {}, set()

        def receive_replies(max_pending_count):
            while len(pending) > max_pending_count:
                if (reply := self.receive_reply()).cookie in pending:
                    pending.remove(reply.cookie)
                    replies[reply.cookie] = reply

        for request in requests:
            pending.add(self.send_request(*request))
            receive_replies(depth - 1)
        receive_replies(0)
        return [replies[cookie] for cookie in sorted(replies)]

    def try_request(self, *request):
        """Returns "done", the name of the errno, "timeout" or "closed"."""
        try:
            return errno.errorcode.get(self.run_requests([request])[0].errno, "done")
        except TimeoutError:
            return "timeout"
        except ConnectionError:
            return "closed"

    def complete_requests(self, requests, depth=64):
        """Like `run_requests`, but raises NbdError if one fails."""
        replies = self.run_requests(requests, depth)
        if error := next((reply.errno for reply in replies if reply.errno), None):
            raise NbdError(errno.errorcode[error])
        return replies

    def read(self, offset, length):
        return self.complete_requests([(READ, offset, length)])[0].data

    def write(self, offset, data):
        self.complete_requests([(WRITE, offset, data)])

    def write_block(self, index, label="data"):
        self.write(index * BLOCK_SIZE, build_block(label, index))

    def try_write_block(self, index, label="data"):
        return self.try_request(WRITE, index * BLOCK_SIZE, build_block(label, index))

    def read_label(self, index):
        return get_label(self.read(index * BLOCK_SIZE, BLOCK_SIZE))

    def disconnect(self):
        self.send_request(DISCONNECT)
        self.close()

    def close(self):
        self.socket.close()
