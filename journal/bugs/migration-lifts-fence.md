# A live migration lifted a fence

## Found by

A second independent model-run test of the clients.

## Symptom

A fenced guest was migrated, and then overwrote its successor's data.

## Cause

A fence covers one process or address, and the target is another.

## Fix

A client whose handshake has the ID of a connected, fenced client inherits the fence before that handshake ends. If the writer has that ID too, either
could be the source. The client may then read, and gets the role only when that writer leaves or is silent.

## Tests

`a_fenced_guest_stays_fenced_when_it_migrates`.

## Later

This fix was [incomplete](migration-lifts-fence-after-crash.md), and also [refused fresh starts](replacement-guest-inherits-fence.md).
