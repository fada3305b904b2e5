# A dead replica was never rebuilt while its controller kept moving

**Found by** two independent model-run tests: of the replication core, and of the whole system under recorded load.

**Symptom.** Jobs used a volume from two hosts in turn, more often than `replace_delay`. Its dead third replica was never replaced, and status
gave an age of seconds, so the alert for a degraded volume never fired.

**Cause.** Only the controller's memory held the absence, and the controller follows the writer.

**Fix.** Leases carry each member's absence as a duration, replicas keep the last lease that reported progress, and their promises return it. The successor
continues from the newest one, and status takes its age from it. An outage without a majority adds nothing.

Each new controller waits a moment for every member's first reply, and with frequent takeovers those moments would add up to an absence of a healthy member. So
silence is passed on separately, and counts only beyond `failure_timeout`. A node starts no such replacement in its first 5 s, when it cannot tell a mass outage yet.

**Rejected.** A start time in the config compares two hosts' clocks. A duration there needs periodic config changes, each of which can fail an operator's command.

**Tests.** `an_absence_and_its_reported_age_outlive_the_controller` and `an_absence_outlives_restarts_of_the_other_members_in_turn`, in the simulator.

**Cost.** A wire change: one byte in a healthy volume's lease. The absence still starts again if both other members restart together.
