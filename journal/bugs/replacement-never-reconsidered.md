# A short pause rebuilt replicas, a drain did not start, and a learner waited for ever

**Found by** a run on 496 machines, and independent model-run tests of snapshots, limits and the operator's tools.

**Symptoms.** A rack's pause of 20 s rebuilt 135 replicas. A disk's drain did not start beside a dead host that nothing could replace. A clone's learner never got its image on a disk with 1,024 images.

**Cause.** A member that needed 50 ms for a write made a replacement urgent, and a learner was never dropped for its voter's return. Only the first voter to replace was tried.
The limit on images also applied to the one that a replica needs.

**Fix.** A replacement is urgent only if the member is unreachable, and another needs 200 ms for a write. One function lists the voters to replace, and each is tried until one has a target.
An automatic learner is dropped once that list is empty and every voter has proven to be complete. The limit applies only to publications, so a disk has at most one more image for each replica.

**Rejected.** A threshold of 1 s would leave a guest at hundreds of milliseconds for 10 minutes, and a false start now ends with the member's return.

A [learner that its sources never answer](stalled-learner-is-kept.md) is dropped too.

**Cost.** With one member dead and another at up to 200 ms, a guest has that latency for `replace_delay`. Cancelling a disk's drain abandons its moves.

**Tests.** In `qvol-sim`: `a_pause_beside_a_member_that_answers_within_200_ms_replaces_nothing`, `a_learner_is_dropped_once_the_voter_that_it_replaces_has_recovered` and
`a_drain_starts_beside_a_dead_voter_that_no_host_can_replace`. In `qvol-core`: `the_limit_on_publications_does_not_keep_out_the_image_of_a_learner`.
