# Leaks are collected in the background

**Problem.** After a lost bitmap or large leaks, a start read all maps before it served. At 3.5 MiB for each leaf, that is at least 10 GB of reads for 9 TB, and it kept a bitmap of the whole disk in memory.

| Option | Result |
|---|---|
| Two copies of `space` | Does not help with the blocks below a lost page of a map |
| Walk a frozen checkpoint's trees | Their pages could not be reused for the whole walk, which a full disk cannot afford |
| Walk the current trees, and apply each write-back's changes to the marks | Chosen. The trees may change between any two steps |

A group with a lost bitmap counts as wholly used, which is always safe. So the only state is the count of leaked blocks, and a restart just starts the pass again.
One pass marks 1.9 TiB in 60 MiB, so a larger disk reads its maps several times.

**Measured.** A start without `space` reads no more pages than a clean one, with a map of over 100 pages (`leaks` in `qvol-storage`). No large disk was measured.

**Left.** Leaks under 1/64 of the files stay. Until the first pass ends, a disk that lost all of `space` writes only to new regions, so it waits if the file system is full too.
