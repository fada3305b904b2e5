# A replacement waited in silence for room in the retained list

**Found by** a model's review of [that list's limit](retained-list-drops-only-copy.md).

**Symptom.** With 16 retained replicas, a learner with corrupt blocks never became a voter, and nothing said why.

**Fix.** The controller records an event, which `volume show` prints.

**Test.** `no_replaced_voter_is_dropped_because_too_many_are_retained`, in the simulator.

**Cost.** One more config.
