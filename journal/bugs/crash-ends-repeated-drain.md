# A crash after a cancellation and a new drain ended that drain

**Found by** a model's reading of [the fix for returning hosts](returning-host-undoes-drain-command.md), which caused it.

**Symptom.** A host was drained, the drain was cancelled and repeated, and the host crashed, all within a second. After its start it was not draining.

**Cause.** The catalog's cache is saved once a second, and still had the first drain. A peer's record of the cancellation was newer than that, so the host cleared its disk's flag.

**Fix.** A change of the host's own flag is saved at once.

**Rejected.** Setting the flag again for a current intent: an intent that an unnoticed restore has revived looks the same.

**Test.** `cached_drain_flags.crash_after_cancel_and_new_drain` fails without the fix.

**Cost.** One more save for each command. By reasoning, the window remains if the state disk loses or delays the saves of both commands, as in a power loss. The drain must then be repeated.
