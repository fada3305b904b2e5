# A voter that missed its volume's activation never voted

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A host died during a `volume create` that succeeded on the other two. Later a second host died, and the first returned with its disk intact.
The two live voters elected no controller. With `create --count 60`, one kill blocked all 60 volumes.

**Cause.** The returning replica was still pending. It had no config, so it ignored pre-votes. Only a controller could give it one, and a controller needed its vote.

**Fix.** A pending replica that gets a pre-vote asks the candidate for the volume's location. It adopts a config that names it as a voter, and promises that config's epoch.
To the protocol, that is a delayed `Configure`. A wiped host's new replica has another id, so no config names it. The marker and the witnesses check it like any other voter.

**Tests.** The scenario `a_voter_that_missed_the_activation_completes_a_majority`, and the case `stalls.voter_that_missed_activation`. Both fail without the fix.
`a_voter_that_was_rolled_back_to_pending_has_no_vote` checks that a restore gains no vote this way.

**Cost.** No format or message changed. A [rollback that nothing shows](rollback-without-evidence.md) now also votes if it returns to the moment in which the replica was pending.
