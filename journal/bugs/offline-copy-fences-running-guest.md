# Starting the copy of `virsh migrate --offline` paused the running guest

Found by an independent model-run test of documented limits. The hook gets the same call as for a live migration, so the copy had the declared destination's names for 30 s.

A live destination's new name is in no persistent definition while it starts. The hook `prepare` now refuses a start whose name is both there and still declared.

Cost: for 10 minutes after a definition with a `+N` was saved, its start needs the volume's majority at once, and fails without.

Test: the case `libvirt.second_start`.
