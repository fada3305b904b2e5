# The admin API answered 404 for a live volume

**Found by** an independent model-run test of the documented limits. [The first fix](existing-volume-called-unknown.md) left it open.

**Symptom.** After an unnoticed restore of the store, with the volume's hosts paused, `GET /v1/volumes/NAME` gave 404.

**Cause.** The API took the store's word for proof.

**Fix.** It also asks the hosts that are not draining, and answers 404 only if at most one is silent. A volume starts on two of them. Otherwise the answer is 503.

**Test.** `names.api_after_unnoticed_store_restore`, which failed before.

**Cost.** With two or more undrained hosts down, a mistyped name gets 503 after about 3 s, instead of 404.
