# The docs contradicted each other in 14 places

**Found by** an independent model-run listing of the promises in the docs.

**Cause.** A limit was added to one page when it was found, and the promise on another page stayed.

**Fix.** The product keeps the stronger promise where it can. Elsewhere the promise now names its exception. Rows 1, 3 to 6 and 8 are therefore no fix of the product.

| | The stronger promise | Outcome |
|---|---|---|
| 1 | An I/O error of under 10 s costs no replica | Not if other replicas' writes wait for it. They share one WAL, which is freed only when all are written back, so keeping the replica breaks their own 10 s |
| 2 | A replica in doubt never votes again | `declare-exact` is the operator's statement that nothing was lost. The page now names it |
| 3 | A delayed write never replaces a newer one | [Kept between any two TCP clients](late-tcp-write-replaces-other-clients-write.md), but a proxy hides the close of a client without an ID |
| 4 | A guest never shares its volume | [Kept wherever the server can tell two apart](identities-that-the-server-cannot-separate.md). Connections without an ID on one node are one writer by design |
| 5 | A reused name never serves the deleted volume | [Kept while any reachable node knows the newer one](plain-name-opens-older-volume.md) |
| 6 | A replica that may have diverged is kept | [Kept once anything shows the rollback](rollback-without-evidence.md) |
| 7 | A full disk fails only writes that need space | [The product keeps it](full-disk-refused-overwrites.md) |
| 8 | EIO means that every copy is corrupt | It means every member's. Waiting for a replaced host, which may never return, would stall the guest without bound |
| 9 | One slow disk does not delay writes | It holds for a slow device. A disk that is only saturated paces its volumes, or no replica under full load would stay complete |
| 10 | A node starts without its disk | [The product keeps it](failed-mount-stops-guests.md) after a failed mount too |
| 11 | A fenced client's reads, and NBD_CMD_DISC | The reference had summarized the design's rules too far |
| 12 | What needs the store | The README lacked the drain, and two pages `status --intents` |
| 13 | Upgrades go host by host | Only within a wire version. [The command line now refuses](command-line-believes-old-node.md) to approve any other |
| 14 | The API's `unfence` | Its action is now listed |

The README's figures were of 0.1.0, and said "since then" of a build before 0.2.0. Each now names its version. They were not measured again.

**Test.** None for the wording. The linked files name those of the product.
