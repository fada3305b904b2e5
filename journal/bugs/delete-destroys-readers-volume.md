# A delete without `--force` destroyed a reader's volume

## Found by

Independent model-run tests of the operator's commands, and of liveness.

## Symptom

While a reader's node was paused for 3 s, or after its restart under an idle guest, the delete succeeded. After a forced delete, a reader that reconnected waited for a day.

## Cause

Readers were only in the controller's memory, for 3 s.

## Fix

The config records up to 16 readers: one with an ID at its first read, and any after 0.5 s. Each refuses the delete. A record ends when its frontend
has seen the close, or after a restart of that frontend if the client has no ID, has exited or belongs to another boot. The tombstone keeps the records,
so a returning reader gets EIO.

## Tests

The last two scenarios in `absent_clients.rs`.

## Cost

Two config commits for each such reader. A reader whose frontend never returns, or a TCP reader with an ID that ends between its node's restart and its
next request, makes the delete need `--force`. The wire changed, and the config has a new field.

## Rejected

By reasoning: waiting 30 s for a silent frontend does not cover an idle guest, or a takeover.

## Still open

A reader whose node fails before its record is committed is not protected: the expected failure `missing_fences.delete_after_new_readers_node_pauses.immediate`. After a forced delete, a reader beyond the 16 still gets a refused handshake.
