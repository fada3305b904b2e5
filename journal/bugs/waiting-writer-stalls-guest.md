# A second writer that waited for the role stalled the guest

**Found by** an independent model-run test of the clients.

**Symptom.** fio wrote to a guest's volume through the guest's node, with 8 connections of 32 MiB. The guest's read of 64 KiB took 38 s.

**Cause.** The admitted writes held the volume's request memory for `writer_wait`. The others queued, and the guest's requests [queued behind them](request-memory-is-unfair.md), for 20 s a batch.

**Tried and undone.** Each `NAME@ID` got its own share and queue, as if it were another volume. That also ended the [stall beside queued reads](queued-reads-stall-guest.md) for a guest with an ID.
But it removed a volume's bound of half the budget. In a second model-run test, 64 IDs on a rate-limited base image stalled a guest of another volume for 38 s instead of 0.6 s,
and with 8 IDs the node closed 7 connections (`shared_request_memory.guest_beside_volume_with_many_ids`). A stall of another volume is the worse one.

**Rejected,** by reasoning. Admitting first whichever client holds least: the waiting writes already hold the volume's half for 20 s, so a large request would still not fit.
A share for each process: one tool with many processes would take the whole budget.

**Still open.** In `client_contention.guest_beside_waiting_rival`, the read takes 38 s, and 41 s if the second writer has the guest's ID.
Untried: a queue for each ID, within a bound and an `is_slow` for each volume.
