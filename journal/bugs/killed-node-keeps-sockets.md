# A killed node with a hung disk kept its guests' sockets

**Found by** an independent model-run review. After SIGKILL, a guest waited on its open connection for as long as the disk hung, and no successor could bind the ports.

**Cause.** A thread in uninterruptible I/O keeps the process's descriptor table.

**Fix.** The node starts a child with `clone(CLONE_FILES)`, which waits for `PR_SET_PDEATHSIG`. That signal comes when the node's main thread dies, whatever the
others do. The child then closes every socket in the shared table. It leaves the files, so the data directory stays locked, and the successor serves without its disk.
It does not call `shutdown`, which would also end systemd's listener.

**Rejected, by reading.**

| Option | Why not |
|---|---|
| `unshare(CLONE_FILES)` in each disk thread | A shard shares its epoll descriptor, wakers and connections with the gateway as plain numbers |
| The successor takes the sockets with `pidfd_getfd` | It needs the right to trace its predecessor |
| A child only while the disk counts as hung | That takes 5 s to notice |

**Test.** `hosts.killed_node_with_hung_disk.node` fails without the fix.

**Still open.** A SIGKILL that also reaches the child: `hosts.killed_node_with_hung_disk.with_child` is an expected failure. That needs a process for each disk.
Guests also [stalled under systemd](hung-disk-stalls-restart-under-systemd.md).

**Cost.** One idle process for each node. After any kill, the node's descriptors stay open until the child has run.
