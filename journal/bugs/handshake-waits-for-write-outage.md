# A reader's handshake waits while a majority fails writes (open)

**Found by** a model-run review of the changed tests: `outage_readers` had come to ignore the reader's timeout.

**Symptom.** While two of three disks fail their writes, a new reader gets no handshake.

**Cause.** A handshake records its client in the volume's config, even one that only reads.

**Not tried.** A reader could be served before its record is durable. But a takeover during the outage can drop that record, and if the reader's frontend is then cut off,
the next controller accepts a delete or a revert beside it. That trades a wait without a writable majority for a broken promise.

**Test.** `outage_readers.handshake_during_write_outage`, an expected failure.
