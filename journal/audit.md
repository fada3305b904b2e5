# The independent audit

The simulator, the fault suite and `qvol check` came from the product's authors, so they can share
its misreadings. `audit/` was written from the promises and the manual, on libnbd, without reading
`qvol-check`. The product's source was opened only to explain a failed run, and for the mutants.

## Design

- **Ordered writes instead of a search.** A client never has two writes to one sector in flight, so
  write ids order each sector, and one pass with a floor per sector decides linearizability, although
  discards all write the same value. It is stricter than linearizability in one respect, as the manual
  is: an unanswered write may not take effect after a later one. The cost is that concurrent writes to
  one sector, and so the frontend's collapsing of queued writes, are not exercised. Concurrent writes to
  different sectors of one block are.
- **Faults outlast the bound.** A fault of fixed length would hide a volume that waits for the failed
  node. The nemesis holds it until each client that has a majority is served, up to 15 s, and the
  checker rejects a wait of over 10 s.
- **A forgetful disk gets the chance to do harm.** The last writes are on the victim and one survivor.
  The victim returns empty or old beside the stale member, and nothing may succeed until the survivor does.
- **Overwrites hide losses,** so every volume is read in full after each scenario.

Not covered here: power loss, bit rot, full disks, one-way loss, TLS clients, resize, and the stall
targets below 10 s.

## Does it fail when it should?

Besides 19 illegal histories in the unit tests, three mutants of the product:

| Mutant | Scenario | Result |
|---|---|---|
| Witnesses never contradict a disk | `roll_back_replica` | 2,935 violations |
| One replica is a quorum | `lose_majority` | 14,597 violations |
| Displaced clients are not fenced | `displace_writer` | 2 stalls: the zombie waited instead of being refused |

## Findings

1. **Product: a displacement failed innocent readers for good** (seeds 2 and 4, and the first soak).
   Every connection of the displaced attachment got EPERM, also that of a client that only read. The
   simulator had seen it, and its check had been widened to allow it. Now only clients that write fail;
   `a_reader_on_the_frontend_of_a_displaced_writer_continues` fails without the fix.
2. **Audit: the displaced writer's own reads get EPERM** (seeds 1 to 4). The architecture page says so;
   the checker had allowed it for writes only.
3. **Audit: a zombie was not fenced** (seed 7). The first guess was that SIGTERM releases the role. In
   fact `@ID` is ignored on a Unix socket, so all clients of the recorder were one client. It now uses
   TCP to nodes, and a process per connection to `qvol attach`. The limit is in `docs/guarantees.md`.
4. **Audit: a stall of 17.9 s** (first soak). Finding 1 had prolonged a pause past `replace_delay`, so
   the node was replaced, and the next two faults took a majority that the nemesis believed intact. The
   logs show the replacements, and service within 1.4 s of the majority's return. The nemesis now allows
   for replacements after a fault of over 5 s, when two more nodes are absent.

No run returned wrong data, lost an acknowledged write, or acknowledged one without a majority.

## Second reading of changed tests

| Change | Verdict |
|---|---|
| Repeat reads until they have repaired the damaged replica | As strict on data: every pass is recorded and checked. Looser on repair, which may now take several passes; nothing promises one. The background scrub starts after 300 s, so it cannot do the repair instead |
| Mark connections by group id, and count only the zombie's rejected entries | As strict: a new rejection must still follow the resume. It drops the assertion of none before, which no promise implies. It also shrinks the full-disk test's WAL to 16 MiB, with the same assertions |
| `an_attachment_finds_a_volume...`: a reader for a writer, a partition for a pause | Hides nothing: all four combinations pass |
| `a_handshake_waits_for_the_committed_size` replaces a test of the handshake's timeout | The product no longer has that timeout. The new test covers a stale member's size; the old trace with an uncommitted size has no test |
| The simulator's last scrub may miss a non-voting replica; counting takeovers starts 200 ms later | Corrections of the checks; no promise is relaxed |
| The simulator allows 20 s more after a handover, and a wait for a corrupt block's intact copy | Looser than P4. The 20 s are gone since ([known-limits.md](known-limits.md)); the wait is a stated limit |
| The simulator allows a leftover replica after two forgetful disks | Looser: a leak of space after a double fault. Fixed since, and the exception removed |
| The simulator allows EPERM after any change of writer | Too loose: it hid finding 1 |
| The full-disk test's WAL went from 32 to 16 MiB | As strict: same capacities, writes and assertions |
| The herd's control: "4 times the quiet p99" became "misses the target of 2, and twice the p99 with admission" | A looser number, but on the control alone. The product's limit is unchanged, and the test still fails if admission does nothing. The factor is 1.8 on 600 hosts, so it holds for the tested size only |
| The storm in the test suite went from 3 to 2 volumes per node after failing | Not as strict: a failed test got a lighter workload. The cause was fixed since, so 3 was restored |

## Runs

All on one 32-core machine, beside other jobs (load average 45 to 220).

Since the fix of finding 1, every run that finished passed: seeds 1 (twice, on two cores), 7, 8, 11 to 16
and 20 (without root), about 45 minutes and 11 million requests. The longest wait was 3.2 s, a new
writer's `writer_timeout`.

Both soaks had etcd killed throughout, 4 volumes of 16 MiB, 12 clients at 80 requests a second each,
and never restarted node1, node2 or the `qvol attach` processes. Figures are maxima of each quarter.

| | First soak, before the fix | Second soak, after it (dev profile) |
|---|---|---|
| Length, scenarios, successful requests | 30.5 min, 108, 1.39 million | 19.5 min, 201, 0.73 million |
| Data, majority and fencing violations | 0 | 0 |
| Errors and stalls | Findings 1 and 4 | None; longest wait 3.1 s |
| Memory of node1, MiB | 137, 163, 97, 111 | 117, 161, 204, 260 |
| Memory of node2, MiB | 141, 132, 132, 131 | 95, 128, 122, 161 |
| Memory of `qvol attach`, MiB | At most 36 | At most 55 |
| Descriptors and disk use of those nodes | 55 to 61; 89 to 94 MiB | 58 to 63; 89 to 95 MiB |

**No soak has yet passed 30 minutes cleanly.** The second ended without its final read-back when a wiped
node could not format: "no space is left on the file system", on a disk shared with other jobs. Its
memory was still rising. The 256 MiB block cache could explain that, since each replacement is a new
replica, but this was not established.

The recorder's run on separate machines, with true power loss, is in [separate-machines.md](separate-machines.md).
