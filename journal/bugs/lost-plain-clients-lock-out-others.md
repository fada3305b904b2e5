# 256 lost clients without an ID locked out every other

## Found by

An independent model-run test of the clients and connectors.

## Symptom

After 256 TCP addresses had lost their connections in a restart of their node, a new client on that node got EPERM.

## Cause

A full list of writers refused the claim, even if they were gone.

## Fix

Once the frontend has reported for `writer_timeout`, one member that is not connected is fenced to make room.

## Tests

The scenario `the_most_plain_clients_that_lost_their_connections_do_not_lock_out_another`.

## Cost

None.
