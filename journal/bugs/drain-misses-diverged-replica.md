# A drain called a host with a diverged replica empty

**Found by** a model-run reading of the operator's tools, and then shown on real processes.

**Symptom.** `host drain` printed "holds no replica" for a host whose disk was not open, and for a dead host after a wipe of the store.

**Cause.** The command read the host's report in the store only if the host was unreachable, but a host also answers without its disk. Where no report was left, it
stated a guess as a fact. By reading, a report of over 1,000 replicas could also drop the diverged one.

**Fix.** A host without all its disks counts as silent, and diverged replicas come first in a report. For a host that has not listed its replicas, the command says
only what it has verified, and names the risk.

**Test.** `copies.drain_of_diverged_copy.*`; `closed_disk` and `emptied_store` failed before. The order in the report has no test.

**Cost.** None.

**Rejected.** Failing the drain of each dead host without a report: a host that dies within seconds of its start has none either, and its drain could never succeed.
A divergence that the host had not reported before it died is known to nobody.
