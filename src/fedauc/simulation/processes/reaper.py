"""Kills the process groups of a simulation when the simulation's own process has ended.

Each line of standard input adds a group (`ID`) or removes one (`-ID`). The input ends when the
simulation exits for any reason, SIGKILL included. SIGKILL also ends a paused process.
"""

import os
import signal
import sys
from contextlib import suppress


def reap_groups() -> None:
    group_ids = set()
    for group_id in map(int, sys.stdin):
        if group_id > 0:
            group_ids.add(group_id)
        else:
            group_ids.discard(-group_id)
    for group_id in group_ids:
        with suppress(ProcessLookupError):
            os.killpg(group_id, signal.SIGKILL)


if __name__ == "__main__":
    reap_groups()
