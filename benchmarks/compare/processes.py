"""Runs commands and servers, and reads their CPU time."""

import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

MIB = 1 << 20
POLL_SECONDS = 0.25
COMMAND_TIMEOUT_SECONDS = 300
START_TIMEOUT_SECONDS = 90


class BenchmarkError(Exception):
    """A system failed, so its figures do not count."""


def run_main(main: Callable[[], int]) -> None:
    """Exit with the status of `main`, or with its error in one message."""
    # SIGTERM, like Ctrl-C, must stop the servers and remove their data.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")


def build_environment(overrides: Mapping[str, str] | None) -> dict[str, str]:
    # Root's node would pin its directory, which then could not be removed.
    return {**os.environ, "QVOL_REQUIRE_PIN": "false", **(overrides or {})}


def run_command(
    *command: object,
    environment: Mapping[str, str] | None = None,
    timeout_seconds: float = COMMAND_TIMEOUT_SECONDS,
    should_stop: Callable[[], bool] = lambda: False,
) -> str:
    """Return the standard output of a command that must succeed.

    Once the polled `should_stop` is true, the command gets SIGTERM and may fail.
    """
    words = [str(word) for word in command]
    deadline, is_stopped = time.monotonic() + timeout_seconds, False
    try:
        process = subprocess.Popen(
            words,
            env=build_environment(environment),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
    except OSError as error:
        raise BenchmarkError(f"cannot run {words[0]}: {error}") from error
    with process:
        try:
            while True:
                try:
                    stdout, stderr = process.communicate(timeout=POLL_SECONDS)
                    break
                except subprocess.TimeoutExpired as error:
                    if time.monotonic() > deadline:
                        message = f"{words[0]} did not end in {timeout_seconds} s"
                        raise BenchmarkError(message) from error
                if not is_stopped and should_stop():
                    process.send_signal(signal.SIGTERM)
                    is_stopped = True
        finally:
            process.kill()
    if process.returncode != 0 and not is_stopped:
        summary = f"{words[0]} exited with status {process.returncode}"
        output = (stdout + stderr)[-2000:]
        raise BenchmarkError(f"{summary}\n{' '.join(words)[:500]}\n{output}")
    return stdout


@contextmanager
def run_server(
    log_path: Path, *command: object, environment: Mapping[str, str] | None = None
) -> Iterator[int]:
    """Yield the pid of a server, and kill it afterwards."""
    with log_path.open("w") as log:
        process = subprocess.Popen(
            [str(word) for word in command],
            env=build_environment(environment),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
    try:
        yield process.pid
    except BenchmarkError as error:
        if process.poll() is not None:
            log_end = log_path.read_text(errors="replace")[-2000:]
            raise BenchmarkError(f"{error}\n{command[0]} exited:\n{log_end}") from error
        raise
    finally:
        process.kill()
        process.wait()


def wait_until(description: str, is_met: Callable[[], bool]) -> None:
    """Poll `is_met`. A BenchmarkError from it counts as false until the timeout."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    last_error = ""
    while time.monotonic() < deadline:
        try:
            if is_met():
                return
        except BenchmarkError as error:
            last_error = f": {error}"
        time.sleep(0.1)
    raise BenchmarkError(f"timeout while waiting until {description}{last_error}")


def fetch_url(url: str) -> str:
    try:
        with build_opener(ProxyHandler({})).open(url, timeout=30) as response:
            return str(response.read().decode())
    except OSError as error:
        raise BenchmarkError(f"cannot fetch {url}: {error}") from error


def find_free_port() -> int:
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return int(listener.getsockname()[1])


def read_cpu_seconds(pids: Iterable[int]) -> float:
    """Return the user and system time of all threads, io_uring workers included."""
    ticks = 0
    for pid in pids:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError as error:
            raise BenchmarkError(f"the server with pid {pid} has exited") from error
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def read_machine_cpu_seconds() -> float:
    """Return the busy time of all cores, which includes kernel threads and clients."""
    fields = Path("/proc/stat").read_text().split()[1:8]
    user, nice, system, _idle, _iowait, irq, softirq = map(int, fields)
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def wait_for_idle(pids: list[int]) -> None:
    """Let servers finish deferred work, so that it counts toward the run that caused it."""
    interval_seconds, idle_core_fraction = 0.2, 0.15
    for _ in range(15):
        start = read_cpu_seconds(pids)
        time.sleep(interval_seconds)
        if read_cpu_seconds(pids) - start < interval_seconds * idle_core_fraction:
            return
