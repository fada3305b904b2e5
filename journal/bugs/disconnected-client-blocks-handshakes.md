# A client that had sent NBD_CMD_DISC blocked a name on its node

## Found by

Three independent model-run tests.

## Symptom

A client left a volume without a majority, with one read pending. Its node never opened the recovered or recreated volume. A departed client
whose machine went silent blocked a healthy volume. A departed rival held up a guest's reconnection, and then displaced it.

## Cause

The NBD layer held a handshake while any connection of that *name* had requests left. The controller did not hear of a held client, and a silent
connection made no claim, so its write never ended.

## Fix

The wait is in the attachment, which belongs to one volume id and reports the client. It is only for writes, and the writer does not wait for a rival's.
A departed connection claims even when silent, or is closed if it owes a probe. One whose socket is gone, with only reads left, is closed.
The memory share goes by volume id too.

## Tests

`disconnected_client_of_a_lost_volume_does_not_block_the_next_of_that_name` and `disconnected_rival_does_not_displace_a_writer_that_reconnects`.

## Cost

None.
