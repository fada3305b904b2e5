# Less work in a restart of the whole fleet

## Problem

600 nodes that start at one instant on 32 cores need over 20 s until every volume is writable, against a target of 10 s. [The profile](one-machine-fleet.md#all-nodes-at-one-instant) shows
searches, repeated failovers and handovers. Since then, each plain name also needs a [check](name-owners.md#every-plain-name-is-checked), which is a broadcast.

## Experiment

One build had all of these. All but the first applied to a host that is overloaded in its first 30 s. Their separate gains were not measured.

| Change | Kept |
|---|---|
| Broadcasts are postcard instead of CBOR with field names | Yes |
| A search for a volume starts 6 s later | Yes |
| A name check starts while the volume elects its controller | Yes |
| A route's nodes are asked every 800 ms instead of 250 ms | No |
| Candidates start 1.5 s apart instead of 150 ms, and a promise gets 2 s more | No |
| No handover after a failover for 30 s instead of 10 s | No |

`storm.py --at-once`, three alternating runs on an idle VM with 32 cores, ended after the first verification. The counts include the 9,000 handovers of the first load.

| | 5105b39 | All six, and the name checks |
|---|---|---|
| Time to writable: maximum | 23.4, 22.4, 23.7 s | 26.3, 20.2, 19.2 s |
| p99 | 21.1, 18.7, 17.9 s | 19.0, 17.2, 15.3 s |
| Median | 14.1, 12.3, 11.8 s | 13.8, 12.3, 11.9 s |
| Longest stall after the first write | 0.9, 0.6, 0.5 s | 10.2, 4.1, 6.4 s |
| Healthy after | 28.4, 27.5, 26.0 s | 38.5, 30.3, 30.3 s |
| Failovers | 12,826, 12,370, 12,148 | 11,713, 11,876, 11,686 |
| Handovers | 22,081, 21,370, 20,803 | 19,864, 20,068, 19,739 |

With 50 nodes on three cores of a busy machine, the 750 volumes had 770 to 799 failovers instead of 948 to 1,076. The maximum was 5.8, 5.2 and 4.3 s against 4.3, 4.4 and 5.9 s.

## What failed

- **The median did not move**, and the stalls grew. The likely cause is that all handovers then came together, and that a failed one waited for the longer candidacy. That was not traced, and the three changes were dropped.
  The median node uses 1.2 s of CPU until all is healthy, and 10 s leave it 0.53 s, so timing alone cannot reach the target. The 50-node profile is flat: no function has over 3%.
- **The name checks broke the script.** An overloaded host held each broadcast for 0.9 s, so a plain handshake took 4 s, and the 3 s of load before the kill completed no request in any run.
  That left nothing to verify, so these runs did not verify the data. Outside a restart, checks are now forwarded after 0.1 s whatever the load.

## The kept combination

A broadcast now says whether a handshake waits only for it, so a relay's own age no longer slows a check. An early check starts from the cached listing, and is renewed until its volume serves.
`storm.py` kills the nodes only once the load has logged as much as the first one, and fails if a log lacks a volume. Both commits ran with that script, as above.

| | 5105b39 | c427b472 |
|---|---|---|
| Time to writable: maximum | 27.4, 21.8, 22.9 s | 25.0, 25.7, 22.0 s |
| p99 | 23.8, 18.2, 21.1 s | 23.8, 22.3, 19.1 s |
| Median | 14.1, 12.2, 13.1 s | 17.2, 16.6, 14.0 s |
| Longest stall after the first write | 0.7, 0.4, 3.5 s | 0.6, 1.0, 0.4 s |
| From the start of the load, with the store down, until the kill | 6.1, 5.7, 5.4 s | 23.0, 20.0, 19.5 s |
| Verified blocks | 47,821, 47,947, 47,861 | 49,678, none, 47,733 |
| The whole run | 105, 81, 92 s | 190, over 190, 149 s |

A timeout of 190 s ended the second run during its verification. The maximum and the stalls are as before, but **opening 9,000 plain names is much slower**, and the median is worse.
The cause was not traced. One suspect is that a lookup polls its volume's hosts for as long as it waits for a check, which adds to the overload. A result that expires after 1 s is then broadcast again.

Not tried: a guest's node that takes its volumes over at its start, which would save the second takeover and its connections.
