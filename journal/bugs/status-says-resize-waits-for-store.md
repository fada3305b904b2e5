# Status says that a resize waits for the store, and other false statements

**Found by** an independent model-run test that followed the manual.

**Symptom.** With the store down, status says "create, resize, delete and drain wait". A resize and a delete succeed at once, and a create and a drain fail after 8 s.

**Cause.** The text in `diagnosis.rs` does not match what the commands do.

**Fix.** It says that drains and creates of chosen names fail.

**Test.** `misleading_reports.resize_without_store`.

These were seen once or twice on 011c162, were not checked again, and have no test:

- Status first calls the host of a failed disk "slow, not dead", and the status page counts that disk's space as free.
- `recover --dry-run` prints another name than the real run creates.
- dpkg sorts the version `0.3.0-dev-1` after `0.3.0-1`, and the package lacks the changelog that `deploy.md` links.
- `attach-vms.md` runs `volume handover` on a hypervisor, which may have no admin certificate.

A clone's learner without its image also caused a false "repairing corrupt or outdated blocks" there. Two later attempts did not repeat that.
