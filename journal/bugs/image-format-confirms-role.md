# An unused destination with qcow2 or LUKS keeps the role

**Found by** an independent model-run test of the clients. It is open.

**Symptom.** A guest exits before its migration, and restarts while the destination still runs. It gets EPERM after `writer_wait`.

**Cause.** A destination's read past offset 0 shows that its guest has arrived. These formats read their metadata, and the guest's sector 0, at other offsets.
Such a read [now also counts](fence-inheritance-rule.md) if it precedes the source's exit, so the destination need not be starting just then.

**No fix was tried.** The server cannot tell those reads from a migrated guest's. Ignoring the first burst would let a second start fence a guest after a short migration.
So would ignoring the first 16 MiB, which `fence_inheritance.second_start_beside_migrated_unix_guest.migrated` reads.
The refusal loses nothing, and ends when the destination exits.

**Test.** `image_formats.guest_exits_while_destination_opens_image` and `fence_exemptions.luks_guest_restarts_beside_unused_destination`, expected failures.
The second passed before a63ead4.
