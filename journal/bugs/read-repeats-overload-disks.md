# Repeats of late reads filled the disks' queues

- **Found by** an independent model-run test of the core.
- **Symptom.** With no fault, 24 guests read at depth 128 from disks of 190 reads a second. The disks stayed saturated while the guests' rate fell to 6 reads a second, and
  reads waited over 39 s. The whole backlog was 5.5 s of the disks' time.
- **Cause.** A controller repeats a late read to every member at a fixed interval, and a shard queued each repeat as a new disk read. So a longer wait made more work.
- **Fix.** A shard ignores a read that it has queued or running. A read now costs each member one disk read.
- **Tests.** `repeats_of_deep_read_queues_do_not_overload_the_disks` in the simulator (longest wait 38.7 s in 40 s before, 18.1 s after), and the case `overload.deep_read_queues`.
  In one run of the original script, the guests kept 185 reads a second and waited at most 23.2 s.
- **The hedges remained.** Most reads still went to all three members, and the case measured 26 to 34 s. [The rule for late reads](late-reads-congest-links.md) brought that to 13 s.
- **Cost.** Two more map entries for each read in a shard.
