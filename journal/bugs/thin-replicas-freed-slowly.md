# A deleted thin replica was freed one block at a time

- **Found by** an independent model-run test of large volumes, on 0.1.0.
- **Symptom.** 90 s after the deletion of a 200 GB volume with one block in each MiB, 31% of its space was free. Later deletions waited behind it.
- **Cause.** A step of the removal covered 1 or 8 MiB of offsets and ended with a sync, so it freed 1 or 8 blocks.
- **Fix.** A step skips holes, and spends its budget in pieces of 32 KiB that start at data, as punches do. It frees 32 or 256 scattered blocks.
- **Test.** `one_step_frees_many_scattered_blocks` in `file_disk/removal.rs`: 200 blocks take 2 steps. The 200 GB volume was not timed again.
- **Cost.** One `lseek` for each 32 KiB of a deleted file.
