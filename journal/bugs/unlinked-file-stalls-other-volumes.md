# An unlinked file stalls a volume whose files are intact

**Found by** an independent model-run test of f45c41b, which introduced it.

**Symptom.** Two nodes with a WAL of 32 MiB have an unlinked file of one volume, which is then written. A write to another volume waits for 9.6 s, where docs/storage.md promised four attempts, 0.5 s apart.
It is intermittent: 3 of 4 runs, against 0 of 4 on 0f45742, and 0 of 6 without the unlink.

**Probable cause, by reading.** `has_device_worked` needs another file's write and sync after each attempt's first error. With a full WAL there is none, so the timeout of 10 s applies.

**Suggested fix.** An unlinked file is the replica's own error, so it needs no proof that the device works.

**No fix was tried.** f45c41b stays, because [its old bug](interrupted-move-unlinks-open-files.md) lost writes while status and `ok-to-stop` reported no problem.

**Test.** `unlinked_files.writes_of_unaffected_volume`, an expected failure. Its control without the unlink is not in the suite, because its latency depends on the machine's load.

**Fixed later.** No replica has files of its own any more, and a [pinned directory](../pinned-directory.md) refuses the move.
