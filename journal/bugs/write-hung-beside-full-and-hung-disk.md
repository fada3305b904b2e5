# Beside a full and a hung disk, a write of new data never ended

**Found by** an independent model-run test of the fixes in [full-disk-hung-for-good.md](full-disk-hung-for-good.md), which caused it.

**Symptom.** The write got no `ENOSPC` within 60 s. It filled the frontend's window, so overwrites and trims blocked too, and the guest could not free space.

**Cause.** A member with a hung disk still answers leases. The controller counted it as one with room, and waited for it to catch up without a timeout.

**Fix.** One predicate, `accepts_new_data`, tells whether a member has room, and a stalled disk has none. If that leaves no majority, the write waits, as in any outage.

**Cost.** Beside a full member, a disk whose syncs take over 0.5 s for 5 s on end causes `ENOSPC` for new data, and a snapshot is refused during such a stall.

**Tests.** `full_and_hung_members.write_to_hole`, and the scenarios `full_disks::new_data_*`.
