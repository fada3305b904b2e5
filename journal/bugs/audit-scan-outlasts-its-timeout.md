# `audit/1` failed after `restore_snapshot`

- **Found by** the CI, on a commit whose files and logs were not kept. Only 20 lines of the output remain, without the error.
- **What those show.** The last scenario is `corrupt_replica`, not `restore_snapshot`. The checker's counts follow its last step directly, without the processes' samples between them. So the audit aborted with a `CommandError`,
  in that scenario's wait for health, for a scrub or for the repair, each of which has 90 s. The checker's own verdict was cut off.
- **Probable cause.** The wait for the repair read each of about 12,000 blocks with four system calls, each of which then waited for the GIL behind the clients' threads. A pass took 8 to 15 s on a busy machine.
  In one CI run beside other work, the nodes' logs show the last repair after 7 s, and the wait ended after 59 s. A slower machine would exceed the 90 s.
- **Attempts.** The abort itself did not repeat: not in ten runs of that job with seed 1 on a busy machine, nor in 28 rounds of the two scenarios with longer faults. None of them reported a lost write or a stale read.
  Two of the ten failed on [a cut-off seed](cut-off-seed-fails-commands.md), and one on a stall of 13 s beside heavy neighbours, at a load average over 200 on 32 cores.
  Of the jobs of seeds 101 to 110, 36 passed. Three more aborted when the machine's disk was too full for a new replica.
- **Fix.** The scan reads up to 16 MiB at once, and a pass takes 1 to 2 s. An abort now logs its cause first and saves the volumes' state, and the pool prints 80 lines of a failed test.
- **Test.** The scenario checks that the scan finds every block that it has corrupted. No test bounds its duration.
