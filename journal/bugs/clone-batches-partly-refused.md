# A batch of clones was partly refused on nearly empty disks

**Found by** an independent model-run test of clones.

**Symptom.** On hosts with 1 GiB, 4 to 190 of 256 clones failed. The same batch of empty volumes succeeded.

**Cause.** The reservations of pending replicas made a host refuse one for a moment. A clone's second attempt took any shortage of hosts for a freed image, and gave up.

**Fix.** A shortage of hosts is retried, as for any volume. A clone is refused only if other hosts qualify and lack the image. The command then repeats those names, which gives the image another holder.

**Tests.** `clone_batches.batch_on_small_disks`. `clones_beside_dead_image_host` guards a similar failure of 011c162, which an earlier change had fixed.
