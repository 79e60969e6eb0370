"""Tells a server why one of its child processes has ended, so that its status can name the cause.

A process reports its own exception, and its parent reports a signal or an exit status. The first
report about a process counts. Reports are datagrams, so no child ever waits for the server.
"""

import os
import socket
from contextlib import suppress

from fedauc.errors import describe_error, describe_exit

DESCRIPTOR_VARIABLE = "FEDAUC_FAILURE_DESCRIPTOR"
MAX_CAUSE_BYTES = 400
_MAX_REPORT_COUNT = 256

# Calls `main` of the module in its first argument. It also reports that fedauc cannot be imported.
BOOTSTRAP_CODE = f"""
import importlib, os, sys
try:
    importlib.import_module(sys.argv[1]).main(sys.argv[2:])
except Exception as error:
    report = f"{{os.getpid()}} {{type(error).__name__}}: {{error}}".encode(errors="replace")
    os.write(int(os.environ["{DESCRIPTOR_VARIABLE}"]), report[:{MAX_CAUSE_BYTES}])
    raise
"""


class ChildFailures:
    def __init__(self) -> None:
        kind = socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
        self._descriptor, self.child_descriptor = (
            item.detach() for item in socket.socketpair(type=kind)
        )
        self._causes: dict[int, str] = {}

    def find_cause(self, pid: int) -> str:
        with suppress(BlockingIOError):
            while True:
                report = os.read(self._descriptor, MAX_CAUSE_BYTES).decode(errors="replace")
                reported_pid, _, cause = report.partition(" ")
                self._causes.setdefault(int(reported_pid), " ".join(cause.split()))
                if len(self._causes) > _MAX_REPORT_COUNT:
                    del self._causes[next(iter(self._causes))]
        return self._causes.get(pid, "")


def report_exception(error: Exception) -> None:
    _send_report(os.getpid(), describe_error(error))


def report_exited_children(*signal_arguments: object) -> None:
    """The handler of SIGCHLD."""
    with suppress(ChildProcessError):
        while (result := os.waitpid(-1, os.WNOHANG))[0]:
            if exit_code := os.waitstatus_to_exitcode(result[1]):
                _send_report(result[0], describe_exit(exit_code))


def _send_report(pid: int, cause: str) -> None:
    with suppress(KeyError, OSError):  # The server has exited, or has many unread reports.
        os.write(int(os.environ[DESCRIPTOR_VARIABLE]), f"{pid} {cause}".encode()[:MAX_CAUSE_BYTES])
