# Review against outside sources, and fuzzing

`journal/catalog.md` has the two catalog faults that the same review fixed.

## Fuzzing

`fuzz/` has four libFuzzer targets, run without a sanitizer and with overflow checks, one core each on
a busy machine. The `wal` and `node` targets edit valid frames and recorded traffic, because random
bytes never pass a checksum or hit a 64-bit id.

| Target | Checks | Executions | Found |
|---|---|---|---|
| `nbd` | The same replies in any split; only in-range requests | 6.9 million | Nothing |
| `frame` | The same frames in any split; messages round-trip | 8.6 million | Nothing |
| `wal` | `Engine::open` and a read, on edited frames | 108,000 after the fixes | A gap in the sequence allocated 8 bytes for each missing batch, and a counter overflowed |
| `node`, only a frontend's messages | No panic, hang or message loop | 476,000 | Nothing |
| `node`, all messages | The same | 983,000, and 678,000 after the fix | Two configs with one stamp made a candidate resend without backoff |

The wrong guess was that coverage would lead to overflows: 628,000 executions found none, because
`index + 1` covers the same edges for every index but one. `fuzz/tests/extreme_values.rs` instead puts
eight values at each byte of each recorded message. It found 21 panics at four sites in 16 s, all from
messages that only a host may send. One check at the node's entry now drops counters above 2^62.

Not covered: the `node` target uses the in-memory storage, and checkpoints and block tables are not edited.

## Sources

"Read" means that the source's text was consulted for this review. The rest is from memory.

| Subject | Source | Result |
|---|---|---|
| NBD replies, disconnects and TLS modes | `doc/proto.md` of the NBD project, read | An oversized option before STARTTLS got `TOO_BIG`, not `TLS_REQD`: fixed. TLS 1.2 is required and not offered: left, and stated in `docs/nbd.md` |
| NBD options, flags and errors | The same, from memory | An oversized `SET_META_CONTEXT` kept the earlier selection: fixed |
| `reconnect-delay`, `open-timeout` | The option help of QEMU's `block/nbd.c`, read | Match |
| `<reconnect delay>` | libvirt's `formatdomain.rst`, read | Matches. It names no version for the attribute, so 9.2 is unconfirmed |
| TLS key update | RFC 8446, 4.6.3, read | `update_requested` closed the connection: it is now answered |
| TLS records | RFC 8446, 5 and 6 | An oversized plaintext was accepted, and close_notify depended on its level: fixed. Nonces, padding, the usage limit and truncation match. A bad record closes the connection without an alert, and a session ticket or a fragmented KeyUpdate is refused; no node sends either |
| etcd | Its v3 API | No mismatch in paging, compaction, the limits of 128 operations and 1.5 MiB, or unknown outcomes. One caller treated an unknown outcome as a failure: see `journal/catalog.md` |
| Linux | fsync(2), write(2), fallocate(2) | A new data or credentials directory was not synced in its parent, so a power loss could remove it: fixed. Short and interrupted transfers, new files' names and hole punching match |

## Structure

No source file exceeds 500 lines. Of the 40 largest duplicates, one was logic: the atomic file write,
which is now `qvol_transport::durable_files`. The others are declarations and test setup.
