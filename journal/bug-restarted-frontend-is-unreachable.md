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

**Not fixed.** In a larger fleet, dialling every host would multiply the handshakes of a restart storm, so nothing changes there. It needs a relayed question, which changes the wire,
or a frontend that saves its volumes. Neither was tried. The expected failure is `a_restarted_frontend_is_reachable_for_a_controller_among_over_30_hosts`.
