# Resyncs that found no space took the rate from all others

Fixed. An independent model-run test of full disks found two forms. A full host never ran the resync of the discard that would have freed it, because
other volumes' endless passes held its slots. Such passes also took all of a source's rate from a rebuild, which 63c5d30 did not do.

Both ends now rank a resync that finds no space after all others, and by its count of refused passes. Such a pass still fetches data that it cannot store.
The cases in `full_resyncs` show both forms.

In the same change, the second learner of a recovered volume no longer waits 60 s for the repair of a corrupt block: it replaces no voter, and
`volume recover` waits for it. `stalls.slowly_confirmed_recovery_of_damaged_tail` shows that.
