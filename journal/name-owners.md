# A name is given on evidence, and its loss is stored with the volume

## Problem

[One volume for each name](one-volume-per-name.md) left four wrong answers. In each, the only record of a name's owner was in the store or a cache, or a host's silence counted as "no replica".

## Rules

| Rule | Closes | Cost |
|---|---|---|
| The volume that has lost its name stores the owner in its config. Lookups and the reconciler obey that. Only the owner's deletion clears it | The older volume opening after a store outage, a lost cache or an unnoticed restore | One config change for each conflict |
| After a wipe or a noticed restore, a create waits until all hosts but one have answered once | A second volume after the loss of the store and the reconciler's cache | Two dead hosts block creates after a wipe, until one returns or is removed |
| A name is freed only if every host answers | The single voter of a recovery under 0.2.0 on the one silent host | One dead host keeps reserved names, until it is removed |
| The plain name of a volume from before 0.3.0 is checked with the store, or else with a search | The older volume opening right after its return | A store read for each such handshake, or 0.5 s while the store is down |

Rejected: leaving the store in repair until the hosts have answered. It needs no key, but each upgrade starts a repair too, and lookups get no answer from a store in repair.
Also rejected: a flag without the owner's id. A store that has lost the owner could not tell when to clear it.

`delete --without-majority` of the owner did not end a conflict, because the rule for recoveries of 0.2.0 gave the name back to the deleted volume: it looked for that among the record's duplicates only.

## What is impossible

**An unnoticed restore.** Let the store be backed up at time t. In execution X a volume is then created on hosts H, which fail. The store is restored, and every other host loses its cache.
In execution Y the hosts H fail at t, and the others lose their caches. The store and all running hosts have the same state in both. In Y a create of that name must succeed, or three dead hosts
would stop all creates. So it succeeds in X. The same holds for a create that is unfinished at t: in Y it must run, and X differs only by a tombstone that bounded storage has forgotten.
The model needs that H, or a host with a later cache, is the only evidence.

**The older volume.** In X the majority M of a volume fails, its name is given to another volume, and M returns while the store and every host that knows of that are unreachable.
In Y the name is not reused, and the same are unreachable. M has the same state and gets the same messages. P3 and P4 make it serve its name in Y, so it does in X.

Not covered by this proof, and so still a known issue: a volume that 0.3.0 created is not checked with a search, because that would cost every plain handshake 0.5 s in a store outage.
It needs an unnoticed restore first. Nor does a lookup search if a running store names the older volume, as after a recovery under 0.2.0 whose hosts have yet to report.
