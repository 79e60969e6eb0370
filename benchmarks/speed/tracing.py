"""Records what `time_table` needs, on each machine of a `distributed_job` run.

    usage          on every machine, until SIGTERM: its CPU, network and disk counters
    coordinator    `distributed_job replica --trace` runs it: the times of the leader's rounds
    history        on each member machine, afterwards: when each member began each update

All times are Unix times, so the machines' clocks must agree.
This module loads NumPy before `fedauc` can limit its threads, so set OPENBLAS_NUM_THREADS=1.
"""

import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import typer

from fedauc.cli.main import main
from fedauc.rounds.leader.driver import PhaseTimer
from fedauc.rounds.leader.masked_sum import MaskedSum
from fedauc.rounds.leader.participation_tracker import ParticipationTracker
from fedauc.rounds.leader.sum_round import SumRequest, SumRound

USAGE_FILE, TRACE_FILE, HISTORY_FILE = "usage.csv", "trace.jsonl", "updates.npz"
USAGE_COLUMNS = "time", "cpu", "disk_wait", "stolen", "received", "sent"
SAMPLE_SECONDS = 0.05

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


@app.command("usage")
def sample_usage(output_directory: Path, interface: str) -> None:
    """Append `USAGE_COLUMNS`. Times are divided by the core count."""
    with (output_directory / USAGE_FILE).open("w", buffering=1) as file:
        while True:
            cpu, network = psutil.cpu_times(), psutil.net_io_counters(pernic=True)[interface]
            busy_seconds = cpu.user + cpu.system + cpu.irq + cpu.softirq
            seconds = np.divide([busy_seconds, cpu.iowait, cpu.steal], psutil.cpu_count())
            values = time.time(), *seconds, network.bytes_recv, network.bytes_sent
            print(*(round(value, 3) for value in values), sep=",", file=file)
            time.sleep(SAMPLE_SECONDS)


@app.command("coordinator")
def trace_coordinator(directory: Path, output_directory: Path) -> None:
    def trace_calls(owner: type, name: str, describe_call: Callable[..., dict[str, Any]]) -> None:
        method = getattr(owner, name)

        def call_method(*arguments: Any) -> Any:
            print(json.dumps({"time": time.time(), **describe_call(*arguments[1:])}), file=file)
            return method(*arguments)

        setattr(owner, name, call_method)

    def describe_round(request: SumRequest, masked_sum: MaskedSum, *_: object) -> dict[str, int]:
        return {"base_version": masked_sum.aggregator.version, "is_counting": bool(request.subject)}

    with (output_directory / TRACE_FILE).open("a", buffering=1) as file:
        trace_calls(SumRound, "run", describe_round)
        trace_calls(PhaseTimer, "record_phase", lambda name: {"phase": name})
        trace_calls(
            ParticipationTracker, "record_reports", lambda indexes, _: {"members": indexes.tolist()}
        )
        sys.argv[1:] = "coordinator", str(directory)
        main()


@app.command("history")
def reduce_history(output_directory: Path) -> None:
    """Replace the members' histories by the base version and time of each first update."""
    times: dict[tuple[str, int], float] = {}
    for path in output_directory.glob("members-*.jsonl"):
        with path.open() as file:
            for event in (json.loads(line) for line in file if '"UpdateComputed"' in line):
                times.setdefault((event["member"], event["base_version"]), event["time"])
        path.unlink()
    versions = [version for _, version in times]
    np.savez_compressed(output_directory / HISTORY_FILE, versions=versions, times=[*times.values()])


if __name__ == "__main__":
    app()
