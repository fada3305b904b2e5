# Status calls a briefly paused host down, and is slow on a large fleet

**Found by** an independent model-run test on 496 machines. The advice was reproduced on one.

**Symptom.** After a pause of 1 s, status says that a guest "has no I/O, because its node is down", and offers `volume handover`. It can offer `volume recover` for a volume that has been unavailable for seconds.
In the fleet, it listed 16 running hosts as unreachable, took up to 3.5 s, and stalled the answering host's guests for up to 1 s.

**Cause.** The survey ends after 1 s, or 200 ms after nine hosts in ten have answered. `writer_reports.rs` takes that silence as proof, and `diagnosis.rs` offers `recover` at any age. The survey's replies pass through the gateway's thread, which also serves guests.

**Open.** No fix was tried. Proposed: say "did not answer", offer those commands only after a minimum age, and decode the replies on another thread.

**Test.** `misleading_reports.guest_host_pauses` and `two_members_pause`, expected failures. The delays need hundreds of machines, as with `benchmarks/fleet`.
