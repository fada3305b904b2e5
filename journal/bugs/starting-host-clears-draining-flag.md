# A starting host cleared its draining flag, or revived a cancelled one (partly open)

**Found by** an independent model-run test of the operator's tools.

**Symptoms.** A drained host that started once without its disk and cache was no longer drained. A host that was drained while down admitted new volumes from its return until the moves had ended.

**Causes.** The first published a clear flag with a new version, which [its next start took for a cancellation](returning-host-undoes-drain-command.md). The drain asked the second to store its flag only between passes.

**Fixes.** Until a cache or a disk shows the flag, a host's record has the lowest version, and adopts the flag of a newer one. A pass ends when the absent host clears the flag in its record.

**Tests.** `failed_disk_drains.start_on_failed_disk` and `drain_versions.flag_after_return_during_move` fail without the fixes.

**Cost.** One more version of a host's record at its first start.

**Still open.** `drain_versions.cancel_while_host_is_down`, after a wipe of the store. A host that returns with a new address, or crashed before it published its flag, gives that flag a version above the cancellation's. The flag needs its own version on the wire and on disk, which was not tried.
