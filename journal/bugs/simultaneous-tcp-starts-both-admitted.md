# Two simultaneous TCP starts at one address were both admitted

Suspected by an independent model-run test of the clients. Through two nodes, the second start reached the controller after the first was recorded, but before
that node had reported its connection as open. So it counted as the first one's reconnection.

A recorded connection that its live session still lists as a handshake now counts as open.

Test: the case `reconnections.simultaneous_starts_at_one_address`.
