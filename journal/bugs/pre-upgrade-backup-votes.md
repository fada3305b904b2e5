# A backup that 0.1.0 wrote voted on a reinstalled host

**Found by** an independent model-run test of the operator's procedures.

**Symptom.** A data directory was copied before the upgrade, and restored later on a host with an empty `state_directory`. It voted, and a write
from after the upgrade was lost.

**Cause.** 0.1.0 recorded no WAL identity and wrote no marker, so its backups passed for originals at their first upgrade.

**Fix.** 0.1.0 numbers each start by the wall clock. A WAL file that was born after the last recorded start is a copy, and its replicas become `Copied`.
That is saved before the new start's record, which would hide the evidence after a crash. Comparing with the *first* start would need no such order,
but would put in doubt every directory that was moved under 0.1.0 and has run since.

**Tests.** `a_wal_of_version_0_1_0_is_a_copy_if_it_is_newer_than_the_last_start`, and the regression case `restored_pre_upgrade_backup_votes`. The fixture of 0.1.0 is such a copy, so `compatibility.rs` now declares it exact.

**Cost.** A directory that is copied between the last start of 0.1.0 and the upgrade needs `qvol host declare-exact`. So does one whose clock was, at
every start, behind its time at the format.

**What remains.** A backup of 0.1.0 that keeps its birth time, as a block-level image does, or on a file system without birth times, beside an empty state
directory. That host is bit for bit one that has not been upgraded yet, so only a witness shows it.
