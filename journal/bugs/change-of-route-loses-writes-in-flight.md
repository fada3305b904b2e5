# After a change of route, a guest sometimes waits 500 ms

**Found by** timing 40 cuts of a guest's node from both other members.

**Symptom.** Three of them stalled the guest for 518 to 552 ms, and the others for at most 304 ms. No data was lost.

**Cause.** If the member chose the relay first, its new connection was established before the node closed its own old one. The link then fell back on the new connection and was never reported as down, so the entries in flight waited for their retransmission timer.

**Fix.** A link whose sender is closed by a change of route is reported as down and up again. 60 cuts then took at most 352 ms, on a busier machine.

**Test.** `change_of_route_is_reported_although_the_peer_has_already_dialed_the_new_one`.
