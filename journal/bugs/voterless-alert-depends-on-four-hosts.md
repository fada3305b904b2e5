# QvolVolumeWithoutVoters depended on four fixed hosts

**Found by** a model-run reading of the operator's tools, and then shown on real processes.

**Symptom.** With the four hosts of the lowest ids down, a volume without a voter raised no alert. Each scrape of those four asked every host for its status.

**Cause.** [The first fix](alerts-miss-problems.md) chose its reporters without regard to whether they run.

**Fix.** The hosts form a ring by id. Each checks its own volumes and those of the silent hosts that follow it, by asking their members. With an outdated catalog it also
searches for the controller. Confirming by a survey was rejected: in a mass outage every host would run one at each scrape.

**Test.** `alerts.volume_without_voters_beside_last_hosts`, which failed before, and `scrape_of_a_healthy_cluster_asks_one_other_host` in qvol-admin.

**Cost.** Each scrape makes one small call, and takes 1 to 6 s while the next host is down. Every node must be scraped.
