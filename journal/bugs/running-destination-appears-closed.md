# A running destination appears closed, and gets no fence

**Found by** an independent model-run test of [the fix that tells a FIN from a reset](role-skips-reset-destination.md).

**Symptom.** A proxy closes the destination's connection, or another client with its options and address disconnects after its reset. The source is fenced and migrates,
and the destination overwrites the successor's block. ba1a997 has it too. 7ca41ba had removed it, and that fix brought it back.

**Cause.** The last FIN from a client's ID and address counts as its exit.

**Open.** 7ca41ba fenced every lost destination, which gave EPERM after [a cancelled migration](cancelled-migration-before-crash-leaves-fence.md). The later fix stays,
because a single reset lost data without it.

**Tests.** `close_classification.running_destination_appears_closed.proxy_close` and `.reset_probe`, expected failures.
