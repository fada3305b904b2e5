# CPU of the NBD frontend, and the slowest kinds of request

**Method.** Three nodes on tmpfs, with their client, on four cores of a machine whose load average was 30 to 200. Versions alternate. CPU time varies by up to
a factor of two between runs there, so small gains rest on counts and on shares of a profile. The data was verified only in the runs of `benchmarks/cpu`.

## Where the gaps were

One run of 5105b39 for each row, on a filled volume of 128 MiB. Cells are µs of server CPU. nbdkit serves memory and keeps one copy, so it is only a floor.

| Through a Unix socket, unless stated | 5105b39 | 0.2.0 | nbdkit |
|---|---|---|---|
| Read: 512 B, 4 KiB, unaligned 4 KiB | 23, 25, 26 | 23, 21, 28 | 10, 11, 12 |
| Read: 1 MiB, 32 MiB | 795, 27,600 | 1,324, 31,500 | 430, 31,500 |
| Write: 512 B, 4 KiB, unaligned 4 KiB | 97, 66, 176 | 109, 71, 195 | 10, 11, 9 |
| Write: 1 MiB, 32 MiB | 5,107, 155,000 | 5,158, 158,000 | 303, 38,500 |
| Discard: 512 B, 4 KiB, 1 MiB, 32 MiB | 83, 24, 246, 4,771 | 84, 35, 220, 4,663 | 5, 7, 156, 6,489 |
| Zeroes of 32 MiB: allocated, as a hole | 125,000, 3,683 | 132,000, 2,930 | 9,663, 7,814 |
| nbdcopy, a MiB in and out | 4,667, 2,268 | 5,390, 1,606 | 1,361, 497 |
| The same with TLS | 7,242, 2,980 | 7,712, 2,748 | |
| The same through `attach` | 5,965, 3,953 | 6,913, 2,512 | |
| `qemu-img convert`, a MiB out | 997 | 1,325 | 676 |
| **The same, with a hole in every 32 KiB** (3247ce6d) | **50,700** | 42,700 | |

Snapshots and clones were within the noise of a plain volume, and a fragmented clone had the same gap.

## Changes

| Change | By itself |
|---|---|
| A block status with `REQ_ONE` scans about 8 extents, once a connection has met over 64 in one reply | `qemu-img map` of 8,192 extents: 522 to 119 µs for each. `qemu-img convert`: 18 to 59 MiB/s, and 56 to 16 ms of CPU a MiB |
| A send buffer of 2 MiB for the first 64 connections, if they use the Unix socket | The gateway's system calls for a serial read of 256 KiB: 12.7 to 8.5. For 1 MiB: 22.3 to 16.8, and 9.4 to 6.3 context switches |
| TLS records are read together, and a short read ends the reading | The gateway's system calls for a serial 4 KiB write of QEMU: 10.7 to 7.8. No measurable change of CPU |
| Rings for a session's requests, a sorted list of busy blocks, and no fair queue while the read window has room | The sessions' code and all B-trees and queues, as a share of the gateway's user time: 21 to 19% at 2,000 writes a second, 21 to 18% for saturated reads, 21 to 18% for saturated writes |
| A repeated status and a tick skip a session in which nothing has changed | 1,000 idle connections to one volume: 0.2 to 0.1% of a core. Over 250 volumes they take 1.0 to 1.5% either way, much of it in the controllers |
| Replies leave within the loop's budget, at most 288 KiB for each call | Not measured. Otherwise the larger buffer would lengthen an iteration, as TCP's already could |

QEMU asks for the status of the whole rest of a volume, takes one extent, and asks again. Each query scanned thousands of extents.

Where `net.core.wmem_max` is 208 KiB, the send buffer is only 416 KiB. That gave the whole gain at 256 KiB, and a third of it at 1 MiB.

## What was wrong, or rejected

- **The frontend is not where a small request's CPU goes.** Its own functions were 2.5% of the nodes' profile at 2,000 writes a second, and 4% for reads.
  A request already took one `recv` and one `send`. The gain of the rings does not show in the total.
- **A payload without a copy.** The copy out of the input buffer was 8 of the gateway's 1,066 samples for 4 KiB writes, and 6 of 1,670 for 1 MiB.
  A slice of that buffer would let one stuck write hold 25 times its charge. So a write keeps its own allocation. Not built.
- **Reporting short holes as data** would be valid NBD and would remove most round trips of a conversion, but `qemu-img map` would no longer be exact. Not built.
- **Keeping the extents of the last reply.** On a live volume another frontend may have written since. It would be right for a snapshot, and save the remaining
  round trip for each extent. Not built.
- **Deep queues of 1 MiB reads take either about 0.8 or 1.4 to 2 ms of CPU each,** before and after these changes. The one expensive run that was profiled had read from
  remote replicas. One comparison had 777 µs for 5105b39 and 1,441 for the new build, and another 1,728 and 1,027.

## Each kind of request on an idle machine

Three nodes on tmpfs of a 32-core EPYC VM, without polling, and one filled volume of 128 MiB. A libnbd client ran each cell once, for 0.35 s, and read its last aligned
change back. The copies of nbdcopy and `qemu-img convert` were compared with their source. fio's loads are those of `benchmarks/cpu`, and use only the Unix socket.
Cells are µs: the latency at depth 1; the time for each request at depth 16, or 2 for 32 MiB; and the servers' CPU for each of those.

| | Unix socket | TCP with TLS | `attach` |
|---|---|---|---|
| Read, 512 B | 253; 20; 36 | 317; 28; 47 | 316; 32; 56 |
| Read, 4 KiB | 221; 20; 36 | 284; 30; 53 | 283; 33; 53 |
| Read, 64 KiB | 275; 26; 67 | 541; 248; 307 | 440; 93; 218 |
| Read, 1 MiB | 787; 304; 813 | **4,431; 3,406**; 1,894 | 1,465; 1,023; 2,652 |
| Read, 32 MiB | 18,600; 17,700; 24,500 | 124,000; 116,000; 57,600 | 36,700; 38,800; 70,200 |
| Write, 512 B | 371; 47; 85 | 430; 61; 141 | 511; 68; 109 |
| Write, 4 KiB | 298; 45; 95 | 374; 48; 125 | 465; 61; 100 |
| Write, unaligned 4 KiB | 509; 70; 182 | 547; 73; 196 | 516; 78; 166 |
| Write, 64 KiB | 536; 104; 449 | 875; 228; 785 | 839; 147; 702 |
| Write, 1 MiB | 2,563; 1,269; 5,390 | 6,232; 3,735; 8,020 | 3,186; 1,534; 7,245 |
| Write, 32 MiB | 74,600; 77,200; 192,000 | 162,000; 158,000; 251,000 | 93,200; 84,700; 236,000 |
| Discard, 512 B | 512; 55; 113 | 442; 52; 114 | 545; 61; 128 |
| Discard, 4 KiB | 288; 28; 49 | 333; 27; 54 | 348; 35; 58 |
| Discard, 32 MiB, mostly of holes | 319; 187; 205 | 315; 161; 211 | 355; 221; 259 |
| Zeroes as a hole, the same | 348; 165; 219 | 330; 182; 191 | 382; 221; 261 |
| Allocated zeroes, 4 KiB | 307; 36; 76 | 353; 39; 86 | 405; 47; 86 |
| Allocated zeroes, 32 MiB | 60,000; 46,300; 173,000 | 57,200; 42,000; 161,000 | 75,100; 48,700; 220,000 |
| Block status, 4 KiB | 175; 17; 25 | 278; 21; 33 | 258; 26; 29 |
| Block status, 32 MiB | 169; 89; 97 | 257; 128; 112 | 307; 158; 155 |
| nbdcopy in; out, MiB/s | 478; 999 | 229; 228 | 428; 587 |
| `qemu-img convert` in; out, MiB/s | 342; 1,035 | Not run | 304; 783 |

**The worst gap is TLS, and it remains.** A connection carries about 300 MiB/s, a tenth of the Unix socket's reads. The limit is ChaCha20 in the client's GnuTLS.
The node prefers that cipher because a requested key update [corrupted a write](bugs/tls-key-update.md). AES-GCM would need the node to update only its own key, as peer links do,
and a long test of real clients across both sides' updates with a full socket. That was not built. `qvol attach` on the client's machine encrypts with AES-GCM, at three times the rate.

A write of 32 MiB runs at half the rate of small ones, because it is received whole before it starts. Traced guests send at most 2.5 MiB.
