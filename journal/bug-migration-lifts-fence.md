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

The last two scenarios in `migrations.rs`.

## Cost

A fresh start with the options of a fenced guest that still runs needs `volume handover --client`, or a restart after that guest has ended. A post-copy
migration beside such a guest waits for its source to exit.

## Still open

A source that has no connection at the handshake of its target, or is fenced after it, passes no fence on.
