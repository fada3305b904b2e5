"""Programs, child processes and threads. A case's working directory is that of its logs."""

import contextlib
import os
import subprocess
import tempfile
import threading
from pathlib import Path

cleanup_stack = contextlib.ExitStack()
# Root's nodes would pin their directories, which the cases move and delete.
os.environ["QVOL_REQUIRE_PIN"] = "false"


def get_program(variable="QVOL"):
    """QVOL is the program under test, and QVOL_QEMU qemu-system-x86_64.

    QVOL_OLD is release 0.1.0, QVOL_0_2_0 release 0.2.0, and QVOL_63C5D30 a commit between them.
    """
    assert os.environ.get(variable), f"{variable} is not set"
    return os.environ[variable]


def create_directory():
    return Path(tempfile.mkdtemp(prefix=""))


def run_command(*arguments, check=True, timeout=120, **options):
    """The result has stdout and stderr as `text`. After `timeout`, its `returncode` is None."""
    arguments = [str(argument) for argument in arguments]
    try:
        result = subprocess.run(
            arguments,
            check=False,
            capture_output=True,
            text=True,
            timeout=timeout,
            **options,
        )
    except subprocess.TimeoutExpired as error:
        outputs = ((output or b"").decode() for output in (error.stdout, error.stderr))
        result = subprocess.CompletedProcess(arguments, None, *outputs)
    result.text = (result.stdout + result.stderr).strip()
    assert not check or result.returncode == 0, (
        f"{arguments} ended with returncode={result.returncode}: {result.text}"
    )
    return result


def start_process(*arguments, log_name=None, **options):
    if log_name:
        with open(f"{log_name}.log", "a") as log:
            return start_process(*arguments, stdout=log, stderr=log, **options)
    return subprocess.Popen([str(argument) for argument in arguments], **options)


def read_log(log_name):
    path = Path(f"{log_name}.log")
    return path.read_text(errors="replace") if path.exists() else ""


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def read_process_status(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {key: value.split() for key, value in (line.split(":", 1) for line in lines)}


def is_running(pid):
    """The main thread can be a zombie while other threads still hold files and ports."""
    try:
        status = read_process_status(pid)
    except OSError:
        return False
    return status["State"][0] not in "ZX" or int(status["Threads"][0]) > 1


def list_children(pid):
    try:
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return []


def is_closer_with_sockets(pid):
    """A killed node's `socket-closer` holds that node's sockets until it has run."""
    directory = Path(f"/proc/{pid}")
    try:
        return (directory / "comm").read_text() == "socket-closer\n" and any(
            os.readlink(it).startswith("socket:") for it in directory.glob("fd/*")
        )
    except OSError:
        return False


def get_resident_mib(pid):
    return int(read_process_status(pid)["VmRSS"][0]) // 1024


def build_injection_prefix(path, system_call, call_numbers):
    """Returns a command prefix that fails each thread's `call_numbers` on `path` with EIO."""
    prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "strace.log", "-P", path]
    injection = f"inject={system_call}:error=EIO:when={call_numbers}"
    return [*prefix, "-e", f"trace={system_call}", "-e", injection]
