# Three stored formats gained fields, and kept their versions

**Found by** a model-run review of the rule that a change of a stored format raises its version.

**Symptom.** Nothing said which release had written a disk's label, `disks.json` or an intent. A start inferred it from an unrelated field, and a node would have run a later release's intent without
its new fields. No fixture had a whole data directory of 011c162.

**Cause.** These records shared the directory's or the catalog's version. 011c162 refuses a higher one, which would end the rolling upgrade and its rollback.

**Fix.** Each record has its own version, in a field that 011c162 ignores. A node leaves an intent of a later version pending, and says so.

| Other format | Since 011c162 |
|---|---|
| WAL, checkpoints, maps, raw devices, the replicas' records (the node's has a version too), the catalog's cache and other keys | Unchanged, by their sources and golden bytes |
| A marker's `.created` file, the saved boot ids | New files, which 011c162 ignores |
| Exports | New labels. A file with an unknown one is refused, and both earlier formats have fixtures |
| The state of a reload | Optional fields. It is never stored, and both binaries must name the same version |

**Tests.** `data_of_commit_011c162_is_readable_and_writable`, whose fixture 011c162 wrote, `intent_runs_only_up_to_the_known_format_version`, and `upgrade/rolled_back_disks`.
