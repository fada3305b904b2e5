"""Registers cases, and tells a bug from a failed set-up."""

import dataclasses
import functools
import time
from collections.abc import Callable


class BugShown(Exception):
    """The product broke the promise that the case is about."""


class Skipped(Exception):
    """A fault that is a race missed its window. A missing prerequisite is a failure instead."""


@dataclasses.dataclass
class Case:
    subsystem: str
    name: str
    function: Callable
    timeout: int
    core_count: int
    needs_disk: bool


CASES: dict[str, Case] = {}


def register_case(*variants, timeout=240, core_count=1, needs_disk=False):
    """Registers a function as MODULE.FUNCTION, or for each variant as MODULE.FUNCTION.VARIANT.

    A case's files are in memory unless it `needs_disk`, so that cases do not slow each other.
    """

    def register_function(function):
        for arguments in [(variant,) for variant in variants] or [()]:
            *_, subsystem, module = function.__module__.split(".")
            name = ".".join([module, function.__name__, *arguments])
            bound_function = functools.partial(function, *arguments)
            assert name not in CASES, f"two cases are named {name}"
            CASES[name] = Case(
                subsystem, name, bound_function, timeout, core_count, needs_disk
            )
        return function

    return register_function


def check_promise(is_kept, message):
    """Only a failure of this check counts as the expected failure of a known bug."""
    if not is_kept:
        raise BugShown(message)
    log_message("kept:", message)


def log_message(*values):
    print(time.strftime("%H:%M:%S"), *values)


def wait_until(predicate, timeout, interval=0.2):
    """Returns the first true result of `predicate`, or its last after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


def require_condition(predicate, timeout, description, interval=0.2):
    result = wait_until(predicate, timeout, interval)
    assert result, f"timeout={timeout} s expired waiting for {description}"
    return result
