# The writer role belongs to a client

## Problem

In 0.1.0 the config named an attachment as the writer. Directed tests showed what that misses: two guests on one node
shared the role, a frontend's restart or a handover forgot who had written, a full list dropped its oldest fence, and the
write of a closed TCP connection could replace a newer one through a proxy or another node. A silent TCP guest kept the
role for 30 s, because its frontend still reported, and a post-copy migration never got it.

The rules in `docs/architecture.md` come from two abstract models, of the role and of connection numbers. This entry has
the choices that the models left open.

## Choices

| Question | Options | Kept |
|---|---|---|
| How to refuse the old connection's writes when the role changes within one attachment | Drain them at the frontend first: it cannot know whether a claim will be granted, so a waiting guest would stall the writer. A new attachment id for each change: readers on that frontend restart too | Each request carries the writer generation that its frontend has seen, and the config the generation of the grant |
| When a change may commit | Propose only while no entry is uncommitted, as 0.1.0 did: a busy writer never lets that happen, which is why its handover needed a drain protocol | Propose at once, admit nothing more, and treat the config as committed when the log is empty. The drain protocol is gone |
| Who looks for dead clients | Each frontend for the volumes that it has open, as 0.1.0 did: after a node's restart nobody has the volume open, and the dead guest blocks a delete | The controller asks the frontend that each record names |
| When to probe a TCP client without an ID | Before every first write: one delayed acknowledgement, up to 40 ms, for each connection, and a probe from before a long wait proves nothing | The handshake counts as a probe. Another follows only if another attachment may have held the role since |
| What one frontend is, for clients without an ID | The node's name: a new machine under a dead host's name would share the role with the old one's guests. The process: a restart would fence the job that reconnects last | The name and the disk id |
| A guest that restarts with its host | Wait for `writer_timeout`, which adds 3 s to every recovery from a power loss. Take the reboot as proof of death, which is wrong for a second machine with that name | Displace at once, and fence |
| How idle a writer must be to yield to its own ID | At once, as in the model: a second start with the same options would take the disk from a busy guest | 0.5 s without a write, while its frontend reports |

## What went wrong

- The first version refused a fenced client's request from the frontend's last config. In the simulator, a write right after
  `handover` returned overtook the status and got EPERM. Such a request now waits for one more status.
- The first version released a closed client's role with its writes in flight. That is safe, but they were then dropped, and an
  existing scenario expects the next handshake to wait for them.
- A full list of TCP fences had no way out. A handover that names a client makes it the writer, and the next displacement fences it
  again. `qvol volume unfence` is the operator's proof of death.
- A process's exit does not end its connection if it gave the socket to the kernel's NBD client. So a frontend never reports a
  client that is connected.
- Over TCP, a fenced guest that disconnected and returned at once met its old fence, in 2 of 8 runs with real processes. Its handshake
  now waits for that NBD_CMD_DISC to be committed.
- A delete that also fences the writer gave EPERM instead of EIO, in 4 of 6,000 seeds: the status with the fence arrived first.
- `qemu-img info` with a TCP guest's options has the guest's identity, and its NBD_CMD_DISC released the role: a second guest then wrote,
  and nobody was fenced. Such a request is now dropped if the writing connection stays open. Holding it until that connection
  closes was rejected, because it would end the role or a fence hours later. The model already lets any NBD_CMD_DISC be lost.
- A second frontend on the writer's machine proved the exit of a process whose socket lived on, while the writer's own node was
  paused, and the sole writer got EPERM for good. Accepting only the own frontend's proof would delay a successor by `writer_timeout`,
  so another's counts when it has a claim.
- That claim still took the role at each takeover, before the writer's frontend had reported, and a writer with an ID could go on reading. A new controller now
  waits for that report, and the frontend refuses a connection whose process has lost the role. A fence in the config would not do, since the same proof ends it.
- Ignoring a tool's NBD_CMD_DISC beside any earlier open connection, and not only the writing one, failed a scenario: that is also a dead guest's half-open
  connection beside its restart.
- After a reconnection through another node, the old connection's silence let a waiting client displace the live guest.
- A claim committed after an outage, when its closed connection was long forgotten. The next writer then fenced that address.
- `fio --numjobs=80` got EPERM, because only 64 clients could share the role. 0.1.0 had let the others write unrecorded.
- A later boot with the same disk still does not end a fence. A clone of a running machine looks the same, and the gain is one
  fence of 1,024 for each crash.

## Checking the scenarios

The `writer_role` scenarios need an interface that 0.1.0 lacks. So 19 rules were switched off one at a time instead. Three went
unnoticed at first: the writer generation on a write, and the floor after NBD_CMD_DISC and after a death. Each now fails a scenario.

## The kernel's client

Run once by hand, in a QEMU guest with Debian's 6.1 kernel, nbd-client 3.24 and a local cluster, on a Unix socket with two connections. It kept the role
against a waiting rival, through the kill of a replica's host and through a 6 s pause of its own node. With a rival during such a pause, its
reads and writes then failed with EPERM, and a new kernel client wrote at once.
