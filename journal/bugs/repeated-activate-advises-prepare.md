# A repeated `rotate-ca activate` advised another `prepare`

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After an `activate` that was killed late, its repetition failed and advised `prepare`, which starts a second rotation.

**Cause.** The step moves the new key into place before it reissues the admin's certificate, and a repetition looked only for the unmoved key.

**Fix.** If no key is prepared and the bundle still has an older CA, `activate` runs its remaining steps.

**Test.** `interrupted_setup.repeated_activate` fails without the fix.

**Its regression.** Another independent model-run test removed `credentials/ca/next` after `prepare`. `activate` then succeeded, and `finish` kept only the certificate without a key.
Both steps now require that the key is that of the bundle's first certificate (`lost_successor_keys`).
