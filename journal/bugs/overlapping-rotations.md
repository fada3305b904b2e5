# Overlapping CA rotations kept a certificate valid, or made the CA unusable

**Found by** an independent model-run test of the operator's tools.

| Symptom | Cause | Fix | Test in `overlapping_rotations` |
|---|---|---|---|
| A whole rotation did not withdraw a certificate from an unfinished one | `prepare` reused the CA that had signed it | Each `prepare` creates a CA. The previous one stays trusted until `finish` | `withdrawal_of_certificate.after_prepare` |
| After `prepare` beside a waiting `finish`, no certificate matched the CA's key | `finish` checked before its wait, and read the bundle after it | Each step locks the CA's directory, which also covers a waiting `activate` | `prepare_while_finish_waits` |

Both tests fail without the fix.

**Cost.** After a repeated `prepare`, clients' certificates must be reissued again. A waiting step must be interrupted before it is repeated with `--force`.
