# Two TCP guests shared the role, and a tool ended it

## Found by

An independent model-run test of the documented limits.

## Symptom

Two QEMU processes with the same options and address wrote in turn, and neither was fenced. After a node restart, `qemu-img info` with a guest's options let
a rival overwrite the connected guest's data. By reading, so did such a tool on another node, with no restart.

## Cause

Every newer connection counted as a reconnection. Only a connection that had written, on the same node, contradicted an NBD_CMD_DISC.

## Fix

With the export `NAME:VOLUME_ID@ID`, a claim waits while the writing connection is open and not silent, and then gets EPERM. That also separates the
processes that a server in a container cannot see. On the same node, the old connection is sent one byte, so that a proxy notices a dead client.
`NAME@ID` keeps the old rule, because it is meant for proxies.

A connection that has read contradicts an NBD_CMD_DISC too, and so does one on another frontend, which the status reports.

## Tests

The scenarios in `shared_identities.rs`. Three tests required a guest's newer connection to write beside an open writing one, which is this bug. Two scenarios
now use `NAME@ID`, and the test on real processes requires the guest's new write to wait, and to be the last.

## Cost

A guest that reconnects waits until its old connection has ended or is silent: up to 3 s, or as long as a proxy keeps it. The wire changed.

## Still open

See `identities-that-the-server-cannot-separate.md`.
