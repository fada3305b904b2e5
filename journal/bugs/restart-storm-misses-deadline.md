# 600 nodes on 32 cores are not writable within 10 s of a restart

**Found by** `benchmarks/one_machine/storm.py --at-once`. [Scale](../../docs/scale.md) has the times.

**Symptom.** When all nodes start at one instant, volumes wait for over 10 s. In one of four runs of 011c162, a node's socket also refused connections for 60 s. Its log was not kept, so that cause is unknown.

**Cause.** 10 s leave each node 0.53 s of CPU, and it needs about twice that, much of it for TLS handshakes. [The profile](../restart-storm.md) has the details.

**Open.** Proposed: resume the control link's TLS session for the data link, cache verified chains, and return no broadcast to its sender.

**Test.** `overload.restart_storm_on_two_cores`, an expected failure that does not always show it.
