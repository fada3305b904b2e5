# In a rolling upgrade, `ok-to-stop` approved a volume's only relay

**Found by** an independent model-run test of upgrades.

**Cause.** The check asks only the hosts that depend on the selected one, and learned the relayed ones from a new field of its status. An earlier build omits that field, which read as an empty list.

**Fix.** The field is optional, and the check asks all hosts if a selected one omits it.

**Cost.** Until a host is upgraded, its check asks the whole fleet, as it did before.

**Test.** `stop_of_the_relay_between_two_voters_is_refused` in `qvol-admin`.
