# Readers that reconnected in a loop made `handover` and other commands fail

Found by an independent model-run check of clients' histories. A command must be the next config after the one that its caller read, and each reader's arrival and departure is a config.

After a command has failed that way, the controller now leaves the tools' records alone until the next command, or for 1 s. A plain delete and a revert start no such wait, since they need the departures.
A second counter was rejected: the exact version is what makes `failed` final.

Cost: a tool's handshake can wait 1 s after a command that failed and is not repeated.

Test: the case `command_results.commands_beside_reconnecting_readers`.
