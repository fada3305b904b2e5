# A recovered volume acknowledged writes on one replica

## Found by

Two independent model-run tests, of the core and of the operator's tools.

## Symptom

`recover` said to start the guest at once. If the source's host then failed during the first rebuild, acknowledged writes
were lost.

## Cause

A recovered volume has one voter, which is a majority.

## Fix

Its config makes writes wait for a second voter, and status calls it unavailable until then. The command waits for three
voters while a host can take one. `--allow-single-copy` is for a cluster with one host left.

## Test

`recovered_volume_commits_no_write_while_it_has_one_voter` in qvol-catalog.

## Cost

After a recovery, writes wait for one copy of the volume, and the command for two.

## Rejected or left open

With two voters each write is on both, but a failure of either stops the volume. Copying to two learners at once would
shorten that, and was not tried: voters change one at a time.
