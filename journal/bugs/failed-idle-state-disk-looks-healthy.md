# A failed state disk looks healthy while its host is idle

**Found by** an independent model-run test of the operator's tools.

**Symptom.** 70 s after the device of `state_directory` began to return EIO, status had no problem. After another voter was killed, one write succeeded
and the next timed out after 15 s.

**Cause.** An idle host does not write its marker. Only `ok-to-stop` calls `MarkerWriter::start_probe`.

**Fix.** The [probe of the data disk](failed-idle-disk-looks-healthy.md), with its limits and cost, also reads the marker. A failure raises `marker_unwritable`, and silences no replica.

**Test.** `status.failed_idle_state_disk` fails without the fix.
