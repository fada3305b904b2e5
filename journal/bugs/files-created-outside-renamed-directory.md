# A node created files outside its renamed or unmounted directory

**Found by** a model's reading of the storage engine, while fixing [a moved directory's loss](documented-stop-leaves-node-running.md).

**Symptom.** Three running nodes' directories were lazily unmounted, or renamed and replaced by empty ones. After a restart on the originals, a volume
that was written meanwhile did not answer.

**Cause.** The WAL and the checkpoints stay open, but replicas' files were opened by path, and so created in the empty directory.

**Fix.** `openat` and `unlinkat` on the descriptor that holds the directory's lock.

**Test.** `moved_directories.path_names_empty_directory` fails without the fix.
