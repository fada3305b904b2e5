# Scattered discards were never freed beside large writes

- **Found by** an independent model-run test of the storage engine.
- **Symptom.** A guest discarded 400 MiB in pieces of 8 KiB while another appended 128 KiB four times a second. Over 380 MiB stayed allocated, and a later write got ENOSPC.
- **Cause.** Punches wait for a stream of large writes to end, unless much is unused. That count left out the ranges beyond the first 8,192, which are examined only after
  the listed ones are punched.
- **Fix.** Unexamined ranges count as unused.
- **Tests.** `stream_of_large_writes_does_not_defer_unlisted_discards` in `qvol-storage`, and the case `space.scattered_discards_beside_large_writes`. In one run of the original
  script, 86 to 90 MiB were still allocated after 100 s, which is within the threshold, and no write failed.
- **Cost.** An unexamined range also spans live blocks, so the count is too high after scattered discards or overwrites. Large writes then go through the WAL sooner than they must.
