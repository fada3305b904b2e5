# Wire 5: a format that can grow

**Problem.** Wire 4 was positional postcard. Any added field, and any variant that was not last, needed a new version, and a new version
needed all 600 hosts to restart together. An unknown variant closed the connection. In a mixed cluster, status took the other release's
hosts for dead, and advised `recover`.

## Encodings

One encode and one decode, best of 20 runs of 5,000, optimized, on a busy 32-core EPYC VM.

| | 4 KiB append | Replica's report |
|---|---|---|
| Wire 4 | 4,173 B, 546 ns | 56 B, 250 ns |
| CBOR with field names | 4,463 B, 3,065 ns | 463 B, 2,178 ns |
| **A kind, and postcard that grows at its end** | 4,176 B, 583 ns | 59 B, 219 ns |
| Only the two copies of the payload, the bound for fixed `zerocopy` headers | 179 ns | |

CBOR costs 2 to 2.5 µs more for each message, and a saturated write has about four, so it is kept off the I/O path. It serves everything else, because the
derives that exist for the stored JSON then serve the wire too.

The plan for the I/O path was a fixed `zerocopy` header for each message. That needs a second set of types and two conversions for each of 12 messages, and
can save at most 0.4 µs for each, against 91 µs for a saturated write. The property that mattered was "grows only at its end". Postcard gives that too, if
the reader ignores trailing bytes and reads missing ones as zeroes: zero is `false`, `None`, an empty list and the first variant. So one table in `compact.rs` lists each
kind's fields, and a field that is added to a message fails to compile until it is in the table. No header length is needed.

Two traps of zero extension: a list's length could claim 2^32 zero elements, so at most 64 bytes are made up; and a truncated payload must not become zeroes, so
byte strings are never extended.

## Mixed versions

A node of 0.2.0 closes without a word when it reads another version, so a dialer cannot tell it from a crash. Treating "closed after TLS, before the hello"
as another release would be a guess. But the old node dials too, with its certificate and its version in the first byte. So each node reports the peers
that it has met in the last 30 s, and a survey merges those. Because an old host is known only if it dials, every silent host may be one while any is
reported. From version 5 on, the acceptor answers a mismatch with its own hello.

A mismatch could be remembered until the peer's next good hello, with no timer. Then an old host that is switched off for good would block `recover` until every node had restarted.

The first rule covered only a volume whose known config had a silent majority. That missed two cases, and in both status advised a deletion that then succeeded. A volume with no
replica on an upgraded host has no known config, which is true of most volumes early in an upgrade. And a majority of hosts can answer although one has an empty disk; the deletion then removed
the only upgraded copy. The rule now asks only whether any of the volume's hosts is silent.

## Sizes

Field names make a client record in a config up to 610 bytes. A status page of 512 configs with 512 fences each would have exceeded 32 MiB, and closed the control
connection at each survey. A page now also ends at 8,192 records in a list. The largest catalog, of 100,000 volumes with seven members each, takes 21.6 MB.

## The freeze

| Golden bytes from | Result |
|---|---|
| A list of values in a test | Not built. Nothing fails when a variant is missing from the list, and the frames have over 300 variants |
| A decode and an encode of stored bytes alone | Not enough for postcard: two swapped fields of one type survive it. So a compact frame is also stored with field names |
| **A `Deserializer` that generates each variant at each path** | Chosen. Only the smallest samples that add a field or variant are kept: 1.1 MB in all, and 2 s of tests |

The review before the freeze found three defects. An unknown variant in a compact frame, such as a new error code, closed the connection, and is now skipped.
And a node below a config's feature level passed that config on in `Location` and in a relayed session status, with its version and level but without the unknown fields.
A newer node could activate a pending replica with that copy. Dropping such messages on receipt would have stalled the guests of an old `qvol attach`, so the sender drops them.
Last, the cluster's version was checked only at the start, against the cache. An old host that joined later kept running, and could rewrite the store's records. Commit 0c199d3e stopped such a node, and is reverted:
one wrong value in the store then stopped every running node, which `retirement.binary_below_the_cluster_version_neither_starts_nor_replaces_a_node` showed. The node should only stop writing to the store.

Running the runbook's loop found two more. A host without a rack made it wait for ever, because its rack is the empty string. And one of 36 reloads was refused just after
its rack's `ok-to-stop` had passed, which ended the loop. It now repeats the rack.
