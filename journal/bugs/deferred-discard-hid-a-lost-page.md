# A deferred discard hid the loss of a later write

**Found by** an independent model-run review of the snapshot layers' salvage.

**Symptom.** After `recover` from a copy with a lost leaf, a block that was written after a large discard read as zeroes instead of failing.

**Cause.** A lost page stands for corrupt blocks at the lowest version. The discard was still deferred, so it lay above them.

**Fix.** The loss of a page logs corrupt blocks at the next visible version above each deferred discard that is older than the page.

**Test.** `layers::deferred_discard_does_not_hide_the_loss_of_a_later_write`.

**Also found.** A salvage ended once its new page was adopted, before the checkpoint was durable. A crash between the two put the replica in doubt:
`last_copies::crash_at_any_step_of_the_end_of_a_salvage_causes_no_damage`. The review found no defect in the leak collector.
