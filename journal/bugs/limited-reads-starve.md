# Under a rate limit, reads waited for another client or starved

## Found by

An independent model-run test of the clients and connectors.

## Symptom

Beside `nbdcopy` on its node, a guest's 64 small reads took 56 s. Beside a fence and one new writer a second, a reader got no reply.

## Cause

A frontend had one queue of reads, and the limiter one flow for it. A read that left the limiter under an old writer generation was rejected, and its
repetition had been dropped as a duplicate.

## Fix

Both schedule reads by client. A repetition updates the queued request's generation.

## Tests

The last two scenarios in `limits.rs`.

## Cost

The wire changed.
