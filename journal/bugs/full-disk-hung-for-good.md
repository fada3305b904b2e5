# A full disk hung for good, and its overwrites stalled

**Found by** an independent model-run test of the storage engine.

**Symptom.** After 40 volumes had filled a disk at once, or after a few takeovers beside a full member, no trim or deletion freed anything. Overwrites of 16 volumes on a full disk took over a minute, and got ENOSPC.

**Cause.** The entries in flight exceeded the reserve, and were refused after they had an index. The takeover that followed stored them unchecked, until the write-back had no block left.
Discards and deletions are in later generations, so they never ran. Overwrites were refused for the room of the tails, which each member had filled with other volumes' entries.

**Fix.**
- A replica's credit shrinks with the free space, and a full voter's credit bounds its volume's uncommitted data. A full disk says so ahead of its acknowledgement.
- A disk is full while it lacks 1 MiB for each replica that writes. A committed entry takes nothing from the reserve.
- A full member gets data only if no other quorum can store it, and no longer for each commit that is 25 ms late. While a member is skipped, new data waits.
- A takeover's entries stop at half of the maps' reserve, so the write-back always has its space.
- Each replica that holds data has room reserved for one overwrite.

**What failed.** Reserving 1 MiB for every replica, idle or not, refused creates and rebuilds on small disks. The floor for takeovers alone blocked a volume in `sector_writes_on_stale_member`:
in the second before a killed member counted as unreachable, its writes had used up the full member's reserve.

**Cost.** If a member is paused or cut off beside a full one, overwrites wait for the failure timeout. With a small WAL, the data files keep up to 768 KiB more for each replica, and a disk with many writers is full earlier. Each is at most 1/8 of the capacity.

**Left.** Once takeovers have used a full member's reserve and 1/128 of its data, a further one that needs that member waits until the third host returns or space is freed.
With 40 deep writers and a reserve of 32 MiB, that was the third crash. It [serves other reads and deletions](first-crash-beside-full-host-blocks-reads.md) meanwhile.

**Tests.** `overcommitted_disks`, and in `qvol-storage` `recovered_entries_leave_the_write_back_its_space` and `each_replica_has_room_for_its_next_overwrite_after_another_program_fills_the_file_system`.
