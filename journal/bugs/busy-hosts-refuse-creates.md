# Creates are refused because healthy hosts "do not qualify"

**Found by** an independent model-run test of the size limits.

**Symptom.** On three healthy hosts, repeated `volume create --count 1000` refuses hundreds of volumes with exit code 5. That began at about 4,000 replicas a host on four cores, and in the first or second batch on two busy cores.

**Cause.** The survey marks up to two hosts unreachable after 300 ms, even if placement needs them (`agent/survey.rs`). Their answer is slow because `gateway/host_status.rs` builds all remaining statuses for each page.

**Fix.** A create is not refused while a host's answer is outstanding, unless that host's last call failed. The same bug failed `full_disks.mapped_overwrite_beside_many_replicas.default_wal` on a busy machine.
With 1,000 creates on one core, three of five runs had refusals before, and none of three after. No independent test has seen this fix.

**Cost.** The first refusal after a host's death takes up to 3 s.

**Second fix.** From 2,000 or 4,000 replicas a host on two busy cores, a batch still took over 30 s. Each new replica scanned all others, and [each failed attempt started another survey](../bulk-creates.md#dense-hosts).
A host whose call timed out also had the rest of the batch refused. One that has answered during the batch may now be silent for 15 s, which is how long a refusal then takes.

| Seconds for batches of 1,000, on two cores of a busy machine | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 2.3 | 4.9 | 10.5 | 91, failed | Refused | Refused |
| With indexed replicas, and these changes | 1.1 | 1.4 | 2.2 | 4.1 | 2.5 | 3.2 |

**Tests.** `create_waits_for_hosts_that_answer_its_survey_late`, `batch_finishes_beside_a_host_that_answers_every_survey_late` and `batch_outlasts_a_host_that_is_too_slow_for_some_seconds` in `qvol-catalog`, and `dense_hosts.creates_on_healthy_hosts`.
