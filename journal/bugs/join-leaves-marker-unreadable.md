# `join` left a copied marker unreadable

**Found by** an independent model-run test of liveness.

**Symptom.** Root copied both directories to a new machine with `cp -r` after a clean stop, and ran `join`. The replicas stopped voting, and were rebuilt.

**Cause.** `join` gave only the data directory to the service's user, and EACCES on the marker counted as no marker.

**Fix.** `join` and `format` create the host's own directory in `state_directory`, and give it to that user. EACCES keeps the disk closed and changes nothing,
as [any read error](marker-error-admits-restored-backup.md) does.

**Test.** The regression case `join_leaves_copied_marker_unreadable`, which needs systemd.

**Cost.** None.
