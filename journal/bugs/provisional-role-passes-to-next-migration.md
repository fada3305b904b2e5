# A reconnection for a read makes the next destination's role provisional

Found by an independent model-run test of 5a97dc6, which introduced it. **Open.**

**Symptom.** A reconnects during its migration to B, and B leaves the disk idle. In a later migration to C, the guest reads on B after C's handshake, and on C
only before B's exit. A second start with the same options then takes the role, and C gets EPERM: 6 of 6 runs, against 0 of 6 before that commit.

**Cause.** B's read closes its superseded connection. B reconnects with a higher connection number than C's, which supersedes C's connection.

**Not fixed.** The commit stays, because [the old bug](superseded-destination-stays-provisional.md) displaced a guest however much it read. A fix of
that file's `early_read` would cover this too. None was tried.

**Test.** `consecutive_migrations.second_start_after_second_migration.restart`, an expected failure.
