# Each large WRITE_ZEROES of a TCP rival waited another 20 s for its EPERM

**Found by** an independent model-run test of the clients: two requests with NO_HOLE took 40 s.

**Cause.** A TCP connection submits such requests one at a time, and `writer_wait` counted from the submission.

**Fix.** After an EPERM, the node backdates the next request to its arrival. Failing all deferred requests at once would be simpler, but would refuse some before their 20 s.

**Tests.** `request_order.rival_sends_several_write_zeroes.tcp` and `rival_sends_staggered_write_zeroes` fail without the fix.

**Cost.** A pause of the node counts towards the wait of such a request.
