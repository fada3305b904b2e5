# A failed state disk looks healthy while its host is idle (open)

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 70 s after the device of `state_directory` began to return EIO, status had no problem. After another voter was killed, one write succeeded
and the next timed out after 15 s.

**Cause.** An idle host does not write its marker. Only `ok-to-stop` calls `MarkerWriter::start_probe`.

**Not tried.** Calling it periodically. That needs a test of a temporary write outage first: see
[the probe of the data disk](bug-failed-idle-disk-looks-healthy.md), which was undone.

**Test.** `status.failed_idle_state_disk`, expected to fail.
