# A plain name opens a replaced volume after three recoveries without the store

Found by an independent model-run test of the operator's tools.

**Symptom.** A is recovered to B, C and D in one store outage. Two hosts of D die, and B's majority returns. B's host
and D's remaining host serve B's data. 2 of 2 runs on faac96d, 1 of 1 on a0c45fb, and 0 of 2 on faac96d with two
recoveries.

**Cause,** from reading the code. `record_serving_volume` keeps only D as the successor of the listed volume A.
`resolution.rs` looks only for a direct `recovered_from` or a successor of B.

**Suggested fix.** For a recovered volume, count the listed volume's successor as another owner too, or keep all
ancestors. No fix was tried.

**Test.** `intermediate_volumes.majority_of_first_recovery_returns`, an expected failure.
