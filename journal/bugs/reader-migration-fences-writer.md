# A reader's migration fenced the writer's destination

**Found by** an independent model-run test of the clients, on libvirt 11.3.

**Symptom.** A domain read a volume through `qvol attach --read-only`, and migrated at the same time as the volume's writer. The writer then stayed paused with an I/O error, and its source was gone.

**Cause.** The reader has the writer's export name, so the hook declared a second migration of the writer. That fences the first destination.

**Fix.** For a read-only disk, the hook asks the destination's socket with `NBD_OPT_INFO`, and declares nothing if that is read-only. Its clients never hold the role.
Refusing to replace a successor was the alternative, but the two hooks race, and the reader's migration would fail.

**Cost.** One handshake for each read-only disk that has the volume's guest ID.

**Test.** `hook_declares_no_reader_of_a_read_only_socket` in `crates/qvol/tests/handover.rs`.
