# A second writer that waited for the role stalled the guest

**Found by** an independent model-run test of the clients.

**Symptom.** fio wrote to a guest's volume through the guest's node, with 8 connections of 32 MiB. The guest's read of 64 KiB took 38 s.

**Cause.** The admitted writes held the volume's request memory for `writer_wait`. The others queued, and the guest's requests [queued behind them](bug-request-memory-is-unfair.md), for 20 s a batch.

**Fix.** Each `NAME@ID` has its own share and queue, as if it were another volume. A node's clients without an ID share the role, so none of them waits for another.
This also ends the [stall beside queued reads](bug-queued-reads-stall-guest.md) for a guest with an ID. Sockets are still read in turn by volume.

**Rejected,** by reasoning. Admitting first whichever client holds least: the waiting writes already hold the volume's half for 20 s, so a large request would still not fit.
A share for each process: one tool with many processes would take the whole budget.

**Tests.** `client_contention.guest_beside_waiting_rival`, `client_contention.reads_beside_readers_of_two_sizes` and `queued_reads.concurrent_reads_beside_many_readers.64x4096`.

**Cost.** A volume that is opened with several IDs can hold as much as that many volumes. A second writer with many connections and the guest's own ID still shares its queue.
