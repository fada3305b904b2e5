# `join` did not renew etcd's files, and installed unusable ones

**Found by** a model-run reading of the operator's tools.

**Symptom.** A certificate outside the config's directory was installed once, and never renewed. A missing key was added beside another's certificate. `init` took a pair that no node can
use, and a path with `..` after its first part counted as inside.

**Cause.** [The fix for the system's CA bundle](join-replaces-shared-ca-file.md) could not tell its own files from others, and nothing parsed the files.

**Fix.** `join` marks the outside files that it creates with a comment line, and renews those. `init` and `join` check the resulting pair before they write anything.
Owner and mode were rejected as the mark, because an operator's own key needs the same.

**Test.** `join_renews_the_etcd_files_that_it_created_and_never_mixes_a_key_pair` in `crates/qvol/tests/deployment.rs`.

**Cost.** Outside files of 0.1.0 have no mark, and must be deleted once.
