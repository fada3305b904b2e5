# `ok-to-stop` said yes, and reads then hung beside two complete voters

**Found by** an independent model-run test of the operator's tools.

**Symptoms.** A host died at the upgrade from 0.1.0, and was replaced. After an allowed stop of a second host, reads of written zeroes got no answer.

**Cause.** A read of an unconfirmed block needs two first-hand copies, and the new voter's are second-hand. The check counted only complete replicas.

**Fix.** A running voter may not stop while a remaining one has unconfirmed blocks, unless another remaining one has finished its import.

**Cost.** After an upgrade from 0.1.0, reloads and stops wait until the first replicas of each volume have confirmed their blocks.

**Test.** `stop_is_refused_while_the_remaining_voters_need_it_to_confirm_blocks` in `qvol-admin`.
