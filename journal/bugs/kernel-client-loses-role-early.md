# The kernel's NBD client lost its role after 0.75 s

## Found by

A model that read the documented limits.

## Symptom

If its node was silent for 0.75 s, a rival on another frontend of that machine took the role, before `writer_timeout`.

## Cause

The process that connected has exited, and the rival's frontend proved that without seeing the socket.

## Fix

Another frontend's proof counts only once the writer's own has reported no connection, or has been silent for `writer_timeout`.

## Tests

The scenario `another_frontends_proof_of_death_waits_for_the_writer_timeout`.

## Cost

The successor of a guest that died with its frontend waits up to 3 s on another frontend.

## Still open

After that timeout the kernel client gets EPERM, and no fence is listed: the expected failure `missing_fences.kernel_client_is_displaced.exited`.
It uses a socket whose connecting process has exited, in place of the kernel's driver.
