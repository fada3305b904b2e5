# Older writes that resumed closed a zeroing connection

**Found by** an independent model-run test of 2a41021 and 5bb7e64.

**Symptom.** Six TCP writes waited for probes behind unread replies, and resumed 1 s apart during another connection's WRITE_ZEROES with NO_HOLE. The node closed that connection. A regression of 2a41021: 3 of 3 runs, against 0 of 3 on ba1a997.

**Cause.** The reservation advanced past a write whose probe was overdue, but that write kept its rank. Each that resumed cost the owner one of its four probe bytes.

**Fix.** After its first part, a reservation takes the age of the preceding one, or precedes all writes. The order stays total, which excludes a deadlock. The next reservation still waits for those writes.

**Left, by reading.** Writes that precede another, older reservation keep their rank until that one has finished a part.

**Tests.** `queued_disconnects.write_zeroes_beside_resuming_writers.6` fails without the fix. The randomized deadlock test of `reservations.rs` now also advances reservations.
