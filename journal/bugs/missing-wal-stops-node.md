# A node with a missing WAL could not start on a nearly full disk

**Found by** an independent model-run test, in which a node exited 31 times in a row.

**Cause.** A start without a WAL required the free space of a new directory, three times `wal_size`. Only a running node can delete the replicas that take it.

**Fix.** An existing directory gets a WAL of `wal_size` or half the free space, whichever is less. A later start with room resizes it.

**Test.** `open::missing_wal_is_replaced_on_a_disk_with_less_room_than_a_new_directory_needs`, on both layouts.

**Cost.** None.
