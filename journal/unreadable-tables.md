# An unreadable table page and the other volumes

A read of a table is repeated for 10 s, because giving up costs the replica, and a device's reset can last that long.
When the sweep made that read, the checkpoint waited too. The WAL filled, and for the rest of the 10 s no replica on the
disk could store an entry or a promise. A healthy volume with that disk in its only majority missed P4 (seeds 10159020
and 10182780).

| Option | Result |
|---|---|
| A shorter timeout | An outage of the device would put all its replicas in doubt |
| Count successful WAL writes as proof that the device works | A full WAL has none, which is the case that matters |
| A checkpoint without that replica's blocks | They would have to be stored elsewhere before their part of the WAL is reused: a new stored format |
| **Read the WAL between the attempts** | Chosen. Two successes in a row, each between two failures, show a local error. The sweep then gives up after 1.6 s, but only while other replicas wait |

Failing *writes* to one replica's files still delay the checkpoint for 10 s. A read does not show that a device can write, and
a thin pool that is full fails only the writes that allocate.
