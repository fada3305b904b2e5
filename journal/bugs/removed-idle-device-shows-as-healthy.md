# An idle raw device that had dropped off the bus showed as healthy

**Found by** an independent model-run test of the storage engine.

**Symptom.** The config named the device by a link, which udev deletes. Status reported nothing for over 60 s.

**Cause.** The idle probe resolved the path each time. Without the link it got ENOENT, which is no failure of a disk.

**Fix.** The probe resolves the link once, when the disk opens. That costs nothing.

**Test.** `removed_devices.removal_of_idle_device`.
