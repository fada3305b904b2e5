# A killed node with a hung disk keeps its guests' sockets

A documented limit, shown by an independent model-run review. **Open: no fix was built.** The case `hosts.killed_node_with_hung_disk` is an expected failure.

A thread in uninterruptible I/O keeps the process's descriptor table, so after SIGKILL its sockets stay open and no successor can bind them. SIGTERM closes them.

Left to try: `unshare(CLONE_FILES)` in every thread that touches the disk, which worked in the reviewer's small C program. But a shard's thread shares its epoll descriptor,
wakers and connections with the gateway as plain numbers, so each would have to travel by SCM_RIGHTS. The alternative is a process for each disk.
