# With the store or one host down, tenants' handovers and the operator's status failed

**Found by** an independent model-run test of the catalog and access.

**Symptoms.** 60 handovers beside a dead host took 45 s. Creates that waited for the store failed a handover. 60 status pages failed `qvol status`. The libvirt hook took 1 s for each disk, so its first declarations lapsed.

**Cause.** Each request surveyed the hosts by itself, waited 1 s for a dead one, and held one of its certificate's two permits throughout.

**Fix.** Those commands wait only for the volume's majority. Requests that arrive before a survey of all hosts starts share it, so none gets an older answer than before. A request gives up its permit before it waits for the store or a lock.

**Cost.** Beside two running surveys, a report waits for one of them to end.

**Under a quota,** a create with a generated name still waited behind the tenant's creates that waited for the store. A create now reserves its bytes on the node, and gives up the node's lock once the store fails. Those in its queue do not repeat its attempts.
The next create proceeds if it fits beside the reservations, and otherwise waits for them. A resize or snapshot always waits, because its growth depends on the volumes that exist.

**Tests.** `tenant_requests.handover_beside_creates_without_store`, `.handovers_beside_dead_host`, `.generated_name_under_a_quota_without_store`, `.concurrent_creates_without_store_stay_within_quota`, and `concurrent_reports_share_their_surveys` in `qvol-admin`.
