# Restarted members waited for a host that never stood for election

- **Found by** an independent model-run test of the core, in the change that elects once after a restart. 011c162 does not have it.
- **Symptom.** A volume's three hosts restarted after 7 s, and were short of CPU. The guest's host stayed up. A blocked write ended 8 s after their return, and a later client's 14 s after it.
- **Cause.** The members wait for the host of the last controller. That stood only if an earlier process had run the controller, not if the controller had resigned. Its first query also restarted the members' 8 s.
- **Fix.** It stands whenever it ran the last controller and has none now. The 8 s count from the disk's opening.
- **Tests.** `deferred_elections.*`, and `guests_host_stands_again_after_its_controller_has_resigned` in the simulator.
- **Cost.** In a storm, a guest's host that asks late gets less of a head start, so a volume may elect twice.
