"""A TCP proxy that can hold back what a client has sent."""

import socket
import threading
from contextlib import suppress

CHUNK_BYTES = 1 << 20


class Proxy:
    """Never passes on a client's close, so the server sees each connection as open."""

    def __init__(self, target: str) -> None:
        self.target = target
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = "{}:{}".format(*self.listener.getsockname())
        self.servers: list[socket.socket] = []
        self.held_requests: dict[socket.socket, bytearray] = {}
        threading.Thread(target=self.accept_clients, daemon=True).start()

    def accept_clients(self) -> None:
        with suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                host, port = self.target.split(":")
                server = socket.create_connection((host, int(port)))
                self.servers.append(server)
                for pair in ((client, server), (server, client)):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(
                        target=self.forward_data, args=pair, daemon=True
                    ).start()

    def forward_data(self, source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(CHUNK_BYTES):
                if destination in self.held_requests:
                    self.held_requests[destination] += data
                else:
                    destination.sendall(data)
        if source in self.servers:
            shut_down_socket(destination)

    def hold_requests(self) -> None:
        """Applies to the connections that are open now."""
        self.held_requests = {server: bytearray() for server in self.servers}

    def count_held_bytes(self) -> int:
        return sum(map(len, self.held_requests.values()))

    def release_requests(self) -> None:
        for server, data in self.held_requests.items():
            # The server may close a superseded connection at any point.
            with suppress(OSError):
                server.sendall(data)

    def close(self) -> None:
        for connection in (self.listener, *self.servers):
            shut_down_socket(connection)
            connection.close()


def shut_down_socket(connection: socket.socket) -> None:
    with suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
