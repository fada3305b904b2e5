# A guest that shut down passed its role to a reader with its options

**Found by** a third independent model-run test of the clients. 63c5d30 does not have it.

**Symptom.** The restarted guest, or the reader, got EPERM.

**Cause.** Any connected client with the guest's ID counted as a migration's target.

**Fix.** QEMU's programs are targets only [with `-incoming`](second-guest-displaces-idle-one.md). A target gets the role provisionally, until its first write.
A client with its ID takes such a role at once. The former holder may have been a migrated guest, so its writes are fenced, but it goes on reading.

**Tests.** `a_guest_restarts_beside_a_client_with_its_id_that_has_not_written`, and `ordinary_clients.guest_restarts_beside_reader_with_its_options`.

**Cost.** A target's first write commits one config, as in 63c5d30.
