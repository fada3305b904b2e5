# A plain name opens a replaced volume after three recoveries without the store

Found by an independent model-run test of the operator's tools.

**Symptom.** A is recovered to B, C and D in one store outage. Two hosts of D die, and B's majority returns. B's host
and D's remaining host serve B's data. 2 of 2 runs on faac96d, 1 of 1 on a0c45fb, and 0 of 2 on faac96d with two
recoveries.

**Cause,** from reading the code. `record_serving_volume` keeps only D as the successor of the listed volume A.
`resolution.rs` looks only for a direct `recovered_from` or a successor of B.

**Fix.** Each recovery skips 2^40 log indexes, so a config's epoch history shows how many recoveries led to it. A recovered volume
is refused if a rival has had at least two more, under the same conditions as for its direct successor. No format changes.
Once the store returns, it can list B. The name stays refused, and `qvol status` reports the conflict, where it used to call D a leftover.

**Rejected.** Counting the listed volume's successor as an owner: a host that knows only B as that successor would refuse D.

**Cost.** The count does not prove descent. A leftover of a third recovery also blocks a reused name that was recovered once, until the leftover is deleted.

**Tests.** `intermediate_volumes.majority_of_first_recovery_returns`, and `one_replica_of_the_last_recovery_protects_the_name_from_each_earlier_one` in `qvol-catalog`.
