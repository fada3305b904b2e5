# A removed disk opened again after a rollback and a second upgrade

**Found by** the first test of a rollback to 011c162 after the disks' labels had gained ids.

**Symptom.** A removed disk that was still mounted and in the config was up again, and open to new replicas. No data was wrong.

**Cause.** 011c162 saves `disks.json` without the ids, and leaves the labels alone. A label with an id then looked like another disk than the removed one.

**Fix.** A removal in a table that an earlier release saved on this host applies to any disk with that slot, as it did in that release. A backup does not pass that on, since it may be another machine's.

**Cost.** One more optional field. The table's [version](formats-changed-without-version.md) shows which release saved it.

**Tests.** `upgrade/rolled_back_disks`, and `label_and_table_of_011c162_load_whole`, whose fixtures 011c162 wrote.
