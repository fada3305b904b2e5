# A closed connection's writes landed after the next connection had read

## Found by

An independent model-run test of data integrity. The variant with a restart was found by reading.

## Symptom

A client closed with writes waiting for a slow or full disk. 4 s later the next connection read the old data, and then the orphaned write.

## Cause

The attachment was dropped 2 s after its last close, and only it knew of the orphans. A restart of the frontend lost that too, while a remote controller kept the writes.

## Fix

An attachment stays while it has orphans. The controller fails an orphan that has no index yet, so a handshake does not wait for disk space. When the
writer's frontend has restarted, the controller drops the writes without an index, and sends no status until the others are committed.

## Tests

The scenarios `a_block_does_not_change_after_the_next_handshake_on_the_closed_connections_frontend` and
`a_handshake_does_not_wait_for_a_closed_connections_write_that_lacks_space`.

## Cost

Up to 4 MiB of orphans stay in memory while their volume has no majority.

## Still open

By reading: a write of a dead frontend that is still unread in the socket of a paused controller can be admitted after its successor has reported.

That was not reproduced on 2a41021, so it has no test. In 60 rounds, `qvol attach` was killed and restarted after a write of 4 KiB or 8 MiB, while the controller was paused.
Half of them had a `failure_timeout` of 3 s. No block changed after the next connection's write and read.
