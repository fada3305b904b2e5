# One suite for the bugs that real processes showed

Eleven independent model-run tests left about 130 scripts on eleven harnesses, with seven NBD clients among them. They became the cases of `tests/regressions`.

- **Isolation.** Each case has its own network, mount and pid namespaces. The kernel then removes its processes, mounts, loop devices and firewall rules, so the harness
  has almost no clean-up code. Only a frozen file system and a cgroup need any.
- **Files in memory.** On one shared disk, a case's syncs would decide its neighbours' timing. The cases that need a slow checkpoint write or slow punches stay on the disk.
- **The bug's reason.** A case fails with `check_promise` only where the product breaks the promise. A failed set-up is an error, even in an expected failure.
- **Races.** An expected failure that does not show is reported, and fails nothing. So a fix must remove its line by hand.
- **Left out.** The scripts' controls, and the second and third script of one bug. Several cases stop at the first violation, where the script went on to describe it.

On the program that the scripts were written for, the first run of 157 cases took 6.5 min on a busy 32-core machine, and 147 showed their bug. Of the other ten:

| Cases | Reason |
|---|---|
| `damage.short_read_error` | The port had dropped the reads after the error, which are the ones that hit the cache. Restored; it shows |
| `read_errors.table_error_on_last_copy.write` | All labelled blocks have one CRC32C, which hid the stale table entry. The old block now has another; it shows |
| `paths.dual_stack_names`, `paths.renumbered_hosts`, `rebuilds.short_resync_beside_rebuild` | Races, which showed in the second run |
| `full_disks.mapped_trim_without_data` | Not shown in 2 runs; its script showed in 1 of 2. It probably depends on the free space inside the data file |
| `rebuilds.target_with_short_pauses`, `rebuilds.target_with_packet_loss`, `stalls.slow_disk_in_only_majority.light_writers`, `atomic_blocks.unaligned_write_zeroes.killed_node` | Not shown in one run. Under the same load, the script of the first did not show either, and that of the second did |

An independent model-run rerun of the scripts found four ports weaker than their scripts. `rollbacks.rollback_while_holder_crashes` and `names.plain_name_without_store` rejected only the old label,
`read_errors.intermittent_errors_at_start` read one block, and `paths.renumbered_hosts` omitted two queries. They now check what the scripts did, and `drains.dead_host_beside_two_corrupt_copies`
adds an omitted trigger. Each showed its bug on 63c5d30, in one run.
