# Beside a full member, another's crash blocked a volume whose controller lived

**Found by** a model-run analysis of the [open case](first-crash-beside-full-host-blocks-reads.md), in which the controller crashes too.

**Symptom.** With 20 writers on one host, a second host full and the third killed, 8 volumes served no write, and no read of the blocks in flight, until that host returned.

**Cause.** The full member refused the entries in flight, and a takeover followed. It had to recover them, because a successor cannot tell whether they were acknowledged.

**Fix.** Their own controller can tell. Once a needed full member refuses an entry, the controller's node takes over again, and cuts the log at the old controller's commit index.
The frontend repeats the writes, which then pass the usual check of space, or get `ENOSPC`. No message or format changed.

The cut is safe because the old controller ends in the same step, and only if the promises' newest config is of its epoch. No other controller has then committed anything, and no replica has applied more.
An entry that the full member has [accepted](crash-beside-two-full-members-blocks-volumes.md) is recovered as before, or it could be aborted forever.

**Check.** In a build that aborted on every eighth entry, 525 seeds with snapshots or rate limits made 353 aborts. 480 passed, and 45 stopped only at the check for takeovers without a fault.

**Cost.** While such entries need a full member, their controller claims progress for 2 s longer. A write that the takeovers' reserve would have stored now gets `ENOSPC`, like the next one.

**Tests.** The scenarios `full_disks::*abort*`.
