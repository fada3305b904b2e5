# Weights starved a volume, and caused a takeover loop

**Found by** independent model-run tests of the core and of the operator's tools.

**Symptom.** Beside four volumes of weight 10,000 on saturated disks, a write of 8 MiB with the default weight had no reply after 35 s. On a saturated link, a volume of
weight 1 beside 21 of weight 100 waited up to 68 s for 4 MiB, through 28 to 41 takeovers.

**Cause.** The fair queue of disks and links had no minimum share. On a link, a volume's turns were further apart than the failure timeout, so its controller lost
its leases, and each successor sent the same data at the same weight.

**Fix.** No weight counts as less than the waiting flows' total weight, divided by their number plus 20. When that minimum rises by a quarter, the items that are already
queued are rescheduled, since a flow may have queued them while it was alone. The minimum falls only after a number of arrivals that pays for that pass.

**Rejected.** A turn after a fixed wait gives a deep queue of small requests only a few a second. A fixed fraction of the equal share multiplies the wait, which
reaches the failure timeout on a link with many volumes. With 16 instead of 20, the minimum distorted the shares of weights between 25 and 300.

**Tests.** The scenarios `the_lowest_weight_keeps_a_share_of_a_saturated_link` and `..._disk`, and the cases `overload.lowest_weight_on_saturated_link` and
`overload.neighbours_with_highest_weight`. All fail without the fix. A unit test of the scheduler covers items that were queued first.

**Cost.** Extreme weights have less effect: two volumes share at most about 25 to 1. No format or message changed.

**What remains.** An entry in the controller's own send queue does not count as progress. So a link on which one round of all volumes, plus 20 entries, outlasts
the failure timeout can still cause a takeover.
