# The role outlived a clean disconnect

## Found by

Two independent model-run tests of the clients.

## Symptom

A TCP guest that a handover had named quit before it wrote, kept the role, and was later fenced. A tool that wrote over TCP kept the role while a
backup read from the same address.

## Cause

The handover recorded a number above the guest's connection, so its NBD_CMD_DISC looked delayed. Any connection from the tool's address contradicted its departure.

## Fix

The handover records the client's own number. After a connection that has written closes, only another that has written keeps the role, and the rest claim it again.

## Tests

The scenarios `a_named_guest_that_disconnects_before_it_writes_gives_up_the_role` and `a_reader_at_a_departed_tools_address_does_not_keep_the_role`.

## Cost

None.

## Still open

A guest that is killed together with its `qvol attach` stays the writer until that frontend returns or another client writes, so a delete needs `--force`.
Another process on that machine cannot tell it from the kernel's NBD client behind a paused frontend.
