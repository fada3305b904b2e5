"""QEMU's programs as clients."""

import json
import re
import select
import socket
import subprocess
import time

from .processes import create_directory, get_program, read_log, start_process
from .verdicts import require_condition, wait_until


class Qemu:
    """A virtual machine without a guest system. The monitor's qemu-io command issues its I/O."""

    def __init__(self, disk_arguments, extra_arguments=("-S",)):
        directory, self.disk_arguments = create_directory(), disk_arguments
        self.log_name = f"qemu-{directory.name}"
        device = next(argument for argument in disk_arguments if "werror=" in argument)
        device_id = re.search(r"\bid=([^,]+)", device)[1]
        self.device_path = f"/machine/peripheral/{device_id}/virtio-backend"
        command = [
            "stdbuf",
            "-oL",
            get_program("QVOL_QEMU"),
            "-nodefaults",
            "-display",
            "none",
            "-m",
            "32",
        ]
        command += [
            "-qmp",
            f"unix:{directory}/qmp,server=on,wait=off",
            *disk_arguments,
            *extra_arguments,
        ]
        # A firmware of only HLT instructions sends no request of its own.
        (directory / "firmware").write_bytes(b"\xf4" * 65536)
        command += ["-bios", directory / "firmware"]
        self.process = start_process(*command, log_name=self.log_name)
        self.socket = socket.socket(socket.AF_UNIX)
        require_condition(
            lambda: self.socket.connect_ex(f"{directory}/qmp") == 0,
            20,
            "QEMU's monitor",
            0.05,
        )
        self.socket.settimeout(60)
        self.reader = self.socket.makefile("r")
        self.execute_command("qmp_capabilities")

    def execute_command(self, command, **arguments):
        self.socket.sendall(
            json.dumps({"execute": command, "arguments": arguments}).encode()
        )
        for message in map(json.loads, self.reader):
            assert "error" not in message, f"{command} failed: {message}"
            if "return" in message:
                return message["return"]
        raise RuntimeError(f"QEMU exited: {read_log(self.log_name)}")

    def start_io(self, command):
        self.output_offset = len(read_log(self.log_name))
        line = f'qemu-io -d {self.device_path} "{command}"'
        error = self.execute_command("human-monitor-command", **{"command-line": line})
        assert not error, f"{line}: {error}"

    def wait_for_io(self, timeout):
        """Returns the first line of the output of the last `start_io`, or "timeout"."""
        output = wait_until(
            lambda: read_log(self.log_name)[self.output_offset :], timeout, 0.01
        )
        if output.startswith(("wrote", "read ")) and "failed" not in output:
            # A line of statistics follows, which must not count as the next command's output.
            wait_until(
                lambda: "ops/sec" in read_log(self.log_name)[self.output_offset :],
                5,
                0.01,
            )
        return output.splitlines()[0] if output else "timeout"

    def run_io(self, command, timeout=30):
        self.start_io(command)
        return self.wait_for_io(timeout)

    def complete_io(self, command):
        output = self.run_io(command)
        assert is_successful(output), f"{command}: {output}"

    def quit_process(self):
        self.process.terminate()
        self.process.wait(30)

    def kill_process(self):
        self.process.kill()
        self.process.wait()


def is_successful(output):
    return bool(re.match(r"(wrote|read|discard) \d", output))


class QemuIo:
    """An interactive qemu-io on the -blockdev value among `disk_arguments`."""

    def __init__(self, disk_arguments):
        self.disk_arguments = disk_arguments
        pipes = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "stderr": subprocess.STDOUT,
        }
        self.process = start_process(
            "qemu-io", "--image-opts", disk_arguments[1], bufsize=0, **pipes
        )
        assert self.read_output(35) != "timeout"

    def read_output(self, timeout):
        """Returns the first line before the next prompt, or "timeout"."""
        output, deadline = b"", time.monotonic() + timeout
        while not output.endswith(b"qemu-io> "):
            if not select.select(
                [self.process.stdout], [], [], max(0, deadline - time.monotonic())
            )[0]:
                return "timeout"
            chunk = self.process.stdout.read(4096)
            assert chunk, f"qemu-io exited: {output}"
            output += chunk
        return output.decode().splitlines()[0]

    def run_io(self, command, timeout=30):
        """Takes the commands of `Qemu.run_io` too, and waits for their reply."""
        self.process.stdin.write(command.removeprefix("aio_").encode() + b"\n")
        return self.read_output(timeout)

    def quit_process(self):
        self.process.stdin.close()
        self.process.wait(30)

    def kill_process(self):
        self.process.kill()
        self.process.wait()
