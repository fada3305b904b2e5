"""The record: one JSON array a line, [Unix time, event, arguments...], in real-time order.

volume       name, sector count
open         client, volume      The client wants I/O from now on
close        client
begin        request id, client, kind, first sector, sector count
end          request id, errno (0 for success), runs of [value, sector count] for READ_KINDS
refuse       client              The server's policy has refused a handshake
outage       clients             Only these may block from now on: no majority, or no frontend
no_majority  volumes             Exactly these are known to lack a majority from now on
standby      clients             Exactly these must wait for a live writer from now on
displace     client              Another writer has started, so this one may get EPERM or be refused
fence        client              Another client has the role, so later writes must fail
unfence      client              Its fence has been lifted, so it must be served again
recover      volume, new volume  The new volume must hold all that the old one holds now
snapshot     volume, snapshot    The snapshot must hold all that the volume holds now, and no later write
clone        snapshot, volume    The new volume starts with the content of the snapshot
delete       volume              A forced delete has been sent, so requests may fail
deleted      volume              It has returned, so later requests must fail
limit        volume, IOPS, bytes a second   Requests that begin from now on obey these; 0 is none
read_back    volume or nothing   Writes have ended, and every sector must now be read
violation    text                A scenario's own check failed
note         text
"""

import json
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Event = list[Any]
# The other kinds of request are "write", "zero" and "trim".
READ_KINDS = ("read", "block_status")


class HistoryWriter:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w")
        self.clock_offset = time.time() - time.monotonic()

    def append_event(self, *fields: object) -> None:
        now = round(self.clock_offset + time.monotonic(), 4)
        self.file.write(json.dumps((now, *fields), separators=(",", ":")) + "\n")

    def close(self) -> None:
        self.file.close()


def read_events(path: Path) -> Iterator[Event]:
    with path.open() as file:
        yield from map(json.loads, file)
