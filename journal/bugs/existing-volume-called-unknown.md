# An existing volume was refused as unknown

## Found by

An independent model-run test of the documented limits.

## Symptom

After an unnoticed restore of the store, with the volume's hosts paused, a handshake failed after 0.5 s with "no volume has
this name".

## Cause

The store's word counted as proof.

## Fix

An export with an id waits for the hosts for 30 s. A plain name is still refused after 0.5 s, with a message that says what
is unknown.

## Test

`volume_with_an_id_is_not_called_unknown_on_the_word_of_the_store` in qvol-catalog, and
`names.paused_hosts_after_unnoticed_store_restore`.

## Cost

A wrong id takes 30 s to fail while any host is down.

## Rejected or left open

For a plain name this state equals a typo beside a retired host, so waiting would make each typo hang. The admin API's 404 was
[fixed later](api-calls-live-volume-unknown.md).
