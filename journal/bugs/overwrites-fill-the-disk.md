# Overwrites beside a light guest filled the disk

- **Found by** an independent model-run test of the storage engine.
- **Symptom.** With no fault, one guest overwrote 800 MiB on disks of 1,400 MiB while another wrote 4 KiB four times a second. Within 10 s both got ENOSPC.
- **Cause.** A large overwrite goes to the other side, and leaves the old side to a punch. A light guest limited the punches to a quarter of the time, even on a
  full disk, and nothing slowed the writer.
- **Fix.** Once unused blocks amount to an eighth of the free space, large writes go through the WAL, whose write-back overwrites in place. So the unused space is bounded
  however slow a punch is. Below four reserves of free space, no guest slows punches or removals. Unpaced punches alone would not do: their rate depends on the file system.
- **Tests.** `overwrites_that_outrun_the_punches_do_not_fill_the_disk` and `light_writer_does_not_slow_the_freeing_of_a_nearly_full_disk` in `qvol-storage`, and the case
  `space.overwrites_beside_light_guest`. In one run of the original script, the block files peaked at 883 MiB; its finder saw 1,294 MiB before.
- **Cost.** While space is short, large writes reach the disk twice. On a nearly full disk, a light guest can wait for a step of 8 MiB instead of 1 MiB. Neither was measured.
