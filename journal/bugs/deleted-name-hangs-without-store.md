# With the store down, `qvol attach` waits for a deleted volume

**Found by** an independent model-run test of the catalog. It is what remains of [an earlier hang](handshake-hangs-for-forgotten-volume.md).

**Symptom.** A handshake for a long-deleted name is not refused, and has no answer after 45 s.

**Cause.** `gateway/gossip.rs` stops pulling the catalog at four peers, and never passes on an empty one. The frontend so keeps a listing whose tombstones are gone, and only the store's answer can refute it.

**Fix.** Without the store, a frontend whose listing all its hosts deny asks every host, as for a name that it does not know, and refuses the name once all have denied it.
One silent host cannot hold a majority, so beside one the handshake fails after 30 s, as for any unknown name. Beside two it waits, because the volume may have moved to them. Pulling the catalog more often was not tried: with the store down, the hosts' copies can be as old.

**Cost.** A guest whose volume has lost all its replicas is refused by such a frontend, where it used to wait.

**Test.** `a_frontend_refuses_a_listed_name_without_the_store_once_all_hosts_deny_it` and `a_frontend_waits_for_a_listed_name_only_if_the_silent_hosts_can_hold_it`, in the simulator. The original case on real processes takes 150 s, and was not rerun.
