"""On a Unix socket a client is the process that connected, so each client needs its own."""

import socket
import subprocess
import sys

# Connects each socket that it receives to the path that comes with it.
SCRIPT = """import socket
channel = socket.socket(fileno=0)
while (message := socket.recv_fds(channel, 4096, 1))[0]:
    with socket.socket(fileno=message[1][0]) as connection:
        connection.connect_ex(message[0])
    channel.send(b"1")
"""


class PeerProcess:
    """Outlives its client's connections, as a guest's QEMU does."""

    def __init__(self) -> None:
        self.channel, child_channel = socket.socketpair()
        with child_channel:
            self.process = subprocess.Popen(
                [sys.executable, "-S", "-c", SCRIPT], stdin=child_channel.fileno()
            )

    def connect(self, path: str) -> socket.socket:
        """A failure shows at the first use of the socket."""
        connection = socket.socket(socket.AF_UNIX)
        socket.send_fds(self.channel, [path.encode()], [connection.fileno()])
        self.channel.recv(1)
        return connection

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self.channel.close()
