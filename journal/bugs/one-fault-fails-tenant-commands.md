# With the store or one host down, tenants' handovers and the operator's status failed

**Found by** an independent model-run test of the catalog and access.

**Symptoms.** 60 handovers beside a dead host took 45 s. Creates that waited for the store failed a handover. 60 status pages failed `qvol status`. The libvirt hook took 1 s for each disk, so its first declarations lapsed.

**Cause.** Each request surveyed the hosts by itself, waited 1 s for a dead one, and held one of its certificate's two permits throughout.

**Fix.** Those commands wait only for the volume's majority. Requests that arrive before a survey of all hosts starts share it, so none gets an older answer than before. A request gives up its permit before it waits for the store or a lock.

**Cost.** Beside two running surveys, a report waits for one of them to end.

**Left.** Under a quota, a tenant's creates still run one at a time, so one with a generated name waits behind those that wait for the store. The expected failure `tenant_requests.generated_name_under_a_quota_without_store` shows that.

**Tests.** `tenant_requests.handover_beside_creates_without_store`, `tenant_requests.handovers_beside_dead_host`, and `concurrent_reports_share_their_surveys` in `qvol-admin`.
