"""Starts child processes in groups of their own, and guarantees that no group outlives us.

A group is signalled as a whole, so a fault reaches a replica together with its workers. A child
registers its group with the reaper before it runs any other code.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import IO

import psutil

EXIT_POLL_SECONDS = 0.005
_REGISTER_AND_EXECUTE = 'echo $$ >&0; exec "$@" </dev/null'
_LAUNCHER = (sys.executable, "-P", "-m", "fedauc.simulation.processes.launcher")


class ProcessGroup:
    def __init__(self, process: subprocess.Popen[bytes], log_path: Path, reaper: IO[bytes]) -> None:
        self.process = process
        self.log_path = log_path
        self.is_killed = False
        self._reaper = reaper

    def send_signal(self, signal_number: int) -> None:
        if not self.is_killed:
            with suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)

    def kill(self) -> None:
        if not self.is_killed:
            self.send_signal(signal.SIGKILL)
            self.is_killed = True
            self._reaper.write(f"-{self.process.pid}\n".encode())

    def wait_for_exit(self) -> None:
        """Block until every process of a killed group is gone."""
        if self.process.returncode is None:
            while self._has_live_process():
                time.sleep(EXIT_POLL_SECONDS)
            self.process.wait()

    def describe_unexpected_exit(self) -> str | None:
        return None if self.is_killed or self.process.poll() is None else self.describe_exit()

    def describe_exit(self) -> str:
        last_lines = self.log_path.read_text(errors="replace").splitlines()[-1:]
        return (
            f"exited with status {self.process.returncode} ({self.log_path}: {''.join(last_lines)})"
        )

    def _has_live_process(self) -> bool:
        for pid in psutil.pids():
            with suppress(ProcessLookupError, psutil.NoSuchProcess):
                is_in_group = os.getpgid(pid) == self.process.pid
                if is_in_group and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE:
                    return True
        return False


# Takes a Python module's name and arguments, and the file to which its output is appended.
StartGroup = Callable[[Sequence[str | Path], Path], ProcessGroup]


@contextmanager
def supervise_groups() -> Iterator[StartGroup]:
    groups: list[ProcessGroup] = []

    def start_group(module_arguments: Sequence[str | Path], log_path: Path) -> ProcessGroup:
        assert reaper.stdin is not None
        with log_path.open("ab") as log_file:
            process = subprocess.Popen(
                ["sh", "-c", _REGISTER_AND_EXECUTE, "sh", *_LAUNCHER, *module_arguments],
                stdin=reaper.stdin,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | {"TMPDIR": temporary_directory},
                process_group=0,
            )
        groups.append(ProcessGroup(process, log_path, reaper.stdin))
        return groups[-1]

    with ExitStack() as stack:
        # A killed process leaves its temporary files behind.
        temporary_directory = stack.enter_context(TemporaryDirectory(prefix="fedauc-"))
        command = [sys.executable, "-P", "-m", "fedauc.simulation.processes.reaper"]
        reaper = stack.enter_context(
            subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, process_group=0)
        )
        try:
            yield start_group
        finally:
            for group in groups:
                group.kill()
            for group in groups:
                group.wait_for_exit()
