# Deciding that a name does not exist

## Problem

With 600 nodes on one machine, 2 of 9,000 handshakes right after `volume create` were refused as unknown. A lookup gave
that answer 3 s after asking all hosts, whether or not they had answered. Reading the code showed two more ways to it:
an open could join a lookup whose answers predated the create, and a late answer to one lookup counted for the next.

## Options

| Option | Outcome |
|---|---|
| A longer timeout | Rejected: still wrong under more load |
| Wait for every host | Rejected alone: hosts never leave the table, so one retired host makes every typo hang |
| Tolerate one silent host, since a volume starts on two | Rejected: a recovered volume has one replica |
| Take the agent's next poll as evidence | Rejected: up to 5 s, much longer while a full sync is deferred, and `qvol attach` has no agent |
| Read the name from the store on demand, through any host | Chosen, with "every host answered" as the other evidence |

The store goes first, because one read replaces 600 TLS handshakes. It counts only if it is repaired, has not gone back and
holds no create intent for the name. In virtual time, a typo is refused within 1 s with three of six hosts dead. With the
store and a host down, it takes 30 s to fail as undetermined: that is the cost. The refusal keeps NBD_REP_ERR_UNKNOWN, which
means "not available", so only its text tells the two apart.

Not covered: a store that was restored unnoticed, while all hosts of a newer volume stay silent for 0.5 s.

## The uniqueness check of a create

A restored store lets two intents have one name, so each create asks all hosts after making its pending replicas. That was
a full survey for each 256 creates, and 9,000 volumes took 84 s on 600 machines instead of 19 s. Now hosts return only the
replicas whose 24-bit name hash matches, and the survey runs only if a foreign one does. Rounds hold two creates for each
host, and surveys omit the configs' events and epoch histories. The three changes were not measured apart. With 600 nodes on one
machine, they took the create from 16.8 s (one run) to between 6.5 and 8.7 s (five runs), and to 12.9 s on a contended VM.
