# Route trials flood a host that is short of CPU

**Found by** an independent model-run test on 496 machines, and reproduced on one.

**Symptom.** While a hypervisor withholds a machine's CPU, each of its peers dials it about five times a second. In the fleet that was up to 900 connections a second, and its guests stalled for 15.7 s. The small case shows no such stall.

**Cause.** A stopped kernel acknowledges nothing, so the path counts as stalled after 100 ms. Each peer then starts a trial of up to seven connections, with a backoff of its own (`paths/selector.rs`).

**Open.** No fix was tried. Proposed: start a trial with the current route and one relay. If both fail, let all probes to that peer share a backoff whose cap grows with the peer count.

**Test.** `route_trials.machine_loses_cpu`, an expected failure.
