# One writer, with declared migrations

**Problem.** NBD does not say whether a second client with a guest's ID is its migration's destination, its restart or a zombie. Up to 0.2.0 the controller
inferred it from silence, idleness, QEMU's command line and TCP probes. Each wrong inference got a special case: provisional roles, four kinds of fence,
exemptions, lost targets, missed writers. That release listed 45 known issues in this area, ten of which lost data, and each fix had opened another.

**Options.**

| Option | Result |
|---|---|
| One generation in the export name that must match, as in Crucible | libvirt's persistent XML keeps an older name after a migration, so autostart fails (`OnlyLatestSuffixStarts`) |
| A lock that passes at each write, as in Ceph RBD | Does not stop a second start |
| Migration with identical options, where the second client is the destination | A second start looks the same, and writes with outdated memory (`SecondClientIsSuccessor`) |
| A handover replaces the ID, and a declared migration adds a suffix | Chosen. A libvirt hook makes the declaration |

The rules of `docs/writer.md` were first checked in an exhaustive model of two hosts: up to 81 million states with three processes, and 8.7 million with four. Nineteen weaker
variants each have a counterexample. Those are the scenarios in `weaker_rules.rs`, and the swarm checks the model's invariants (`fencing.rs`).

**What the implementation decided.**

- *The rules are pure functions of the config's state* (`protocol/writer/rules.rs`). `migrate` runs the same function on the config that it has read, so it needs no reply but the outcome.
- *Number first, then admission.* If one request did both, a repeated report would record a second number while the frontend used the first.
- *The controller keeps the last write's number in memory,* and commits it only with a change of group. A takeover assumes a write, which costs a waiting TCP connection one reconnection.
- *A refusal needs an answer to a check that was sent 250 ms after the request.* An earlier answer can show a guest whose close its frontend has yet to see.
- *A tool's number waits for its reader record.* Gating the first read at the frontend has a race: the frontend can still see a record whose removal is proposed. Reports have a sequence
  number for the same reason. The cost is two config commits for a tool that is alone on its frontend, and a command that races with them is retried.
- *Beyond 32 tool readers the config only notes that there were more,* and a delete then needs `--force`. Every status carries the records, so they cannot grow with the readers. Recording the
  next reader when one leaves, as 0.2.0 did, misses one whose node is silent.
- *A process may take its role to another frontend* once the first reports no connection of it. The model ties a process to one frontend. Without this, a failover between two sockets of
  one host would need a handover, which fences that very process. The late-write rule covers the move.
- *A recovered volume needs no flag that demands its id in the export name.* Its new name contains the id.

**Wrong guesses.**

- Ending a guest whose first handshake was never answered would spare a TCP guest a handover. But the frontend's config may be too old to show that it is a running guest's reconnection.
- `NBD_CMD_DISC` on any later number seemed safe for a Unix process, whose socket can be renumbered. A refused reconnection also has a later number, and would end a zombie's fence.
- 0.2.0 stored `NAME@ID` and `NAME:VOLUME_ID@ID` over TCP alike. Converting both to guests would let a handover drop a tool's fence, and lock a `NAME@ID` writer out.
  Converting both to tools would let a guest that has only read start with outdated memory. So each record gets the kind that is stricter for it.
- `NBD_CMD_DISC` on any later number also seemed safe for `NAME@ID`, whose reconnection is not recorded until it writes. But `qemu-img info` with the same name has such a number. It released
  the role of the connected writer, so a handover fenced nobody, and that writer then replaced its successor's data. The first fix trusted the recorded frontend to tell the two apart. It cannot after its restart,
  because an idle QEMU reconnects only for a request, and a plain TCP writer lost its role in the same way. So only a connection that has written releases such a role.
  A tool that reconnects and writes no more keeps the role, which is the safe error.
- One record stands for all plain readers of a session, and names one of them. That one's exit ended the record, if the controller's check was answered while the session's reports were lost or had
  not found a new controller. A delete then succeeded under the others. The answer now says whether any plain tool is connected.
- The model gives a process one connection. QEMU opens a second when its disk is plugged in twice, and that becomes the recorded one. Its `NBD_CMD_DISC` ended the guest, whose first
  connection then got EPERM. A process now ends only with its last connection, as a plain tool always did.
- The conversion took 0.2.0's writer for the running guest. But 0.2.0 kept a writer through its host's reboot until the next write, so the upgrade fenced a restarted guest that had only read,
  and then admitted a second start. Two boots of one frontend cannot both run, so that reader becomes the successor, whichever of the two is the dead one. A reader on another frontend has the
  same record as a second start beside an idle guest. As a successor it would displace that guest with outdated memory, so it stays fenced, and the upgrade has a step for it.
- A process that sent `NBD_CMD_DISC` on its recorded connection first, and then on an older one, kept the role: the first was cancelled, and the second named no record. The older connection now inherits the number.
  Holding the first departure until no connection is left would be wrong, because a lost connection would then end a guest that is reconnecting.
- A TCP guest was refused after its frontend's crash, because the old session's report counted for 750 ms while the new start's answer made the refusal final. An answer that contradicts the report now ends no wait.
