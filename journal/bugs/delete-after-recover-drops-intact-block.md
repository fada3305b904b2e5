# The delete that `recover` advises dropped the last intact copy of a block

**Found by** two independent model-run tests, from reading, and then shown on real processes.

**Symptom.** The source of a recovery had a corrupt block, which a copy in doubt had intact. `volume delete --without-majority` of the old volume then removed that copy. A retained replica went the same way.

**Cause.** The new volume cannot repair from the old one's replicas, and nothing connected the two.

**Fix.** That delete is refused while the old volume has a copy, and a volume that descends from it by recoveries reports a corrupt block, or has no controller. The operator recovers that copy too, or overwrites the block.

The first fix needed that report of every voter. An independent model-run test passed it with one voter down, without a controller, and after a second recovery.

**Rejected.** Choosing the source by its known corrupt blocks: without a controller, mostly nothing has read them yet. The copy to the second voter reads them all.

The second fix had four gaps. One came from reading, and an independent model-run test of the operator's tools found the others.

| Gap | Now |
|---|---|
| After `--allow-single-copy`, the delete could precede that copy, so nothing knew of the block | It is refused while a descendant has one voter |
| If no host of the recovered volume answered, no config showed its origin | A listed volume with the old one's name and `.r-ID` counts as a descendant |
| After a second recovery, the volume in between may be gone | So does one whose `original_name` is the old one's. By its prefix alone, one generated name's recovery blocked the deletion of another |
| Once the old majority had returned, a plain delete had no check | It has the same one if the node's catalog lists a recovery, unless `--force` is given. Other deletes ask no further host while the catalog is current |

**Cost.** If no host can take a second replica, the old copies stay. That includes hosts that those copies fill, as an independent model-run test showed. The refusal and the runbook name the exit: recover each, and delete the result. This stall is open: `other_copies.old_copies_fill_the_disks`. Accepting a scrub of the sole voter was not tried. An earlier volume of the same name can cause a refusal too, while its recovery is down or corrupt.

An independent model-run test then broke the chain of an old volume that is itself recovered. Its own `original_name` now counts, except for its source and its siblings: `other_copies.second_of_three_recoveries_is_deleted`.

A further one found three more gaps.

| Gap | Now | Test in `other_copies` |
|---|---|---|
| With the store down, no catalog listed the recovery, so a plain delete had no check | If the catalog is not current, each plain delete surveys the hosts that are not down | `old_majority_returns_while_store_is_down` |
| A silent `vm.r-ID` blocked the delete of every `vm.g-ID` | Its stored `recovered_from` decides. If that source is gone, a generated name must also share a host with it | `silent_recovery_of_other_generated_name` |
| `host remove` banned a copy that had been silent during the delete | It has the same check. A silent copy counts only for a reported corrupt block, and not with `--discard-last-copies` | `host_of_abandoned_copy_is_removed` |

**Left.** `disk remove` lacks that check. A silent `vm.r-ID` still blocks an unrelated `vm.g-ID` if the store is down, or if its source is gone and they share a host. One that shares none, and whose source in between is gone, does not guard its first volume. No node knows a recovered volume whose only host dies before its first report, and before another host has a replica.

**Still open,** from the last such test, each with an expected failure in `other_copies`:

- The catalog counts as current once the store returns, but lists a recovery only after a host's report. That takes under 2 s, or 13 s if the recovery's controller has died. A plain delete then has no check, nor has it in the second after a recovery with the store up (`store_returns_before_it_lists_the_recovery`).
  Two fixes are untried. A survey for a minute after each return would make every delete beside a flapping store ask all hosts. Always asking the volume's own hosts is cheaper, but misses a dead one.
  With the store down and a silent host, the present survey makes a delete take 1.0 to 1.5 s instead of under 0.6 s.
- Two recoveries of one name whose sources are gone each count as the other's descendant. If neither serves, both deletes are refused (`unrelated_recoveries_lose_their_majorities`). The guard of later recoveries caused that. It stays, because the bug that it fixed was a loss.

**Tests.** `other_copies.source_has_corrupt_block`, `.source_has_unread_corrupt_block`, `.old_majority_returns_with_intact_block`, `.recovered_volume_does_not_serve` and `.recovered_volume_has_only_silent_hosts`; in `qvol-admin`, `abandonment_spares_a_second_recovery_whose_source_is_no_longer_listed`.
