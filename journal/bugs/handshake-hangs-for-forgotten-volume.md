# A handshake hung for a deleted name, and was refused in an outage

Found by independent model-run tests of the catalog and of suspected bugs.

`qvol attach` can list a volume for longer than any host keeps its tombstone. That candidate never had a majority, so the handshake waited for ever.
A candidate that the store and all its hosts deny now counts as none. The wait while the store is down is [another bug](deleted-name-hangs-without-store.md).

A frontend that restarted while all hosts were down refused each handshake after 30 s, so QEMU's delay grew to 16 s. A handshake with an id now waits while no other host answers.

Tests: `a_listing_that_the_store_and_its_hosts_deny_is_refused` and `only_a_plain_name_times_out_while_no_host_answers`.
