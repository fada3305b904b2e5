"""A connection to one node's admin API, on which a request can wait for a paused node."""

import json
import secrets
import ssl
from http import HTTPStatus
from http.client import HTTPSConnection
from typing import Any

from cluster import Cluster, CommandError

TIMEOUT_SECONDS = 60


class AdminConnection:
    def __init__(self, cluster: Cluster, node: str) -> None:
        credentials = cluster.directory / "credentials" / "admin"
        context = ssl.create_default_context(cafile=credentials / "ca-cert.pem")
        context.load_cert_chain(credentials / "cert.pem", credentials / "key.pem")
        self.connection = HTTPSConnection(
            cluster.nodes[node]["admin_address"],
            timeout=TIMEOUT_SECONDS,
            context=context,
        )
        self.path = ""
        self.body: Any = None

    def get_json(self, path: str) -> Any:
        self.connection.request("GET", path)
        response = self.connection.getresponse()
        if response.status != HTTPStatus.OK:
            raise CommandError(f"GET {path}: {response.read().decode()}")
        return json.load(response)

    def prepare_command(self, name: str, action: object) -> None:
        """Reads the volume's version, as the command line does before a delete or a handover."""
        version = self.get_json(f"/v1/volumes/{name}/version")
        self.path = f"/v1/volumes/{name}/commands"
        self.body = {"id": secrets.token_hex(8), "expected": version, "action": action}

    def prepare_recovery(self, volume: str) -> None:
        """`volume` is NAME:VOLUME_ID."""
        name, volume_id = volume.split(":")
        self.path = f"/v1/volumes/{name}/recovery"
        self.body = self.get_json(f"{self.path}?without_store=true&id={volume_id}")

    def send_request(self) -> None:
        """Sends what was prepared, and does not wait for the reply."""
        headers = {"Content-Type": "application/json"}
        self.connection.request("POST", self.path, json.dumps(self.body), headers)

    def read_reply(self) -> str:
        """A request that the node did not understand would leave its scenario without effect."""
        response = self.connection.getresponse()
        reply = f"POST {self.path}: {response.status} {response.read().decode()}"
        self.connection.close()
        if response.status in (HTTPStatus.BAD_REQUEST, HTTPStatus.UNPROCESSABLE_ENTITY):
            raise CommandError(reply)
        return reply
