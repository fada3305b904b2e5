# A clone had the data of an earlier, deleted snapshot

**Found by** an independent model-run test of the admin API.

**Symptom.** Two snapshots were created in turn through `/commands`, with the same command id. A clone of the second read the first one's data.

**Cause.** A snapshot's id was its command's, and images and backups take that id for the content. Only the live snapshots were checked for a repeat.

**Fix.** The node that takes the request derives the id from the command's id, the volume and the expected version. It travels in a new field, so a node of an earlier release, which sends none, still finds its snapshot.

**Cost.** A command line of 011c162 that asks an upgraded node creates the snapshot, and reports it as superseded. That also fails its imports, so upgrade an admin machine before the hosts.

**Test.** `reused_command_ids.clone_of_second_snapshot`.
