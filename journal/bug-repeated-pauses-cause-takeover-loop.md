# Repeated pauses of 2 s cause a takeover loop

Found by an independent model-run test of the links. **Open: nothing was tried.** The case `overload.repeated_pauses_of_controller` is an expected failure.

A host with 8 guests pauses for 2 s, again and again. Its volumes fail over, return to it, and fail over again. No read was wrong, and no inspected wait exceeded 2.2 s.

| Peers | Takeovers in 60 s on c81fa59 | On 57e7f63 |
|---|---|---|
| 16 or 17 | 38, 35, 38, 24, 29, 46, 48 | 0, 40, 2, 0, 0, 0, 72 |
| 14, so never overloaded | 0, 0, 64, 72, 72, 9 | 16, 72 |

So the loop is older than the [overloaded mode](bug-fleet-collapses-when-short-of-cpu.md), which probably makes it more frequent. By reading, an idle lease gives a member no sample
of its controller's delay, and a deposed controller soon stops sending leases, so the failure timeout falls back to its minimum.

Left to try: no idle leases for volumes in use during the minute after a pause of over 1 s, and a sample from each idle lease.
