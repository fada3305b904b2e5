# A short read error left a request unanswered

- **Found by** an independent model-run test of the core.
- **Symptom.** One member was dead and one lacked the block. The third failed reads for 1 s. A read or partial write of that block got no answer in 35 s, although a new read succeeded.
  With the dead member wiped instead, the guest got EIO.
- **Cause.** A read kept each member's first reply for good, and asked only the silent members again.
- **Fix.** While any reply has a corrupt block, each retry asks all members, and a new reply replaces the old one. Each reply was made after the read began, so any of them may decide it.
- **Tests.** `a_read_that_waits_for_an_intact_copy_asks_the_live_members_again` in the simulator, and the cases `repairs.short_read_error_on_only_copy`. All three variants of the original script pass.
- **Open.** If every member has answered, the read does not wait, apart from 3 s for a replica in doubt. So an error of 5 s on the only copy still gives EIO (the variant `wiped_host`).
  The reply would have to tell an unreadable block from a wrong checksum, so that only the first is repeated for 10 s.
- **Cost.** A read that waits for an absent intact copy reads the other members' disks twice a second.
