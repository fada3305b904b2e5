# An unanswered delete keeps the replicas if two voters are then in doubt (intended)

**Found by** the simulator, with seed 21129831.

**Symptom.** All voters stored the deletion, and the controller crashed before it knew that. Two voters were then in doubt, and the replicas stayed.

**Cause.** No majority is left to commit the deletion.

**No fix is safe.** The intact voter has the same state if it alone stored the deletion, and a later controller dropped that and took writes. The other two may have lost exactly that.
So only an operator can decide, with `declare-exact` or `volume delete --without-majority`.

**Test.** `an_undecided_delete_keeps_the_replicas_until_two_voters_in_doubt_are_declared_exact`, in the simulator.
