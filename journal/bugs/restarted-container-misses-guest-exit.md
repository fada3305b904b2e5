# A node in a pid namespace cannot prove a guest's exit after its restart (open)

Found by an independent model-run test of the clients. The node's container restarts, and an idle guest outside it is then killed. Its next start is refused as in use until a handover.

The only proof of such an exit is a pidfd from the guest's connection, which ends with the node's process. Sharing the host's pid namespace avoids it.
Reopening the pidfd from its file handle (Linux 6.14) was tried. In a pid namespace that cannot see the process, `open_by_handle_at` gives ESTALE both while it runs and after its exit.

Test: the expected failure `containers.guest_stops_after_container_restart`.
