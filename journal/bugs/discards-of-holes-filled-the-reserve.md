# Discards of holes used up a full disk's reserve

**Found by** independent model-run tests of resource limits and of the mapped layout.

**Symptom.** On full disks, tens of thousands of discards of never-written ranges made the volumes unavailable. On the mapped layout,
one was enough once another program had filled the file system: it was never answered, and started a takeover loop.

**Cause.** A discard stores its version, which takes a table page or a run of the map. The mapped engine refused such an entry when its
reserve for the maps was short, and that reserve was only counted, not allocated. The controller cannot fail an entry that has an index.

**Fix.** While any member is full, the controller asks the complete members whether the range is a hole. If it is, the discard changes no
byte, and is answered as a read is: without an entry, once a quorum has confirmed the epoch. The mapped engine allocates the maps' reserve.

**Rejected.** ENOSPC for such a discard would pause a guest that runs `fstrim`, as the runbook advises.

**Tests.** The simulator's two `full_disks` scenarios on holes, `mapped_space::discard_of_a_hole_fits_after_another_program_fills_the_file_system`,
and the regression cases `full_disks.discards_of_holes` and `full_disks.mapped_trim_without_data`.

**Cost.** One more round trip for a discard while a member is full. The mapped layout's files are 1/64 larger.
