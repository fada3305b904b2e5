# A restore of the store revived a cancelled drain while its host was down

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The store was backed up during a drain. The drain was cancelled, the host crashed, and the backup was restored. The host lost its replica within 30 s, although its flag was clear.

**Cause.** Only an intent that the host had not acknowledged was compared with the cached flag. An acknowledged one was compared with the host's answer, and with nothing if the host was down.

**Fix.** If the host does not answer, an intent from before the restore is dropped when the cached flag is clear.

**Test.** `restored_drains.restore_after_cancel_and_crash` fails without the fix.

**Cost.** By reasoning, a restore also drops a current drain if the host died before the reconciler had cached its flag. That drain resumes when the host returns.

**Still open.** The same test emptied a running host by a restore within 500 ms of the cancellation, in two of two runs: the running move never sees that its intent was gone. No fix was tried.
