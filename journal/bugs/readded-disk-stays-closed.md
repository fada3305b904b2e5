# A disk that was added again stayed closed after the loss of the table of disks

**Found by** an independent model-run test of the fixes for removed disks.

**Symptom.** A disk was removed and added again, and the host then lost `disks.json`. The disk stayed `opening`.

**Cause.** An older backup, on another removed disk, was read first, and listed the disk as removed. The newer backup set its mode, but not its added path.

**Fix.** A newer backup that undoes a removal also supplies the path. It costs nothing.

**Test.** `storage/readded_disks`.
