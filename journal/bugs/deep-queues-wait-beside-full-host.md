# Deep queues waited without a limit across repeated shortages

**Found by** independent model-run tests of full disks.

**Symptom.** With deep queues beside a full host, and kills, pauses and cuts of another in quick succession, writes waited 11 to 23 s.
With no fault, on full hosts where a neighbor trimmed 2 MiB every 3 s, 32 MiB of queued writes waited 46 s. No write was lost.

**Cause.** The 5 s before `ENOSPC` belonged to the shortage, not to the write. They started again whenever a majority had room for a moment, and at each [abort](crash-beside-full-member-blocks-live-controller.md).
Such a moment serves only a part of a deep queue. In a recorded run, the first write of each volume completed within 0.8 s of the member's return, so the long waits were sums of short outages.

**Fix.** Shortages that are under 5 s apart count as one for a write that has waited 5 s since the first. The frontend already sends its age. A controller's successor on the same node inherits that period.
A shortage that only a stalled disk causes still takes its whole 5 s.

**Rejected.** The age alone. After an outage or under a rate limit, a write is old before it meets a shortage. It would fail if the full host returned a moment ahead of the other.
The first fix failed any write of that age that had seen an earlier shortage. An independent model-run test got `ENOSPC` from it after 1.2 s of one shortage, which an abort had split in two,
and at once in the second of two restarts 9 s apart. `old_writes_outlast_brief_shortages` shows both.

**Cost.** Such writes get `ENOSPC`, although they would have succeeded later.

**Still open.** A member counts as absent only after its failure timeout, which repeated failures raise to 3 s. Shorter failures are no shortage, so their waits still add up, as they would beside a dead host.
With failures of 1 to 4 s, 0.3 to 2 s apart, writes waited up to 12.5 s. A recorded load on two hosts that hover at full had waits of 19 to 27 s before the fix, and up to 11.5 s in one run after it, which was not traced.

**Also open.** A write's age starts when the frontend reads it, and a volume's share of the request memory is 16 MiB. So with the trims above, an independent model-run test saw the first of 128 writes of 1 MiB fail after 5 s, and the last after 46 s.
011c162 does not do that. `flapping_shortages.queue_beyond_request_memory` is its expected failure. Ignoring the age once the joined shortages have lasted 5 s would end it. That was not tried: it would also fail shallow queues, each of whose writes waits only briefly.

**Aborts on a host that hovers at full.** With the third host dead, 12 volumes made 4 to 6 aborts a second in all, and still do. Each probably follows a report of room, on which entries were admitted.
The volumes kept committing. The only harm seen was the restarted timeout: the longest wait fell from 18.8 to 9.9 s (one run each).

**Tests.** The scenarios `full_member_stalls::a_deep_queue_*` and `a_write_gets_the_whole_timeout_after_an_outage`, and the case `flapping_shortages`. `…_across_brief_failures_of_a_member` is an expected failure.
