# Repeats of late reads filled the disks' queues

- **Found by** an independent model-run test of the core.
- **Symptom.** With no fault, 24 guests read at depth 128 from disks of 190 reads a second. The disks stayed saturated while the guests' rate fell to 6 reads a second, and
  reads waited over 39 s. The whole backlog was 5.5 s of the disks' time.
- **Cause.** A controller repeats a late read to every member at a fixed interval, and a shard queued each repeat as a new disk read. So a longer wait made more work.
- **Fix.** A shard ignores a read that it has queued or running. A read now costs each member one disk read.
- **Tests.** `repeats_of_deep_read_queues_do_not_overload_the_disks` in the simulator (longest wait 38.7 s in 40 s before, 18.1 s after), and the case `overload.deep_read_queues`.
  In one run of the original script, the guests kept 185 reads a second and waited at most 23.2 s.
- **Left.** Under such an overload most reads are still hedged to all three members, so a wait is about three times the backlog. A message that cancels the other copies
  should remove that. It was not tried.
- **Open again in 0.3.0.** The case measured 28.3 s at 011c162, 26.1 and 28.6 s at a04c0c15, and 34.1 s in a CI run of cc619890. Its limit is 30 s, so it is an expected failure.
  When the wait grew from 23 s was not bisected.
- **Tried and dropped.** Counting a read's wait from its member's last answer to an earlier late read gave 17.7 s in the simulator and 21.5 s in the script.
- **Cost.** Two more map entries for each read in a shard.
