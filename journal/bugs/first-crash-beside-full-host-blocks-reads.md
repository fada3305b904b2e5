# Beside a full host, the crash of another blocked reads and deletes

**Found by** an independent model-run test of the fixes in [full-disk-hung-for-good.md](full-disk-hung-for-good.md), which caused it.

**Symptom.** 45 busy volumes fill a disk of 200 MiB, and a second host crashes. With two of three hosts up, some served no read after 25 s, and could not be deleted, until space was freed or that host returned.

**Cause.** A controller served nothing until its takeover's entries were on a majority, and these stop at a floor on the full disk. Without that floor, the disk hangs for good.
Each commit that was 25 ms late also used up the reserve. Once that was fixed, 3 of 21 runs still blocked 1 to 7 volumes.

**Fix.** Once a recovered entry is late and needs a full member, the controller answers frontends, records clients, and runs deletions of the volume or a snapshot, and handovers.
Its config is committed, so no other entry of an earlier epoch can appear. Reads of the recovered blocks, all writes and all other commands still wait, so nothing overtakes those entries.
Its leases claim no progress, and another takeover follows after 10 s.

A later independent model-run test found that `snapshot delete`, `volume handover` and the reads of an earlier snapshot still hung. None of them depends on those entries.

**Check.** With every takeover changed to serve that early, the simulator's 1,500 fixed seeds and 375 with snapshots passed.

**Cost.** If such a controller cannot reach the third host and another node can, writes wait for 10 s, not for the failure timeout.

**Still open,** if the [controller crashes too](crash-beside-full-member-blocks-live-controller.md). The volume's writes, and reads of the recovered blocks, wait for space or for the third host. Those entries may have been acknowledged, and have one reachable copy.

| Rejected | Why |
|---|---|
| Serving the entries from that copy | A takeover by the two other hosts may drop them, after a read has returned them |
| Storing only their versions on the full member | The loss of that copy would make the blocks unreadable |
| A larger reserve | Each takeover takes up to an entry for each writer, and nothing returns it |
| Moving the controller to the full host, so that one crash spares it or both copies | Built, and dropped. The handover itself recovers entries, so it blocked scenarios that had passed. It would first have to drain the log, and it does not help after a power loss |
| Recording each commit on the full member first, so that a takeover may drop the rest | The decision would have one copy, or cost two more round trips. It also needs a new feature level |

**Why no takeover can serve them.** Let A have the entry, C be full, and B be silent. A and C cannot tell whether B has it too, and so whether it was acknowledged. A read must therefore return it.
If B lacks it and A's disk is then lost, B and C must still return it, because one lost replica may cost nothing. So C needs its data before that read, and every fix must act before the crash:
reserve 4 MiB for each replica and refill that before further writes, or acknowledge a write only once C has recorded its commit. In `power_loss`, C fills only after the crash, so the latter would apply to every write of every volume.

**Tests.** `failover_beside_full_member`, and the scenarios `*recovered_entr*`. The expected failures are `power_loss.written_blocks`, and
`overcommitted_disks.takeovers_beside_full_member.reads`, whose block may be one in flight. 011c162 fails both too, and then serves no read of any of their volumes (one run each).
