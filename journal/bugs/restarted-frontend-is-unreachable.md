# An idle guest lost its role after a restart of `qvol attach`

**Found by** the simulator. An unrelated draft shifted the timing of `an_idle_guest_keeps_the_role_while_it_has_not_reconnected_to_its_restarted_node`.
With other seeds, it failed in 44 of 3,200 runs without that draft, all with a crashed standalone frontend.

**Symptom.** On 10 real nodes, rivals wrote 6 s after the frontend's restart. All three displaced their idle QEMU, which then got EPERM.

**Cause.** The guest keeps its role while its frontend tells the controller that it runs. But no host can dial a frontend, and a restarted one does not know its former
volumes. It dialled its seeds, and then one more host every 2 s. Until the controller's turn, the guest counted as silent.

**Fix.** A frontend contacts all hosts as soon as it knows them, if there are at most 30. It used to have as many connections after a minute anyway.

**Tests.** `writer_role.idle_writers_after_frontend_restart` fails without the fix. The scenario is `a_restarted_frontend_is_reachable_for_the_controller_of_its_idle_guest`.
The first scenario now passes 9,600 of 9,600 runs.

**Cost.** A frontend's start dials up to 30 hosts. No format or message changed.

## Over 30 hosts

Dialling every host would multiply the handshakes of a restart storm. So a frontend stays connected to three rendezvous hosts, and a controller that gets no report from
its writer's frontend asks through them too. Hosts already relayed both messages, so the wire is unchanged. A small cluster keeps the dials at the start, because it can serve with all three down.

A relayed answer can arrive after its clients have reconnected, and would count them as absent. The controller therefore drops one while that frontend reports on another path.

**Tests.** `a_restarted_frontend_is_reachable_for_a_controller_among_over_30_hosts` was an expected failure.
`a_late_answer_through_a_rendezvous_host_changes_no_record_of_a_reconnected_client` covers the late answer.

**Cost.** Each frontend has three more connections, with one empty message every 2 s on each. While a writer's `qvol attach` is down or has no connection of it, its controller sends three messages a second,
and may dial three hosts. Guests on a node's own socket cost nothing. No fleet of 600 was run with this change.

**Limit.** With all three hosts down and no direct connection, the guest still counts as silent.
That is open: the expected failure `frontend_restarts.idle_writer_without_rendezvous_hosts`. A rival fenced the guest in 2 of 2 runs, and not in one with a rendezvous host up.

**Rejected,** by reasoning. Saving the volumes needs a writable directory that outlives the frontend. A broadcast at each start costs every host a message for every frontend.
