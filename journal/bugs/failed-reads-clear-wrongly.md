# The count of failed reads cleared too late or too early

**Found by** a model's review of the controller.

**Symptom.** After a large read failed for one block and the guest overwrote that block, the volume still reported failed reads. Beyond 1,024 failed ranges, the count could clear
while blocks were still unreadable.

**Cause.** The controller recorded all blocks of the read, and recorded nothing once its list was full.

**Fix.** It records only the corrupt blocks, and a full list joins its closest ranges.

**Test.** `failed_reads_clear_once_their_corrupt_block_is_overwritten`, in the simulator.

**Cost.** None.
