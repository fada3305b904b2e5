# Overwrites allocated new space on a full ext4, and then got ENOSPC

**Found by** an independent model-run test of the storage engine. With no fault, 1,063 of 1,600 overwrites of a thin volume failed on three full disks.

**Cause.** A write-back allocates the scattered blocks of a sparse extent on side A before it reads the table, so in vain for a block that lives on side B.
On a full disk every overwrite takes that path, large ones too. The wasted blocks used up the reserve, and the checkpoint could not grow.

**Fix.** Nothing is allocated ahead while space is short. First writes to a nearly full ext4 may be more scattered; that was not measured.

**Test.** `full_disks.overwrites_in_sparse_extents`. Without the fix, 1,023 of its 1,600 overwrites failed.
