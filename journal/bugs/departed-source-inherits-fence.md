# A TCP source that has disconnected inherits a fence

Found by an independent model-run test of 5a97dc6. **Open.**

**Symptom.** Within 0.75 s of its node's stop, that node restarts, the source reconnects, migrates and disconnects, and a second destination displaces the first.
The source's address is fenced: 13 of 13 runs of one random sequence, and 0 of 8 with a delay of 0.3 s or more before the second destination.

**Probable cause.** `fence_early_targets` reads the report of the node's earlier incarnation, and ignores `DepartedClients`.

**Not fixed.** No fix was tried. Real migrations take longer than this window.

**Test.** None. Three attempts at a short script did not reproduce it.
