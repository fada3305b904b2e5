# Idle connections held gigabytes

## Found by

An independent model-run test of the documented limits, and one of the clients.

## Symptom

3,000 connections that had each read one burst held 2.5 GiB, and 4,000 that had each sent 128 KiB held 0.5 GiB.

## Cause

The buffers for replies, requests and TLS kept their capacity, and the budget counted only their contents.

## Fix

They are freed once a second. A connection whose volume has used its share reads 5 KiB at a time.

## Tests

`released_buffers_keep_only_their_pending_bytes` in `qvol-nbd`.

## Cost

A few allocations a second for each busy connection.
