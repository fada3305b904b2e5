# Resyncs that found no space took the rate from all others

Fixed. An independent model-run test of full disks found two forms. A full host never ran the resync of the discard that would have freed it, because
other volumes' endless passes held its slots. Such passes also took all of a source's rate from a rebuild, which 63c5d30 did not do.

Both ends now rank a resync that finds no space after all others, and by its count of refused passes. The cases in `full_resyncs` show both forms.

A review found that such a pass still fetched all the data that the member had missed, again and again, before it reached a later discard. After its first refused chunk it now
asks the source to leave out the data. `a_full_member_fetches_no_more_data_in_a_pass_that_has_found_no_space` shows that. It costs one more field in a query.

In the same change, the second learner of a recovered volume no longer waits 60 s for the repair of a corrupt block: it replaces no voter, and
`volume recover` waits for it. `stalls.slowly_confirmed_recovery_of_damaged_tail` shows that.
