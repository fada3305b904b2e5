# A join from a backup of a withdrawn CA cuts a running host off

Found by an independent model-run test of the operator's tools. `join` compared only the name and the cluster.

It now refuses an invitation whose newest CA expires before the installed one's. All CAs have one lifetime, so that orders them without a new field, if the CA machine's clock
was right. Deleting the host's `ca-cert.pem` overrides it.

Test: the case `membership.renewal_from_backup_of_withdrawn_ca`.
