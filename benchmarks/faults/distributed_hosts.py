"""Checks that a worker host answers only with its replica, and that a replica needs no host.

    probe   on each worker host's machine during a `distributed_job.py` run, until it is killed
    check   on the collected --output directories, while the replicas still serve

The run needs a replica outage of over `DETECTION_SECONDS`, and one of all hosts for a few rounds.
"""

import itertools
import socket
import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
import typer

from benchmarks.faults.distributed_check import RunEvents
from benchmarks.faults.distributed_job import OutputDirectory
from benchmarks.faults.summaries import exit_with_summary, summarize_violations
from fedauc.client.operator.cluster import Cluster
from fedauc.simulation.checker import events

POLL_SECONDS = 0.2
# The 4.5 s of docs/operators/worker-hosts.md, and time for the workers to exit.
DETECTION_SECONDS = 5.5

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


class Probe(msgspec.Struct, frozen=True):
    time: float
    replica_id: int
    host_name: str
    is_listening: bool


@app.command("probe")
def probe_host(host_name: str, output_directory: OutputDirectory, port: int = 7400) -> None:
    """Record whether this machine's member port accepts connections."""
    replica_id = int(host_name.partition(".")[0])
    with (output_directory / f"{host_name}.probes").open("ab", buffering=0) as file:
        while True:
            start_time = time.time()
            with socket.socket() as connection:
                is_listening = connection.connect_ex(("127.0.0.1", port)) == 0
            probe = Probe(start_time, replica_id, host_name, is_listening)
            file.write(msgspec.json.encode(probe) + b"\n")
            time.sleep(POLL_SECONDS)


def select_probes(
    probes: list[Probe], replica_id: int, start_time: float, end_time: float
) -> list[Probe]:
    return [
        probe
        for probe in probes
        if probe.replica_id == replica_id and start_time < probe.time < end_time
    ]


def summarize_probes(
    probes: list[Probe],
    outages: Iterable[tuple[int, float, float]],
    rounds: Iterable[tuple[int, float, float]],
) -> dict[str, object]:
    """An outage is (replica ID, start time, end time), and a round the same for its leader."""
    outage_probes = [
        probe
        for replica_id, start_time, end_time in outages
        for probe in select_probes(probes, replica_id, start_time + DETECTION_SECONDS, end_time)
    ]
    hosts = {(probe.replica_id, probe.host_name) for probe in probes}
    direct_round_count = sum(
        {(probe.host_name, probe.is_listening) for probe in select_probes(probes, leader, *times)}
        == {(name, False) for replica_id, name in hosts if replica_id == leader}
        for leader, *times in rounds
    )
    violations = [f"{probe} without its replica" for probe in outage_probes if probe.is_listening]
    if not outage_probes:
        violations.append(f"no replica was down for over {DETECTION_SECONDS} s")
    if not direct_round_count:
        violations.append("no round completed while all hosts of its leader were down")
    return {
        "probe_count_without_replica": len(outage_probes),
        "round_count_without_hosts": direct_round_count,
        **summarize_violations(violations),
    }


@app.command("check")
def check_hosts(deployment: Path, output_directory: OutputDirectory) -> None:
    """Exit 1 after a violation, or if the run tested only one of the two rules."""
    decoder, run = msgspec.json.Decoder(Probe), RunEvents()
    probe_paths = output_directory.glob("*.probes")
    probes = [probe for path in probe_paths for probe in decoder.decode_lines(path.read_bytes())]
    for _ in run.read_events(output_directory, len(list((deployment / "replicas").iterdir()))):
        pass
    outages = [  # Other files may record partitions, in which a replica still reaches its hosts.
        (event.replicas[0], event.time, event.end_time)
        for path in output_directory.glob("faults-*.jsonl")
        for event in events.read_events(path)
        if isinstance(event, events.MajorityLost)
    ]
    with Cluster(deployment / "operator") as cluster:
        versions = (
            item for job in cluster.list_jobs() for item in cluster.list_versions(job.job_id)
        )
        leaders = {item.version: item.leader for item in versions}
    times = run.version_times
    rounds = [
        (leaders[version], times[parent], times[version])
        for parent, version in itertools.pairwise(sorted(times))
    ]
    summary = summarize_probes(probes, outages, rounds)
    exit_with_summary(summary)


if __name__ == "__main__":
    app()
