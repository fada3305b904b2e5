# The audit took random bytes for the start of a checkpoint's layout

- **Found by** a run of `audit/1` with seed 1, whose sampling thread ended with `struct.error`. The same call in a scenario fails the run.
- **Cause.** From reading, since the file was not kept: the audit finds the layout by its tag and length, and took the last match. Bytes within the layout, such as a replica's id, can match too.
- **Fix.** It takes the match with the most roots that decode. If there is none, it raises the error on which its callers read again.
- **Again.** Seed 207 ended with `the checkpoint has no layout`, because two callers did not read again. The reader takes the length from one read and the content from the next, so a longer checkpoint between them is cut. Every read of the roots now starts again.
- **Test.** `audit/tests/test_mapped_files.py`.
