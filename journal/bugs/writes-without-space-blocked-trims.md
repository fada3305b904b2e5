# A shortage of space either failed writes at once, or blocked them without end

**Found by** independent model-run tests of full disks and of resource limits.

**Symptom.** With one member full and one dead, writes waited for the dead one. They filled the frontend's window, so the trim that would
have ended the shortage hung behind them. With two members full for a moment, because freeing was behind, guests got ENOSPC and were paused.

**Cause.** The controller had two rules: fail at once if a majority is full, and else wait without a timeout.

**Fix.** One rule. Writes that no reachable quorum has room for wait until the shortage has blocked writes for 5 s, and then get ENOSPC,
at once while it lasts. Without a reachable majority they wait, as all writes do.

**Tests.** `a_short_shortage_fails_no_write` and `an_overwrite_fails_if_a_needed_full_member_lacks_the_block` in the simulator, and the
regression case `full_disks.trim_behind_blocked_writes`. The case `space.short_lived_volumes`, a smaller form of the load that first
showed the brief ENOSPC, already passed after the [fix of the freeing](thin-replicas-freed-slowly.md).

**Cost.** The first ENOSPC comes 5 s later. With one member full, a guest that fills holes is now paused when another is down for over 5 s.
