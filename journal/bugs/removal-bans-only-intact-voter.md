# `host remove` banned a stopped host that had the only intact copy of a block

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two voters report a corrupt block, and the third is stopped. `host remove` accepted the third, which could then never repair the block.

**Cause.** The check for the only voter without corrupt blocks counted only complete voters, so silence meant that the host had no copy.

**Fix.** It also counts a voter that is silent, stale or in doubt. For a silent one, `--discard-last-copies` overrides it.

**Cost.** While both other voters have a corrupt or unconfirmed block, `ok-to-stop` refuses such a host too.

**Test.** `removals.only_intact_voter_is_down`.
