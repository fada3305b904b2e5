# `volume uri` printed a revoked ID, and `resize --domain` and an aborted move reported success

Found by independent model-run tests of the clients and of the operator's tools.

| Command | Cause | Fix |
|---|---|---|
| `volume uri` without a majority | An unknown guest ID counted as none | It reads the confirmed version. Guest formats fail without one, and JSON omits the guest's fields |
| `resize --domain` of a qcow2 disk | `blockresize` grew the image, so nothing reconnected, and the guest got ENOSPC | It refuses a disk that is not raw, before any change |
| An aborted move within a host | Only the hosts were compared | It compares the replica's disk |

Cost: `volume uri --id` waits up to 4 s for a majority, as it did without the id.

Tests: the cases `command_results.guest_options_without_majority`, `resize_of_disk_with_image_format` and `aborted_move_within_host`.
