# Status advised `recover` where `declare-exact` loses nothing

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Two hosts lost their state directories and kept their data. The volume's problem said that they had lost their replicas, and advised `recover`, which can lose writes.

**Cause.** A volume's report did not tell a possible copy from a lost replica. Only the hosts' warnings named `declare-exact`.

**Fix.** The report has `is_copied`, and the advice names `declare-exact` first, with its condition.

**Test.** `copied_majorities.advice_after_loss_of_two_markers` fails without the fix. The cost is one more field in the API.
