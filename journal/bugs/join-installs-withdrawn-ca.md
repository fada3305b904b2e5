# A join from a backup of a withdrawn CA cuts a running host off

Found by an independent model-run test of the operator's tools. `join` compared only the name and the cluster.

It now refuses an invitation whose newest CA expires before the installed one's. That orders them without a new field. A CI run showed that two CAs of the same second tied,
so a successor now expires at least 1 s after its predecessor, whatever the clock says. Deleting the host's `ca-cert.pem` overrides it.

Test: the case `membership.renewal_from_backup_of_withdrawn_ca`, and `authorities_of_the_same_second_are_ordered`.
