# Writes wait over 10 s beside a full host and repeated failures (open)

**Found by** two independent model-run tests of full disks, in six of seven recorded runs of one.

**Symptom.** With deep queues beside a full host, and kills, pauses and cuts of another in quick succession, writes waited 11 to 23 s. The one that was traced spanned four short failures. No write was lost.

**Cause.** Unknown. No run had a control. A write's wait for space may start again with each takeover.

**Test.** None: no case with a single fault shows it.
