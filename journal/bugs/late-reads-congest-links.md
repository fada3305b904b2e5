# Late reads were requested again and again on a congested link

- **Found by** an independent model-run test of the core.
- **Symptom.** 15 guests read 2 MiB each over a link of 100 Mbit/s, which takes 2.5 s. Reads waited 25 to 35 s, and the link carried each up to nine times. Deep queues on slow disks waited 26 to 34 s for a backlog of 5.5 s.
- **Cause.** Lateness made more work in four ways. A read that had asked all members was repeated every 500 ms, beside its queued replies. After 2 s the limit on hedges ended. A reply after 2 s was no sample, so the timeout
  never adapted. And once one read was hedged, the member's replies no longer counted as progress for the reads behind it. A late read also restarted at any new config, such as a reader's record.
- **Fix.** A request's wait counts from the member's last reply to an earlier one. A reachable member gets a repeat only after 2 s of such a wait, and then after 4 and 8 s. The limit on hedges always holds, and a small read counts as 64 KiB.
  No hedge goes from one member with a backlog to another. A read restarts only if the members or the snapshots have changed.
- **Tests.** The cases `congested_reads.*` and `overload.deep_read_queues`, and in the simulator `reads_on_a_congested_link_wait_about_as_long_as_their_data_needs`, `a_late_read_does_not_restart_when_a_reader_connects`
  and `repeats_of_deep_read_queues_do_not_overload_the_disks`, whose limit fell from 20 to 15 s.

The longest wait, in one run each on a busy machine. Each row includes those above it.

| | 100 Mbit/s | 4 Mbit/s, one guest | Deep queues |
|---|---|---|---|
| The data alone | 2.5 s | 1.0 s | 5.5 s |
| Before | 25 to 35 s | 13 to 34 s | 26 to 34 s |
| Waits count from progress, repeats back off, and the limit holds | 8.2 s | 4.7 s | 12.9 s (simulated) |
| No hedge between two backlogs | 7.4 s | 5.0 s | 15.9 s |
| 512 KiB of hedges for each member, instead of 1 MiB | 6.2 s | 4.0 s | 13.2 s |

- **The first fix caused two stalls,** which another independent model-run test found. 256 queued reads left a paused member 8 at a time, in 32 round trips, so the limit now grows while the late member answers nothing
  (`deep_hedges.member_is_paused`). And a backlog's samples never expired, so a read stayed on a hung disk for up to 0.6 s (`an_earlier_backlog_does_not_keep_a_read_…`).
- **Left.** The first seconds of a congestion still carry hedges, until the estimates have risen. In the simulator the waits then fall to the data's own time. Image chunks, retained replicas' reads and host calls still repeat on timers.
- **Cost.** A query that is lost while its link stays up is repeated after 2 s, not 0.5 s, if the other members cannot answer it.
