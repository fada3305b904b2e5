# A refused old machine disqualifies its successor's replicas

Found by an independent model-run test of upgrades and moves. The old machine booted, and a peer that had restarted admitted it and witnessed its disk. That evidence
stayed hidden until the new machine's next start, which then cost a volume its majority.

A refused process now joins no link and runs no catalog agent until 5 s after its last refusal. Its dials only ask whether the refusal still holds. And a witness of a later boot
reports it at once. Stopping the agent and reporting early were not enough: a restarted peer still admitted the process, and a replica was lost and rebuilt.

The cost: the older process resumes up to 5 s after the newer has stopped.

Tests: `refused_process_joins_no_other_host_until_the_newer_one_has_stopped`, and the case `hosts.old_machine_boots_after_move`, which is a race.

**Second fix.** A rebuild still showed in one of six runs, 0.1 s after the old machine's start. Each peer admitted any first hello, and the first heartbeat had the position of
the old disk's new boot, before any witness had disqualified that disk.

- Heartbeats have no position until an intact replica has had a request, from another host, or from its own after a member's witness report. Nobody relies on the boot before that.
- A host whose disk is older than that of the connected process is refused at its first hello. Otherwise its `Lost` replies would have the successor's replicas replaced.

`an_old_machine_that_has_served_nothing_does_not_disqualify_its_successor` in `qvol-sim` failed before. `a_host_on_an_older_disk_never_replaces_a_connected_one` covers the hello, and the earlier
unit test beside it now ranks its processes by their start times. The regression case is one strict test again.

The cost: if the newer machine loses power, the older one is refused until the peers' connections to the newer have timed out. [A third fix](admitted-old-machine-disqualifies-successor.md) bounds that.

**Still open.** A disk without replicas reports its position at once: `an_empty_old_machine_does_not_disqualify_its_successor`. Withholding that too was tried. Two simulator tests of late
evidence rely on such a position, so it was undone.

**Closed** by [cohorts](../cohorts.md), which replaced these mechanisms.
