# Five more ways in which a migration lost a fence or the role

**Found by** an independent model-run test of the clients. The cases are in `fence_inheritance`, and each failed on 07c081f.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| A fenced guest migrated off a partitioned host. Once the partition ended, it overwrote and fenced its successor | The source's exit ended the fence, and only a live source passed one on | A fence that ends passes on, unless its client was known to be alive in the last 6 s. The frontend's answer does not count before that change | `partition_ends_*` |
| A live TCP destination whose node had lost power got neither the role nor a fence | The node reset its socket, and then knew nothing of it | The ACK before that reset is a sign of life, `ClientState::Reset` | `tcp_destinations_node_loses_power` |
| A resumed source migrated again after its first destination's host had died | The dead destination still counted as the guest | A silent writer does not count | `resumed_source_migrates_after_destination_died.host_crash` |
| `qemu-img info` lifted a TCP guest's inherited fence | A fenced connection contradicted another's NBD_CMD_DISC only if it had held the role | Every open, fenced connection does | `tool_disconnects_beside_inherited_tcp_fence` |
| A second start fenced a migrated guest that had only read | Only a write ended the provisional role | A read of a QEMU with `-incoming` ends it too. An unused one reads only while it starts | `second_start_beside_migrated_unix_guest.later_read` |

**Rejected.** Passing on every fence that ends. An operator who kills a fenced guest, and at once migrates its successor, would get EPERM, because the exit can take 4 s to be seen.
`migrations.rs` has a scenario for each side.

**Cost.** The successor's own destination is fenced if it is connected when a returning node reports the old guest's exit. That window is the whole migration. [fence-timing.md](fence-timing.md) has this and two more regressions. The wire format has one more value of `ClientState`.

**Left open.** [fence-inheritance-rule.md](fence-inheritance-rule.md) replaces the 6 s, fixes the first two and `migrated`, and explains the rest.

- `partition_ends_after_fenced_guest_has_migrated.tcp_killed`. Nothing ends that fence, and the frontend's answer looks like that of a host which has rebooted.
- `resumed_source_migrates_after_destination_died.early_destination`. It looks like a migration from the first destination, beside a source that lingers.
- `second_start_beside_migrated_unix_guest.idle` looks like an unused destination. So does `migrated`, if its only read precedes the news of the source's exit.
- `tcp_guest_shuts_down_during_migration`. The destination gets the provisional role and closes without NBD_CMD_DISC, as a live guest's proxy may. The restart fences it.
- `incoming_guest_after_frontend_has_stopped`. Only that frontend could report the guest's exit.
