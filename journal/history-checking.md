# Checking what clients saw

## The problem

Two tools must prove that a run's data is right. `qvol check` needs an exact verdict on millions of
operations with many conflicts. `qvol bench` must verify several hundred thousand requests a second
for as long as it runs, and after its own machine lost power.

## `check`: a register check on unique values

| Option | Outcome |
|---|---|
| A search such as Porcupine's or stateright's | Not built. Exponential in the concurrent operations on a block, and an unanswered write stays concurrent for ever. A hot block has dozens after one fault |
| Unique values, and Gibbons and Korach's zones | Chosen. Each read names its write, so the check is a sort and a prefix maximum. It agrees with brute force on 100,000 random histories |

The price: zeroing and discard have no unique value, so the load does not send them. The simulator and
the NBD tests cover them.

Two things are less obvious.

- A write that is resent after a reconnection may take effect twice, with another write between. As one
  operation that is a false alarm. So the first copy is recorded as indeterminate, and the second has a
  new value.
- Linearizability lets an indeterminate write land at any later time, so **a zombie's late write is
  linearizable**. An indeterminate write therefore has an `end`, normally unbounded. The zombie tests set
  it to the time at which the client was displaced.

## `bench`: one minimum version for each block

A history takes 48 bytes for each operation, too much for long runs. Keeping one write in flight per
block would make verification trivial, but would remove the conflicts that zipf load exists to cause.
Instead an acknowledged write raises its block's minimum version to the lowest version that was in
flight to that block when it was sent. That never raises a false alarm. It misses a wrong order among
overlapping writes, which `check` finds.

The same updates form the `--save` log. They only narrow what a block may hold, so every prefix is
true, and the log needs no fsync before a write is sent. Logging each write before sending it would
have put the client's disk into the measured latency.

At a fixed rate, a volume at its depth limit falls behind its Poisson schedule rather than queueing
requests. Memory stays bounded, and latency still counts from the intended start. The wait uses a
timerfd, because epoll's timeout is rounded up to milliseconds.

## Cost

Against nbdkit's null plugin, 8 volumes at depth 32 and 4 threads: 379,000 writes a second of 4 KiB,
2.5 µs of client CPU each (one run, load average above 100 from other work). 9,000 connections worked,
but nbdkit's 9,000 threads on that machine kept up with only 46,000 of 50,000 requests a second.
