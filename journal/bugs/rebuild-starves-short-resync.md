# A rebuild kept a voter of another volume stale

**Found by** an independent model-run test of liveness.

**Symptom.** A voter that had missed 1 MiB stayed stale for the whole rebuild of another volume onto its host.

**Cause.** Among equally endangered volumes, the resync that is furthest along takes the whole rate.

**Fix.** At both ends, a voter now goes before a learner.

**Test.** `a_stale_voter_resyncs_ahead_of_a_rebuild_onto_its_host`, in the simulator.

**Cost.** A rebuild waits for the stale voters on its hosts.
