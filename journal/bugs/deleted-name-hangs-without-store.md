# With the store down, `qvol attach` waits for a deleted volume

**Found by** an independent model-run test of the catalog. It is what remains of [an earlier hang](handshake-hangs-for-forgotten-volume.md).

**Symptom.** A handshake for a long-deleted name is not refused, and has no answer after 45 s.

**Cause.** `gateway/gossip.rs` stops pulling the catalog at four peers, and never passes on an empty one. The frontend so keeps a listing whose tombstones are gone, and only the store's answer can refute it.

**Open.** No fix was tried. Proposed: let a frontend always pull, and allow empty pages.

**Test.** None, because it takes 150 s. To show it, run `qvol dev up --nodes 6 --store etcd`, and write through one `qvol attach` to volumes on all six hosts. Delete another volume, then create and delete 2,800 more on its hosts.
75 s after the delete, run `qvol dev store kill`, and open the deleted name through that frontend.
