# A move out of a lost rack found no target

**Found by** an independent model-run test of the operator's tools. [The drain's fix](drain-stalls-after-rack-loss.md) left it open.

**Symptom.** `volume move --from HOST` timed out beside 10 healthy hosts.

**Cause.** The controller prefers the dead rack, and needs 3 s to rule out each of its hosts.

**Fix.** After 4 s the answering node surveys the hosts, and names one that answers. Letting the controller give up a rack after two silent hosts was rejected: that would put a
majority into one rack while the third still has running hosts.

**Test.** `placement.move_out_of_lost_rack`, which was an expected failure.

**Cost.** One survey for such a move.
