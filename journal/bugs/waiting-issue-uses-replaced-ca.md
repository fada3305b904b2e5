# A waiting `cert issue` signed with a replaced CA

**Found by** an independent model-run test of the fix of [overlapping rotations](overlapping-rotations.md), which caused it.

**Symptom.** `cert issue` waited for the joins after a `prepare`, and a second `prepare` ran. The issue succeeded, but `finish` withdrew its certificate.

**Cause.** It opened the new CA before its wait.

**Fix.** It opens the CA again after the wait, and starts over if that has changed. The rotation's own steps hold a lock while they wait.

**Test.** `waiting_issues.issue_ends_after_last_prepare.repeated_prepare` fails without the fix.
