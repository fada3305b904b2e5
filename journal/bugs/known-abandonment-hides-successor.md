# A node that knew of an abandonment ignored the reported successor

**Found by** a model's reading of the name resolution.

**Symptom.** A node cached a `delete --without-majority`, and was down when the name was reused. With the store and the new volume's hosts down, it opened the
old volume, although a running host had told it of the new one.

**Cause.** `record_successor` dropped every report about a volume that the cache knew to have lost its name, even if the cache had no successor.

**Fix.** Only a listed successor takes precedence over a reported one.

**Test.** `node_that_knows_only_the_abandonment_accepts_a_reported_successor` in the catalog's `name_reuse` fails without the fix.

**Cost.** By reasoning, an outdated peer can report a successor that is deleted. The abandoned volume's plain name is then refused until the store or a host of that successor answers.
