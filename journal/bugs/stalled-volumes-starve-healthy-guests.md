# Stalled volumes took the memory of healthy ones, and live connections were evicted

## Found by

An independent model-run test of the clients and connectors, and one of the documented limits.

## Symptom

64 volumes without a majority each had one read of 4 MiB, and a healthy guest's request of that size never started. A connection with eight writes
of 1 MiB was closed during an outage.

## Cause

A connection's first request could take nearly all of the budget, and only one of over 5 MiB had to show that its volume answers. Eviction tested a
connection's total, and also served connections that only their own volume held back.

## Fix

The last 80 MiB admit one request of over 32 KiB at a time, or one a second if it stalls, and only of a volume that has answered within that second.
Eviction tests the largest request, and takes one that waits for its volume only when the whole budget has been short for 4 s.

## Tests

`regular_requests_without_a_majority_starve_no_other_volume_and_keep_their_connections`.

## Cost

While over 176 MiB are held, large requests run one at a time, each after a round trip.

## Rejected

By reasoning: a liveness check alone passes for all 64 volumes just before their hosts die.
