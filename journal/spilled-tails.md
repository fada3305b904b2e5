# A checkpoint spills long tails to the data files

**Problem.** A checkpoint embedded the data of all uncommitted entries, up to 4 MiB for each replica, twice. So it [could outgrow its file](bugs/mapped-checkpoint-outgrew-its-reserve.md), and a full disk with
the default WAL refused overwrites beyond about 48 replicas.

| Option | Result |
|---|---|
| Reserve the worst case | 8 GiB for 1,000 replicas |
| Give each tail's entry an address, as a large write has | Its commit would move the block, and scatter sequential data |
| Copy the data to free blocks that only this checkpoint refers to | Chosen. The commit still overwrites in place |

A checkpoint embeds up to 1 MiB, which saves a write in the usual case. With 12 MiB of tails, it measured under 1.06 MiB. Admission counts the tails that exist, and not 4 MiB for each replica.

**What failed.** The first version let a full disk embed only its reserved space, and answered `NoSpace` beyond that. Deep overwrites then stalled in `overwrites_in_sparse_extents`, because each refusal dropped an entry.
Two things were missing from the count: the previous checkpoint's spill, which the next one releases, and the file system's free space. Where a checkpoint will make room, the answer is now `Busy`.

**Left.** If another program takes that free space while the tails need it, the checkpoint waits.

**Tests.** `spilled_tails` and `mapped_space` in `qvol-storage`, and `full_disks.mapped_overwrite_beside_many_replicas.default_wal`, with 1,000 replicas.
`checkpoint_with_long_tails_fits_after_another_program_fills_the_file_system` now waits for credit before each entry, as a shard does, because credit is withheld while the files' growth is late.
Its earlier form, which ignores the credit, has 12 MiB of tails and no file to hold them, and checks that the checkpoint waits. Both check that the tails are whole once there is space.
