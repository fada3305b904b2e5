# The documented stop left the node running, and a moved directory lost writes

**Found by** an independent model-run test of the operator's tools.

**Symptom.** On each host in turn: `ok-to-stop`, `systemctl stop qvol`, `mv` to another file system, `systemctl start qvol`. The volume stayed healthy.
After the next restart, no copy had the later writes.

**Cause.** `qvol.socket` still listened, so a guest started the node again before the `mv`. The node then wrote to unlinked files. The idle probe
could not cover that: it skips a busy disk, ignores ENOENT, and changes only the status.

**Fix.** The docs stop the socket too. Every 0.1 s, and for each `ok-to-stop`, the shard checks that its open directory still has the WAL's inode.
If not, its thread waits, as on a hung disk, so `ok-to-stop` refuses the next host. Nor does the node record a clean stop.
Dropping only its replies was not enough: write-back then created files in the former directory, which damaged the replica.

**Tests.** `documented_stops` runs the commands that it reads from the docs. It and `moved_directories.wal_leaves_directory` fail without the fix.

**Limits.** A copy lacks the writes between its start and the check, so moving a majority's directories at once under running nodes still loses those.
The replicas are then in doubt. A node does not notice `cp -a`, but the original then keeps every write.
The loss is open: in the expected failure `moved_directories.majority_moves_under_running_nodes`, the volume blocks, and `recover` serves the old data.

**Cost.** One `fstatat` every 0.1 s. The replicas of a deleted directory are no longer a source for a rebuild.
