# Repeated pauses of a node closed a live TCP connection

**Found by** an independent model-run test of the core.

**Symptom.** A client overwrote 32 MiB that its other connection had written. The node was paused six times meanwhile, closed the connection and dropped the unacknowledged write.

**Cause.** The start of a write was recorded in the protocol's time, and converted to an uptime only for a probe. Each pause moved the result forward, so the old write
seemed newer than the last probe byte and took another. A connection has four until its next reply.

**Fix.** Writes and probes are stamped with the uptime, and the conversion is gone. It costs nothing.

**Test.** `paused_probes.large_overwrite_from_second_connection`. Without the fix, `paused` failed 7 of 7 runs, and `unlimited` 5 of 6. The simulator does not model probe bytes.
