# `join` accepted an invitation from within a finished rotation

**Found by** a model-run reading of the operator's tools, and then shown on real processes.

**Symptom.** An invitation from after `prepare` or `activate` was accepted after `finish`. Both trust the withdrawn CA again, and the first has a certificate that the other hosts refuse.

**Cause.** [The first fix](join-installs-withdrawn-ca.md) compared only the expiry of the newest CA, which these invitations have too. A clock that went back also made it refuse a valid one.

**Fix.** A bundle lists its CAs newest first, so two that share a CA are ordered without a clock. `join` refuses one that lacks the host's newest CA, brings back an older one, or
returns to an older signer. Expiry decides only between bundles with no CA in common.

**Test.** `membership.invitation_from_within_rotation`, which failed before, and `steps_of_two_rotations_are_ordered_even_if_the_clock_went_back` in qvol-transport.

**Cost.** None.
