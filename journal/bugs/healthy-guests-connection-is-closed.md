# A healthy guest's only connection was closed

## Found by

An independent model-run test of the clients and connectors.

## Symptom

Under libvirt before 9.2, which cannot reconnect, a guest's first write got EIO after its predecessor's death, an `unfence`, or a handover to it.

## Cause

To stop one client's late writes, each of these raised the floor above every open connection.

## Fix

The config has floors for single clients. A handover records the named client's own connection. Only a TCP or `NAME@ID` client that was fenced or
superseded must still reconnect.

## Tests

The scenario `a_guest_keeps_its_connection_however_its_predecessor_ends`.

## Cost

The wire changed, and the config has a new field. Beyond eight floors, the oldest applies to all clients.
