# A differencing VMDK file of VirtualBox imported without its parent

**Found by** an independent model-run review of the import's checks.

**Symptom.** The import exited with 0. Each block that only the parent held read as zeroes.

**Cause.** The check for a parent trusted `parentCID`. VirtualBox's `vmdkCreateDescriptor` sets that to `ffffffff`, and the parent is named in `ddb.uuid.parent`, which QEMU ignores.

**Fix.** The import reads the descriptor, embedded or not, and refuses a nonzero `ddb.uuid.parent` unless QEMU has opened a backing file. QEMU itself refuses a differencing VDI file.

**Test.** `foreign_images.virtualbox_images_without_their_parent`. Its files are QEMU's, with that key added: VirtualBox itself was not run.
