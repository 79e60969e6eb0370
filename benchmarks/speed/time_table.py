"""Print where the time of a `distributed_job` run went, from the records of `tracing`.

    python -m benchmarks.speed.time_table JOB_DIR --replica DIR... --members DIR...

JOB_DIR is the output of `distributed_job job`. The other options repeat, and name each machine's
output directory, with the replicas in the order of their IDs.

A round runs from the leader's proposal of its base version to the proposal of its own, and the
first one from the submission. An update has *arrived* when the leader has checked both its shares.
The limit has no computation: it adds the busier inbound link's bytes, the bytes by which the
leader's download exceeds those, and the trips between sites.
"""

import json
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from benchmarks.faults.distributed_job import SUMMARY_FILE, TIMELINE_FILE
from benchmarks.speed.tracing import HISTORY_FILE, TRACE_FILE, USAGE_COLUMNS, USAGE_FILE

PERCENTILES = 50, 90, 100
LINK_BYTES_PER_SECOND, TRIP_SECONDS = 125e6, 0.19
LEADER_PHASES = "collect", "decide", "sum", "step", "snapshot"


@dataclass
class Round:
    is_counting: bool = False
    start_time: float = 0.0
    phase_times: dict[str, float] = field(default_factory=dict)
    arrival_times: dict[int, float] = field(default_factory=dict)  # By member index.
    begin_times: list[float] = field(default_factory=list)
    roles: list[int] = field(default_factory=list)

    @property
    def end_time(self) -> float:
        return self.phase_times["snapshot"]

    def get_arrival_time(self, percentile: float) -> float:
        return float(np.percentile(list(self.arrival_times.values()), percentile))


class Usage:
    def __init__(self, directory: Path) -> None:
        samples = np.genfromtxt(directory / USAGE_FILE, delimiter=",", skip_footer=1)
        self._columns = dict(zip(USAGE_COLUMNS, samples.T, strict=True))

    def measure_increase(self, name: str, start_time: float, end_time: float) -> float:
        start, end = np.interp([start_time, end_time], self._columns["time"], self._columns[name])
        return float(end - start)


def read_rounds(
    replica_directories: list[Path], member_directories: list[Path]
) -> dict[int, Round]:
    """Return the last attempt at each round, by its base version."""
    rounds = {}
    texts = [(directory / TRACE_FILE).read_text() for directory in replica_directories]
    current = Round()
    for event in sorted(map(json.loads, "".join(texts).splitlines()), key=lambda e: e["time"]):
        if "base_version" in event:
            current = rounds[event["base_version"]] = Round(event["is_counting"])
        elif "phase" in event:
            current.phase_times[event["phase"]] = event["time"]
        elif "collect" not in current.phase_times:
            current.arrival_times = dict.fromkeys(event["members"], event["time"]) | (
                current.arrival_times
            )
    for directory in member_directories:
        history = np.load(directory / HISTORY_FILE)
        for version, begin_time in zip(history["versions"], history["times"], strict=True):
            rounds.get(version, Round()).begin_times.append(begin_time)
    return rounds


def group_rounds(job_directory: Path, rounds: dict[int, Round]) -> dict[str, list[Round]]:
    start_time = json.loads((job_directory / SUMMARY_FILE).read_text())["start_time"]
    phases, was_counting = defaultdict(list), False
    for item in json.loads((job_directory / TIMELINE_FILE).read_text()):
        round_ = rounds[item["version"] - 1]
        round_.start_time, round_.roles, start_time = start_time, item["roles"], round_.end_time
        name = "Network" if item["stage"] == "network" else "Rules"
        if round_.is_counting or was_counting:  # The next round delivers the counted columns.
            name = "Counts"
        was_counting = round_.is_counting
        phases[name if phases else "Start"].append(round_)
    return phases


def compute_limit(round_: Round, replicas: list[Usage]) -> float:
    interval = round_.start_time, round_.end_time
    received = max(replicas[id_].measure_increase("received", *interval) for id_ in round_.roles)
    sent = replicas[round_.roles[0]].measure_increase("sent", *interval)
    return max(received, sent) / LINK_BYTES_PER_SECOND + TRIP_SECONDS


def format_times(values: object) -> str:
    return "; ".join(f"{value:.2f}" for value in np.ravel(values))


def describe_times(rounds: list[Round], replicas: list[Usage]) -> dict[str, str]:
    seconds = [item.end_time - item.start_time for item in rounds]
    begins, arrivals, phases, latencies = [], [], [], []
    for item in rounds:
        begins.append(np.percentile(item.begin_times, PERCENTILES) - item.start_time)
        arrivals.append([item.get_arrival_time(value) - item.start_time for value in PERCENTILES])
        phases.append(np.diff([item.phase_times[name] for name in LEADER_PHASES]))
        latencies += [value - item.start_time for value in item.arrival_times.values()]
    last_members = [max(item.arrival_times, key=item.arrival_times.get) for item in rounds]
    member_indexes, counts = np.unique(last_members, return_counts=True)
    return {
        "Rounds": str(len(rounds)),
        "Seconds; their limit": f"{sum(seconds):.1f}; "
        f"{sum(compute_limit(item, replicas) for item in rounds):.1f}",
        "Round: median; slowest 1%": format_times(np.percentile(seconds, [50, 99])),
        "Half; 90%; all have begun": format_times(np.median(begins, axis=0)),
        "Half; 90%; all have arrived": format_times(np.median(arrivals, axis=0)),
        "One update: median; slowest 1%": format_times(np.percentile(latencies, [50, 99])),
        "Then screening; opening; step; snapshot": format_times(np.median(phases, axis=0)),
        "Most often last: member index (rounds)": ", ".join(
            f"{member_indexes[index]} ({counts[index]})" for index in np.argsort(-counts)[:2]
        ),
    }


def describe_usage(
    rounds: list[Round], replicas: list[Usage], members: list[Usage]
) -> dict[str, str]:
    intervals = [(item.start_time, item.get_arrival_time(90)) for item in rounds]
    seconds = sum(end - start for start, end in intervals)

    def format_share(name: str, machines: list[Usage]) -> str:
        """`machines` has one entry per round."""
        pairs = zip(machines, intervals, strict=True)
        total = sum(machine.measure_increase(name, *interval) for machine, interval in pairs)
        unit = LINK_BYTES_PER_SECOND if name in ("received", "sent") else 1
        return f"{100 * total / unit / seconds:.0f}"

    def measure_member_cpu(machine: Usage) -> float:
        return sum(machine.measure_increase("cpu", *interval) for interval in intervals)

    roles = ("Leader", "Helper", "Screener")
    machines = {role: [replicas[item.roles[i]] for item in rounds] for i, role in enumerate(roles)}
    machines["Busiest member machine"] = [max(members, key=measure_member_cpu)] * len(rounds)
    megabytes = [
        sum(
            replicas[item.roles[index]].measure_increase(name, item.start_time, item.end_time) / 1e6
            for item in rounds
        )
        for index, name in ((0, "received"), (1, "received"), (0, "sent"))
    ]
    return {
        "MB to the leader; to the helper; from the leader": "; ".join(
            f"{value:,.0f}" for value in megabytes
        ),
        **{
            f"{role}, %: {'; '.join(USAGE_COLUMNS[1:])}": "; ".join(
                format_share(name, values) for name in USAGE_COLUMNS[1:]
            )
            for role, values in machines.items()
        },
    }


def print_table(
    job_directory: Path,
    replica_directories: Annotated[list[Path], typer.Option("--replica")],
    member_directories: Annotated[list[Path], typer.Option("--members")],
    target_version: Annotated[int | None, typer.Option(help="Print its time and limit.")] = None,
) -> None:
    rounds = read_rounds(replica_directories, member_directories)
    phases = group_rounds(job_directory, rounds)
    replicas, members = (
        list(map(Usage, directories)) for directories in (replica_directories, member_directories)
    )
    columns = [
        describe_times(values, replicas) | describe_usage(values, replicas, members)
        for values in phases.values()
    ]
    print("| |", " | ".join(phases), "|\n|" + "---|" * (len(phases) + 1))
    for name in columns[0]:
        print("|", name, "|", " | ".join(column[name] for column in columns), "|")
    if target_version:
        end_time = rounds[target_version - 1].end_time
        earlier = [
            item for values in phases.values() for item in values if item.end_time <= end_time
        ]
        limit = sum(compute_limit(item, replicas) for item in earlier)
        print(f"\nTo target: {end_time - earlier[0].start_time:.1f} s; its limit: {limit:.1f} s")


if __name__ == "__main__":
    typer.run(print_table)
