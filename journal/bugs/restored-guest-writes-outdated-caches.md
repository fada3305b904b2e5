# A guest with outdated memory can write

**Open.** Found by the model that designed the writer role.

**Symptom.** `virsh restore` of an image that is older than the volume succeeds, and the guest writes its outdated caches. An undeclared destination, a resumed source and a cloned host do the same.

**Cause.** Each is a new process with the current export name, while the role is free.

**No fix is possible in the server.** A cold start, and the first restore of a current image, send the same bytes from the same kind of process, and must be admitted. NBD carries nothing of the guest's memory.
The same holds for the other three. A resumed source sends what the source of an aborted migration does, a clone what its host does after a reboot, and an undeclared destination what a restore does.

**The hook could refuse some images, but not all.** libvirt calls none that can change the XML of a cold start or of an image as it is saved. So the images of two cold starts have the same XML, and the `restore` hook gets only that XML.
That does not cover the second restore of one image, which the test runs: the `restore` hook could issue a new suffix, and refuse an image once a later suffix has written.
That was not built. It needs the last writer's name in the volume's config, and so a feature level. It must count writes and not handshakes, or a failed restore makes the only image unusable.
And it needs an override, because an old image is right after a `snapshot revert` to the same moment.

**Test.** `migrated_disks.saved_image_is_older_than_volume`, an expected failure.
