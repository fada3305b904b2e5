"""A revocation closes each connection of its certificate, also one that has opened no export."""

import socket
import ssl
import struct

from harness.dev_cluster import DevCluster
from harness.nbd_client import REPLY_ACK, HandshakeRefused, NbdClient
from harness.verdicts import check_promise, register_case, wait_until

OPTION_LIST, OPTION_START_TLS = 3, 5


class TlsNbdClient(NbdClient):
    """Completes the TLS handshake, and opens no export."""

    def __init__(self, address, directory):
        self.socket = socket.create_connection(address, 10)
        self.last_cookie, self.reply_lengths = 0, {}
        self.receive_bytes(18)
        self.socket.sendall(struct.pack(">I", 3))
        self.send_option(OPTION_START_TLS)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.load_verify_locations(directory / "ca-cert.pem")
        context.load_cert_chain(
            directory / "client-cert.pem", directory / "client-key.pem"
        )
        self.socket = context.wrap_socket(self.socket)
        self.send_option(OPTION_LIST)

    def send_option(self, option, data=b""):
        self.socket.sendall(struct.pack(">8sII", b"IHAVEOPT", option, len(data)) + data)
        reply_type = None
        while reply_type != REPLY_ACK:
            _, _, reply_type, length = struct.unpack(">QIII", self.receive_bytes(20))
            payload = self.receive_bytes(length)
            if reply_type >> 31:
                raise HandshakeRefused(payload.decode())


@register_case()
def connection_without_an_export():
    cluster = DevCluster(3)
    directory = cluster.directory / "client"
    cluster.run_cli(
        f"cert issue nbd-client bob --all-tenants --output-directory {directory}"
    )
    serials = {it["name"]: it["serial"] for it in cluster.read_json("cert list")}
    client = TlsNbdClient(cluster.get_tcp_address("node1"), directory)
    cluster.run_cli(f"cert revoke {serials['bob']}")

    def is_closed():
        try:
            client.send_option(OPTION_LIST)
        except OSError:
            return True
        return False

    # The handshake's own timeout is 10 s.
    check_promise(wait_until(is_closed, 4), "the revoked client still lists exports")
