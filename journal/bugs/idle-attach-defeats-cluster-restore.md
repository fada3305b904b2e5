# An idle `qvol attach` defeats the restore of a whole cluster

**Open.** Found by an independent model-run test of the runbook.

**Symptom.** A frontend that kept running through the restore marked two or three restored replicas as lost, which `declare-exact` does not undo.

**Cause.** It is a witness of the writes that the restore undid, and nothing tells it that the operator wants that.

**Not fixed.** Dropping an idle frontend's stamps, or letting `declare-exact` overrule a witness, would discard evidence of real rollbacks. If every machine is reverted, or two voters are wrongly declared exact beside a dead third, the frontend is the only witness of a lost write.
Its stamps are the same in all three cases, so no rule can tell them apart. The runbook now stops every frontend first, and `volume recover` ends the outage.

**Test.** `restored_frontends.idle_frontend_outlives_restore`, an expected failure.
