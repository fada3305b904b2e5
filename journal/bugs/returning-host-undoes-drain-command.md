# A returning host undid a drain or its cancellation

**Found by** an independent model-run test of the operator's tools.

| Trigger | Symptom | Cause |
|---|---|---|
| A cancellation while the host is down, then a wipe of the store | The host was emptied after its return | Its disk's flag overruled the newer record, and the intent that would clear it was lost |
| A crash right after a cancellation, and a disk that opens slowly | The same | It published its cached flag over the newer record, and the reconciler restored the drain |
| A drain while the host is down, then a restore of the store | The drain ended at the host's return | Its clear flag counted as a cancellation that the backup lacked |

**Fix.** A draining host accepts a newer record of itself with a clear flag, and clears its disk's flag. A new drain request raises its record's version, so that
an older cancellation cannot end it. A restored drain of an absent host joins the store's new history if its flag is still set after the repair.

**Rejected,** by reasoning: accepting a set flag too. A late record could then revive a cancelled drain.

**Tests.** `absent_host_drains` and `cached_drain_flags` fail without the fix.

**Cost.** A crash right after a cancellation and a new drain [ended that drain](crash-ends-repeated-drain.md).
