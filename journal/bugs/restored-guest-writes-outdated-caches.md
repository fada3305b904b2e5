# A guest with outdated memory can write

**Open.** Found by the model that designed the writer role.

**Symptom.** `virsh restore` of an image that is older than the volume succeeds, and the guest writes its outdated caches. An undeclared destination, a resumed source and a cloned host do the same.

**Cause.** Each is a new process with the current export name, while the role is free.

**No fix is possible in the server.** A cold start, and the first restore of a current image, send the same bytes from the same kind of process, and must be admitted. NBD carries nothing of the guest's memory.
Nor can the hook do it. libvirt calls none that can change the XML of an image as it is saved, so two images of one run have the same XML, and the `restore` hook gets only that XML.

**Test.** `migrated_disks.saved_image_is_older_than_volume`, an expected failure.
