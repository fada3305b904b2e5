# The rebalancer made a needless move

**Found by** `capacity.volumes_grow_beside_empty_hosts`, which counted 10 moves instead of 9 in one run of 32 on a busy machine.

**Cause.** In that run, a round planned its moves 18 ms after a replaced voter was deleted, and moved one replica too many off that voter's disk. By reading, the controller's answer showed the change as finished,
and that host's still had the replica. So it counted on both disks.

**Fix.** An intact replica that the committed config omits does not count as used space.

**Left.** A replica's status has no slot. So on a host with several disks it still counts, once it has adopted the config that omits it.

**Test.** `drains::replaced_voter_takes_no_space_although_its_host_answered_before_the_deletion`.
