# A rival fences an idle guest after a restart of its frontend and then of the hosts

Found by an independent model-run test of the NBD clients.

**Symptom.** Among 10 hosts, `qvol attach` restarts, and then the volume's hosts, one by one. A rival's write succeeds,
and the idle guest gets EPERM. The same happens if the hosts are down at the frontend's start. 5 of 5 runs on faac96d,
and 2 of 2 on a0c45fb. It did not show with 3 hosts.

**Cause,** from reading the code. `contact_all_hosts` runs once for a host count. A lost link is dialed again only in
turn, after up to 2 s times the host count.

**Fix.** The controller also asks through the frontend's [rendezvous hosts](restarted-frontend-is-unreachable.md#over-30-hosts),
which the frontend dials again as soon as it loses them.

**Test.** `frontend_restarts.idle_writer_after_rolling_restart`.
