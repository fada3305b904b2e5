# A late hello makes a restarted node its own duplicate

Found by an independent model-run test of liveness, through a delaying proxy. The only process was refused, and served as a frontend until its next restart.

Both processes had the disk's birth time, so their random incarnations decided. The hello now carries the process's start time, which breaks the tie. That needs wire
version 3. A wall clock that steps back across the restart can still rank them wrongly.

Tests: `late_hello_of_a_former_process_does_not_make_its_successor_a_duplicate`, and the case `hosts.late_hello_of_killed_process`.
