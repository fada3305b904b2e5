# Route trials flood a host that is short of CPU

**Found by** an independent model-run test on 496 machines, and reproduced on one.

**Symptom.** While a hypervisor withheld a machine's CPU, each of its peers dialed it about five times a second. In the fleet that was up to 900 connections a second, and its guests stalled for 15.7 s.
Status reported `path_failing` for sound paths, and `ok-to-stop` then blocked a rolling upgrade.

**Cause.** A stopped kernel acknowledges nothing, so the path counted as stalled after 100 ms. Each peer started a trial of up to seven connections. If the machine stopped again during it, the peer counted as impaired or got a relay, and was then rechecked every second.

**Fix.** A trial needs evidence that the peer runs while the path is late, which a [precheck](../path-selection.md#prechecks) collects over existing links. Without it, trials and rechecks have a budget for all senders together.

**Cost.** Two new frames, which 011c162 skips. In a cluster with many links, a faulty direct path is rechecked every 100 ms for each link instead of every second, so its report ends later.

**Tests.** `route_trials.machine_loses_cpu`, and in `paths/tests.rs` `a_machine_that_pauses_is_neither_probed_nor_reported`, `the_probes_of_a_silent_peer_do_not_grow_with_its_senders` and `a_late_reply_ends_the_fault_that_this_machines_pause_has_caused`.
