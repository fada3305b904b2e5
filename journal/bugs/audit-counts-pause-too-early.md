# The audit reported a read without a majority

**Found by** the audit's seed 308, job 1, at a load of 140 on 32 cores.

**Symptom.** In `lose_majority`, one read succeeded 1.9 ms after the second member was paused. It returned the newest write, and no later request succeeded.

**Cause.** The audit recorded the loss of the majority as soon as `kill` had returned. SIGSTOP stops a process only once the thread that takes it has run, and its other threads answer until then.

**Fix.** The audit waits until no thread of the process is running or sleeping. The checker is unchanged.

**Test.** `audit/tests/test_pauses.py`.
