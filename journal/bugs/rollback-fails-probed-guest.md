# A rollback gave a probed TCP guest I/O errors

**Found by** an independent model-run test of the clients.

**Symptom.** After `qvol reload` to 0.3.0, an idle TCP guest that had once blocked another client got EIO for every request, until it was restarted.

**Cause.** A [probe](guest-refused-behind-half-open-proxy.md) had sent the first byte of the next reply. 0.3.0 ignores that field of the saved state, and sent the byte again. QEMU does not reconnect after a wrong magic number.

**Fix.** `--check-restart` prints whether the binary reads that field. If it does not, the reload closes the probed connections, as it does those with TLS.

**Cost.** Such a guest must reconnect.

**Test.** `reconnections.probed_guest_survives_rollback`.
