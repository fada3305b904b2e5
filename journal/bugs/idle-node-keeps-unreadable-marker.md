# An idle node kept a marker with a bad sector

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Status was clean. After a crash with a cold page cache, the disk did not open: "cannot read the markers".

**Cause.** The idle probe [tolerated the sector](unreadable-marker-excludes-host.md), and nothing rewrote it.

**Fix.** The probe requests a save. A durable save replaces a file that it cannot read, because an overwrite would read the page first.

**Test.** `marker_probes.crash_after_unreadable_marker` fails without the fix.

**Limit.** A crash before the next probe, which runs every 10 s, still leaves the disk closed.
That is open: the expected failure `marker_probes.marker_becomes_unreadable_before_probe`.
