# In the mapped layout, short bursts of errors on a full disk damaged all replicas

**Found by** the reading of an independent model-run test of the core, and then shown in a test.

**Cause.** Only a successful checkpoint ended a streak of failures. So two bursts of errors, with over 10 s of ENOSPC between them, counted as one lasting failure.

**Fix.** An attempt that only lacks space ends the streak, as in the sparse layout. It costs nothing.

**Test.** `io_errors::mapped::short_bursts_of_errors_on_a_disk_that_stays_full_damage_nothing` fails without the fix.
