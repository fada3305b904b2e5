# A live migration lifts a fence after a node's crash

Open. A third independent model-run test of the clients found it. The cause is from reading.

The fenced guest overwrites its successor's data. A target inherits a fence only if the source is connected at its handshake, and an idle QEMU has not reconnected.
An inherited fence is also dropped when the successor quits, because the role passes to the target.

Left to try: also inherit from a source whose process runs, and make an inherited fence a full one when its source departs.

Cases in `ordinary_clients`: `fence_outlives_migration_after_node_crash`.
