# Over TCP, a reader with a guest's ID let a second guest write, or locked the guest out

Found by an independent model-run test of the clients. A tool read `NAME@ID` from the address of the guest `NAME:VOLUME_ID@ID`.

The two count as one client, because a config of 0.2.0 does not say which it has recorded. So the controller took the tool's connection, or its record, for the guest's.
A guest also replaced such a tool while it was writing. Only a tool's record without a connection number now matches a guest. Fences still apply to both.

Cost: a guest needs a handover after such a tool has died as the writer, as after any other `NAME@ID`.

Test: the case `reconnections.tool_has_guests_id_and_address`.
