# An unaligned WRITE_ZEROES with NO_HOLE tore one block in each MiB

## Found by

Two independent model-run tests: a linearizability check under load, and a test of the clients.

## Symptom

With no fault, a reader saw a block that was partly old and partly zero. If the writer or its node died, the block stayed torn.

## Cause

The request is submitted in parts of 1 MiB, counted from its own offset. Each cut fell inside a block, whose halves became two entries.

## Fix

Every part but the last ends at a block boundary. The frontend already split reads and writes there.

## Tests

`the_parts_of_an_unaligned_write_zeroes_share_no_block` in `qvol-node`.

## Cost

None.
