# `volume uri` pinned a deleted volume, and status advised deleting the live one

## Found by

An independent model-run test of the operator's tools.

## Symptom

With the live volume down and an abandoned one of its name serving, `uri` and `show` chose the abandoned one. Status called
the live one a leftover, and `ok-to-stop` ignored it.

## Cause

"Serves" ranked before "is listed", and an abandoned volume was not known as a rival.

## Fix

The listed volume ranks first. A volume is a leftover only if it is known to have lost the name, or the other is listed by a
current catalog, or is newer than an outdated one. `show`, `uri` and commands also resolve the name as a handshake does, and
ask for `--id` if the owner is unknown. `uri` takes `--id`.

## Test

`listed_volume_without_a_majority_is_no_leftover_of_an_older_volume_that_serves` in qvol-admin, `names.uri_pins_live_volume`
and `names.status_keeps_live_volume`.

## Cost

These commands take 3 s longer during a name conflict, and up to 0.5 s with the store down.

## Rejected or left open

A first rule, "a listed volume is never a leftover", reported a conflict on a host that had missed an ordinary deletion with
the store down. An existing test caught it.
