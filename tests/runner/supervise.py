"""Usage: supervise.py CPU_SECONDS_PATH TIMEOUT COMMAND...

Runs one job, and writes the CPU time of its processes. As the first process of a pid namespace, it
reaps the job's daemons and kills those that remain.
"""

import contextlib
import os
import resource
import signal
import subprocess
import sys
from pathlib import Path


def main() -> None:
    cpu_seconds_path, timeout, *command = sys.argv[1:]
    is_init = os.getpid() == 1
    if is_init:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        # As systemd sets it. With the default of 10, a node's notifications soon block.
        Path("/proc/sys/net/unix/max_dgram_qlen").write_text("512")
    job = subprocess.Popen(command)

    def kill_job(*_: object) -> None:
        print(f"timeout={timeout} s expired", flush=True)
        job.kill()

    signal.signal(signal.SIGALRM, kill_job)
    signal.alarm(int(timeout))
    while (child := os.wait())[0] != job.pid:
        pass
    signal.alarm(0)
    if is_init:
        with contextlib.suppress(ProcessLookupError, ChildProcessError):
            while True:
                os.kill(-1, signal.SIGKILL)
                os.wait()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    Path(cpu_seconds_path).write_text(str(usage.ru_utime + usage.ru_stime))
    sys.exit(os.waitstatus_to_exitcode(child[1]))


if __name__ == "__main__":
    main()
