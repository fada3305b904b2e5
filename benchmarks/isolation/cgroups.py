"""CPU cgroups of version 1 or 2, which stand in for systemd's slices."""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

VERSION_1_ROOT = Path("/sys/fs/cgroup/cpu")
DEFAULT_WEIGHT = 100


@contextmanager
def run_in_cgroup(name: str, pids: Iterable[int], weight: int | None) -> Iterator[None]:
    """Move the processes to a new cgroup with systemd's `CPUWeight`. None is `idle`."""
    is_version_1 = VERSION_1_ROOT.exists()
    root = VERSION_1_ROOT if is_version_1 else VERSION_1_ROOT.parent
    cgroup = root / f"qvol-isolation-{os.getpid()}-{name}"
    cgroup.mkdir()
    try:
        if weight is None:
            (cgroup / "cpu.idle").write_text("1")
        elif is_version_1:
            (cgroup / "cpu.shares").write_text(str(weight * 1024 // DEFAULT_WEIGHT))
        else:
            (cgroup / "cpu.weight").write_text(str(weight))
        for pid in pids:
            (cgroup / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        for line in (cgroup / "cgroup.procs").read_text().splitlines():
            (root / "cgroup.procs").write_text(line)
        cgroup.rmdir()
