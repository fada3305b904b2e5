# One rule for inherited fences

**Found by** two independent model-run tests of the clients: [fence-not-inherited.md](fence-not-inherited.md) and [fence-timing.md](fence-timing.md) have the symptoms.

## The evidence

S is a fenced client, W the writer, and T a possible target, all with one ID. A migration sends nothing to the server, so it never learns whether T
holds the guest of S or of W. It can learn only whether S ended before T connected, and whether and how W left.

**The rule:** T inherits the fence of S unless S is known to have ended before T connected. If an ordinary migration from W, also after a host's death, gives the same evidence,
the fence has an exemption: W's own leaving lifts it.

**Cause.** The controller approximated the first half by two sets in memory. `observed_at` took "S was alive within 6 s" for "S ended before T connected", and `answers` took any
answer of the frontend of S for it, however late. The exemption was no state, so it vanished with the fence of S.

## Fixes

Both sets are deleted.

| Change | Case |
|---|---|
| Every fence that ends passes on. T's first handshake waits up to 0.5 s for the answer about S, so an earlier exit is seen first | `fence_timing.fenced_guest_migrates_during_short_partition` |
| `Fence::exemption` stores the conditional fence. `unfence` passes one on. So does the first answer without a sign of S, which `Fence::is_unseen` records | `fence_timing.host_recovers_after_fenced_unix_guest_has_migrated`, `fence_inheritance.partition_ends_after_fenced_guest_has_migrated.tcp_killed` |
| A source that has migrated passes one on too. It used to pass nothing while its first target seemed alive | `fence_timing.resumed_source_migrates_within_writer_timeout`, `fence_inheritance.resumed_source_migrates_after_destination_died.early_destination` |
| A departure has an age, and fences no target that connected later | `fence_timing.node_of_dead_fenced_guest_returns` |
| A destination's read past offset 0 confirms its role even if it precedes the source's exit | `fence_inheritance.second_start_beside_migrated_unix_guest.migrated` |

The simulator's `migrations.rs` has scenarios for the last four rows, and for the migrations that must keep working.

**Rejected.**

- A fence without an exemption after a reboot. A crashed host usually returns while its guests are being rebalanced, and each running migration would get EPERM.
- Keeping `is_unseen` in memory. A crashed host's fence stays for good, so every takeover would pass it on again.
- Recording `is_unseen` at every close of a fenced client. That config change failed a concurrent command in `changes_of_the_writer_do_not_starve_limited_reads_beside_a_fence`.
  It now waits for 0.5 s without a change of the clients, unless a possible target is connected.

**Cost.**

- The wire version is 4. The stored config has two more optional fields.
- While the node of a fence does not answer, a new possible target's handshake takes about 0.5 s longer.
- A destination with an exemption gets EPERM if its source is killed before the destination has the role. It also does if it connected before the reboot or the `unfence`, and its source stays for 10 s.
- A format that reads past offset 0 at start-up, such as qcow2 or LUKS, makes an unused destination keep the role against the guest's restart until it exits: [image-format-confirms-role.md](image-format-confirms-role.md).

## Histories that no rule tells apart

In each row the frontends see the same connections, requests and exits, so one column must fail.

| Evidence | T must be refused | T must write | Chosen |
|---|---|---|---|
| The node of S returns under the same boot id after T connected, and reports an exit without a time | S migrated to T while its node was cut off, and the node then restarted | `successor_migrates_as_crashed_node_restarts` | Refuse. The host ran, so this is no ordinary death |
| W is silent while the source S of its migration runs and T is connected. Then W returns, and both exit | S was resumed, because W seemed dead, and migrated to T | `writers_node_pauses_during_second_migration` | Refuse. Removing the fence when W is heard again would accept both |
| The frontend of S never answers again, and T claims with no writer that leaves | `fenced_guest_leaves_unreachable_host.unix_otherid` and `unix_partition` | `incoming_guest_after_frontend_has_stopped` | Refuse |
| A TCP target gets the role, closes without NBD_CMD_DISC, is displaced, and its address connects again | The guest had arrived, and a proxy closed its connection | `tcp_guest_shuts_down_during_migration` | Refuse |
| The frontend of S does not answer, or has rebooted since T connected. W disconnects, and T writes | `successor_exits_while_unreachable_guest_migrates` | `guest_continues_after_host_death` | Accept: it is every migration after a host's death |
| S has migrated to W and still runs. W disconnects or is idle, and T writes | S was resumed beside the live W, and migrated to T | W migrated to T | Accept: it needs no fault |

`second_start_beside_migrated_unix_guest.idle` and `guest_restarts_beside_unused_destination` are such a pair too: the source exits, its destination has sent only start-up reads, and a QEMU without
`-incoming` writes. That write is accepted, and the destination is fenced. Refusing it would fail a restart that needs no fault, and accepting it lets no outdated guest write after it.
