# 600 nodes on 32 cores are not writable within 10 s of a restart

**Found by** `benchmarks/one_machine/storm.py --at-once`. [Scale](../../docs/scale.md) has the times.

**Symptom.** When all nodes of 011c162 start at one instant, volumes wait for 18 to 57 s. In one run, a node's socket refused connections for 60 s. In two later runs, one volume did not answer a verifying client for 60 s.
Those logs were not kept, so the causes are unknown. Neither has happened in the 18 runs of later builds. The script now keeps the logs of a failed run, and reports a node that has exited.

**Cause.** 10 s leave each node 0.53 s of CPU, and it needed two to three times that. Broadcasts and TLS handshakes were half of it, and lateness caused repeated requests and rival elections.

**Fix.** [Less work in a restart](../restart-storm.md#under-10-s). Three runs of three took under 9 s.

**Open.** At 0bf81189, two of six runs took just over 10 s, one of them with the runtime markers deleted. On a VM that loses a tenth of its cores, it took 11 to 16 s.

**Tests.** `links::tests::startup` of qvol-transport, and `overloaded_hosts` in the simulator. `overload.restart_storm_on_two_cores` is an expected failure that shows it only on a busy machine.
