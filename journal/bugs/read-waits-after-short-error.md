# A short read error left a request unanswered

- **Found by** an independent model-run test of the core.
- **Symptom.** One member was dead and one lacked the block. The third failed reads for 1 s. A read or partial write of that block got no answer in 35 s, although a new read succeeded.
  With the dead member wiped instead, the guest got EIO.
- **Cause.** A read kept each member's first reply for good, and asked only the silent members again.
- **Fix.** While any reply has a corrupt block, each retry asks all members, and a new reply replaces the old one. Each reply was made after the read began, so any of them may decide it.
- **Tests.** `a_read_that_waits_for_an_intact_copy_asks_the_live_members_again` in the simulator, and the cases `repairs.short_read_error_on_only_copy`. All three variants of the original script pass.
- **Second fix.** If every member had answered, an error of 5 s on the only copy still gave EIO (the variant `wiped_host`), because the engine called a block corrupt after 0.3 s.
  Now it then reads the WAL, as it does for a table. While that fails too, the device is at fault and not the block, and the read is repeated for up to 10 s.
  `block_is_not_corrupt_while_the_whole_device_fails_reads_for_some_seconds` shows it. Waiting in the controller was rejected: it would delay every true EIO.
- **Cost.** A read that waits for an absent intact copy reads the other members' disks twice a second.
  Each query of a device that has failed for good takes 10 s; the controller asks another member meanwhile.
