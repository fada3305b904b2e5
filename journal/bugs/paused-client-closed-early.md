# A short outage closed a TCP client that had long been paused

**Found by** an independent model-run test of the clients.

**Symptom.** A client has left its replies unread for 30 s. An outage of 14 s then closes its connection, although the limit is 30 s.

**Cause.** The node restored `TCP_USER_TIMEOUT` once window probes went unanswered. Linux counts it from the first window probe, even if that was answered.

**Fix.** It stays off until the client's kernel has been quiet for 30 s.

**Test.** `paused_outages.paused_writer_survives_outage`.

**Cost.** Such a connection to a dead machine stays open for the documented 30 s. It counts as silent as early as before.
