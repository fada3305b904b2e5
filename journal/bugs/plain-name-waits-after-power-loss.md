# After a power loss, plain names waited 5 s for volumes that served

**Found by** an independent model-run test on 496 machines.

**Cause.** An overloaded host started a slow kind of name check, which each host held for 0.9 s, and postponed its first search by 6 s and more.

**Fix.** [One prompt check for each host](../name-checks-in-a-restart.md), which other hosts retain. Overload spaces out only repeats. It was not rerun on separate machines.

**Cost.** For 15 s after a check, a host keeps up to 4 MiB of broadcasts, and redials its failed neighbors twice a second.

**Tests.** `one_check_of_a_starting_host_reaches_the_hosts_that_start_later` and `a_name_that_the_cache_lacks_is_found_without_a_dial_to_each_host` in the simulator,
and `starved_host_broadcasts_an_awaited_target_without_waiting_for_the_next_repeat`.
