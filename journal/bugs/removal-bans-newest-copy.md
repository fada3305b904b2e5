# `disk remove` and `host remove` banned the newest copy, or all copies

**Found by** an independent model-run test of restores, and one of the catalog.

**Symptoms.** After a replacement and a power loss, only the replaced replica answered. Both commands then banned the disk with the last write.
With a reconciler that reached no host, a generated name was never listed, and all three of its dead hosts could be removed.

**Cause.** A volume's hosts came from any config that answered, and an unlisted volume did not exist. The reconciler gave way only if it had intents.

**Fix.** Only a majority knows a volume's members. So a silent disk or host is not removed while *any* volume lacks one, or while its stored report has a volume that
nothing else shows. `tenant delete` reads those reports too, and `delete --without-majority --id` hides such a volume. A quota counts a silent volume at its size in the store. Status, `ok-to-stop` and `recover` add the catalog's hosts to a config without a controller.
`host remove`, and `recover` and `delete --without-majority` in a new outage, give a silent host 4 s. A reconciler always yields if it misses most hosts, and compacts as it leaves.

A later independent test stalled the store while `host remove` read the reports, and the timeout counted as no volume. It and `tenant delete` now wait for the answer, or fail. So does `disk remove` of a silent disk, if two other hosts are silent too.

**Rejected.** The union of the config's and the catalog's hosts alone: the catalog lags a replacement by 10 s, or by a whole outage of the store.

**Cost.** Those commands take up to 4 s longer beside a dead host. An unrelated volume without a majority must be restored or deleted before a silent disk or host is removed.

**Left.** A volume whose three hosts all die before their first report, within about 12 s of its create, is known to no one: the expected failure `removals.hosts_of_a_volume_without_a_report`.
Such a create promises to work without the store, and its node can be one of the three. Refusing whenever three hosts are silent would block the removal of a lost rack.

**Tests.** `tenant_requests.quota_counts_a_volume_whose_hosts_are_down`, `removals.hosts_of_a_volume_that_only_their_reports_list`, `removals.store_stalls_while_a_removal_reads_the_reports`, `removals.disk_of_unlisted_volume_without_store`; in `qvol-admin`, `silent_disk_is_not_removed_while_any_volume_lacks_its_majority`,
`host_that_only_the_catalog_names_may_hold_the_newest_replica` and `host_that_is_2_s_late_in_a_new_outage_prevents_a_recovery`; in `qvol-catalog`, `reconciler_that_reaches_no_host_yields_without_an_intent`.
