# A restore of the store revived a cancelled drain while its host was down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The store was backed up during a drain. The drain was cancelled, the host crashed, and the backup was restored. The host lost its replica within 30 s, although its flag was clear.

**Cause.** Only an intent that the host had not acknowledged was compared with the cached flag. An acknowledged one was compared with the host's answer, and with nothing if the host was down.

**Fix.** If the host does not answer, an intent from before the restore is dropped when the cached flag is clear.

**Test.** `restored_drains.restore_after_cancel_and_crash` fails without the fix.

**Cost.** By reasoning, a restore also drops a current drain if the host died before the reconciler had cached its flag. That drain resumes when the host returns.

**A restore within 500 ms of the cancellation** emptied a running host too: the task of a move never saw that its intent was gone, and restarted the aborted move.
It now makes the same comparison in each poll, and aborts its move. `restored_drains.restore_immediately_after_cancel` fails without that. By reasoning, a move can still finish
in the seconds until the reconciler has the host's flag. Asking the host in each poll was rejected, because its status lists all its replicas.
