# The retry of a manually declared migration fenced its source

**Found by** an independent model-run test with libvirt 11.3.

**Symptom.** `--xml` had the name that `qvol volume migrate` had printed, and the TCP destination's host lost power in the transfer. The same `virsh migrate` then paused the guest with an I/O error.

**Cause.** A declaration from the successor's name makes that successor the writer, because a migrated guest may not have written yet. The hook took the dead destination for such a guest.

**Fix.** The hook declares from a recorded successor's name only if that successor is connected and the writer is not. Otherwise it refuses after 3 s, and names both remedies.

**Cost.** A migrated guest that is still the successor of a disk must write to it before its next migration, if its own connection is lost or its dead source's still seems open. For a read-only disk, that connection must first be reopened or time out.

An independent model-run test reached that refusal with no kill: an unused TCP disk, whose node restarts before and after a migration. A read ends it, although the message asks for a write.
That is open (`hook_fences.idle_successor_migrates_after_its_node_restarts`). Allowing the migration while neither client is connected would fence an idle source again.

**Limit.** The source is still fenced if it has lost its connection while the dead destination's seems open.

**Tests.** `hook_fences.declared_name_is_reused`, `.successor_migrates_before_first_write`.
