# `cert list` called withdrawn certificates valid

**Found by** an independent model-run test that followed the docs as a new operator.

**Cause.** The list knew only revocations, and neither the rotation of the CA nor expiry.

**Fix.** A certificate whose CA has left the bundle is `withdrawing` until every host has answered without that CA, and then `withdrawn`, and one past its date is `expired`. The JSON has that as `state`.

**Test.** `withdrawn_certificates.list_during_rotation`.
