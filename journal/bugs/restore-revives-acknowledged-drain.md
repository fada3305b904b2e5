# A restore of the store revived a cancelled drain while its host was down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The store was backed up during a drain. The drain was cancelled, the host crashed, and the backup was restored. The host lost its replica within 30 s, although its flag was clear.

**Cause.** Only an intent that the host had not acknowledged was compared with the cached flag. An acknowledged one was compared with the host's answer, and with nothing if the host was down.

**Fix.** If the host does not answer, an intent from before the restore is dropped when the cached flag is clear.

**Test.** `restored_drains.restore_after_cancel_and_crash` fails without the fix.

**Cost.** By reasoning, a restore also drops a current drain if the host died before the reconciler had cached its flag. That drain resumes when the host returns.

**A restore within 500 ms of the cancellation** emptied a running host too: the task of a move never saw that its intent was gone, and restarted the aborted move.
It now asks the host for its flag before it restarts a move, and a clear flag ends the whole pass. That costs one more call to the volume in each poll.
`restored_drains.restore_immediately_after_cancel` fails without that.

A first attempt aborted the move once the task saw the restore and the cached flag. It failed that test. By reading, the node that notices a restore takes the lease, which ends the task first.
By reasoning, a move that finishes just before such a cancellation can still start the next volume's.
