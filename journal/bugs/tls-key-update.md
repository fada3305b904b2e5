# A TLS key update corrupted an acknowledged write

- **Found by** an independent model-run test of the clients.
- **Symptom.** QEMU used NBD over TLS on a slow uplink. When the node had sent 2^24 records, a write was acknowledged and stored with part of its data shifted by 16 KiB.
  A guest with 2,000 separate replies a second gets there in 2.3 hours.
- **Cause.** The node chose AES-GCM, for which rustls sends a KeyUpdate with `update_requested` after 2^24 records. If GnuTLS receives that while a send has returned
  EAGAIN, its next `gnutls_record_send2` flushes the pending record, and then sends the retried data again. That is read from its source and from the shift of exactly
  one record; it was not traced.
- **Fix.** The NBD listener never requests a key update. It prefers ChaCha20-Poly1305, which needs none. A client that offers only AES-GCM, as in FIPS mode, gets it without the limit.
- **Rejected.** Refusing AES-GCM locks those clients out. The peer links' record layer updates only its own key, but supports one cipher and would have replaced most of the NBD stream's code.
- **Test.** `nbd_server_never_requests_a_key_update` in `qvol-transport` sends 2^24 + 1 records. Without the fix, record 16,777,215 comes with a KeyUpdate. The original script reads 256 GiB, so it is no regression case. It passed its one run after the fix.
- **Cost.** ChaCha20 takes more CPU than AES-GCM on processors with AES instructions; that was not measured. An AES-only connection exceeds the 2^24.5 records for which RFC 8446 states
  a margin of 2^-57. That margin shrinks with the square of the data, to about 2^-34 after 1 PiB of replies on one connection.
