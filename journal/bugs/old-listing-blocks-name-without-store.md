# With the store down, an old listing blocked a plain name (partly open)

**Found by** an independent model-run review of the known limits.

**Symptom.** A host returns with a cached catalog that lists a deleted volume, whose name has been reused over 16 times. While the store is down, every node refuses that name.

**Cause.** Only the store could show that such a listing is outdated.

**Fix.** The node now asks every host. If none has a replica of the listed volume, and that has no later creation time, the name opens. That is the evidence on which the catalog frees a name.
If the listed volume is strictly older, one host may be silent, because it cannot hold a majority.

**Cost.** Such a handshake dials every host.

**Open.** The name stays blocked while two hosts are down, since they may hold the volume. Only the creation times could then tell an outdated listing from a newer volume
after an unnoticed restore, so a wrong clock would open the older volume. A replica of a forgotten volume blocks it too, with or without the store, until the delete that status prints.
Storing the store's verdict in the volume's config was not tried: it changes a stored format, and does not help against a listing that first shows during the outage.

**Test.** `an_outdated_listing_blocks_a_name_only_if_it_is_newer_or_two_hosts_are_down`, in the simulator. Its last assertion shows the open part.
