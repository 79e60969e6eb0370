"""Runs a job on separate machines, under faults, and checks the recorded history.

    provision   once; then copy DEPLOYMENT to every machine
    replica     on each replica machine
    members     on each member machine, until SIGTERM
    faults      on each replica machine, while a job runs
    job         on the operator's machine
    check       after every machine's --output directory has been copied into one

The machines' clocks must agree within `check --clock-error-seconds`. `faults` needs no
coordination: the wall clock selects each fault, and every machine draws the same targets.
Partitions and power loss are injected from outside, and may be recorded in any `.jsonl` file as
`FaultInjected` and `MajorityLost` events.
"""

import asyncio
import itertools
import json
import math
import os
import random
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import psutil
import pyarrow.parquet as pq
import typer
from scipy.stats import mannwhitneyu

from benchmarks.target import find_target_index
from fedauc.client.async_cluster import AsyncCluster
from fedauc.client.cluster import Cluster
from fedauc.client.prediction import predict_table
from fedauc.data.loading import find_holdout, list_member_files
from fedauc.deployment.config import ReplicaAddress, load_operator_config
from fedauc.deployment.provisioning import create_deployment
from fedauc.protocol.job import JobSpec, load_job_spec
from fedauc.protocol.operator_messages import ReplicaStatus
from fedauc.simulation.checker import events
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.checker.payloads import PayloadFiles
from fedauc.simulation.job_observer import JobObserver
from fedauc.simulation.load_balancing import balance_members, estimate_batch_rows
from fedauc.simulation.local_cluster import find_leader
from fedauc.simulation.local_members import enroll_consortium
from fedauc.simulation.member_host import host_members
from fedauc.simulation.recording import open_recorder
from fedauc.simulation.replica_disk import ReplicaDisk
from fedauc.simulation.scenario import assign_behaviors, load_scenario

FAULT_CYCLE = [
    "kill:leader",
    "pause:leader",
    "kill:worker",
    "wipe:leader",
    "pause:majority",
    "pause:worker",
    "rollback:leader",
    "kill:majority",
    "kill:follower",
    "wipe:follower",
    "pause:follower",
    "kill:all",
    "rollback:follower",
]
REQUEST_TIMEOUT_SECONDS = 120.0
GAP_WINDOW_SECONDS = 3.0  # A commit gap is attributed to a fault if it overlaps this window.
AUC_TOLERANCE = 1e-5  # The workers score in float32, and `predict_table` in float64.

DataDirectory = Annotated[Path, typer.Option("--data")]
OutputDirectory = Annotated[Path, typer.Option("--output")]

app = typer.Typer(help=__doc__, pretty_exceptions_enable=False)


@app.command("provision")
def provision_deployment(
    deployment: Path, replica_hosts: list[str], data_directory: DataDirectory, port: int = 7400
) -> None:
    create_deployment(
        deployment, [ReplicaAddress(host, port, port + 1, port + 2) for host in replica_hosts]
    )
    enroll_consortium(deployment, list_member_files(data_directory), "label")


@app.command("replica")
def start_replica(directory: Path, output_directory: OutputDirectory) -> None:
    """Start a replica in the background, in a process group of its own."""
    with (output_directory / "replica.log").open("ab") as log_file:
        command = [sys.executable, "-m", "fedauc", "coordinator", str(directory)]
        process = subprocess.Popen(command, stdout=log_file, stderr=log_file, process_group=0)
    (output_directory / "replica.pid").write_text(str(process.pid))


@app.command("members")
def run_members(
    deployment: Path,
    machine_index: int,
    machine_count: int,
    data_directory: DataDirectory,
    output_directory: OutputDirectory,
    scenario_path: Annotated[Path, typer.Option("--scenario")],
    log_payloads: bool = False,
) -> None:
    """Run this machine's share of the members. Hostile members collude on the last machine."""
    files = list_member_files(data_directory)
    behaviors = assign_behaviors(load_scenario(scenario_path), list(files), seed=0)
    hostile_names = [name for name in files if behaviors[name].hostile_group]
    batch_rows = estimate_batch_rows(load_operator_config(deployment / "operator").read_roster())
    honest_rows = {name: batch_rows.get(name, 0) for name in files if name not in hostile_names}
    shares = [*balance_members(honest_rows, machine_count - bool(hostile_names)), hostile_names]
    host_members(
        [deployment / "members" / name for name in shares[machine_index]],
        data_directory,
        output_directory / f"members-{machine_index}.jsonl",
        scenario_path,
        log_payloads=log_payloads,
        operator_directory=deployment / "operator",
    )


@app.command("faults")
def inject_faults(
    deployment: Path,
    replica_id: int,
    output_directory: OutputDirectory,
    kinds: Annotated[list[str] | None, typer.Option("--kind", help="As ACTION:TARGET.")] = None,
    fault_count: int = len(FAULT_CYCLE),
    period_seconds: float = 10.0,
    duration_seconds: float = 3.0,
) -> None:
    """Apply each period's fault to this machine's replica, if it is a target."""
    directory = deployment / "replicas" / str(replica_id)
    disk = ReplicaDisk(directory, deployment / "backups" / str(replica_id))
    disk.back_up()
    cycle = kinds or FAULT_CYCLE
    first_period = math.ceil(time.time() / period_seconds)
    with (
        Cluster(deployment / "operator") as cluster,
        open_recorder(output_directory / f"faults-{replica_id}-{first_period}.jsonl") as recorder,
    ):
        for period in range(first_period, first_period + fault_count):
            action, target = cycle[period % len(cycle)].split(":")
            start_time = period * period_seconds
            time.sleep(max(0, start_time - 1 - time.time()))
            statuses = cluster.get_replica_statuses()
            if replica_id not in select_targets(action, target, statuses, random.Random(period)):
                continue
            status = statuses[replica_id]
            assert isinstance(status, ReplicaStatus)
            time.sleep(max(0, start_time - time.time()))
            recorder.emit(events.FaultInjected(time.time(), f"{action} {target}", [replica_id]))
            signal_number = signal.SIGSTOP if action == "pause" else signal.SIGKILL
            if target == "worker":
                os.kill(random.choice(status.worker_pids), signal_number)
                continue  # The replica replaces a dead or silent worker.
            process = psutil.Process(int((output_directory / "replica.pid").read_text()))
            os.killpg(process.pid, signal_number)
            outage_time = time.time()
            time.sleep(duration_seconds)
            if action == "wipe":
                disk.wipe()
            elif action == "rollback":
                disk.roll_back()
            recorder.emit(events.MajorityLost(outage_time, time.time(), [replica_id]))
            if action == "pause":
                os.killpg(process.pid, signal.SIGCONT)
            else:
                start_replica(directory, output_directory)


def select_targets(
    action: str, target: str, statuses: list[ReplicaStatus | str], generator: random.Random
) -> list[int]:
    """Return no target without a leader, or if a disk fault could exceed the fault budget."""
    ready = {
        status.replica_id: status
        for status in statuses
        if isinstance(status, ReplicaStatus) and status.log.role != "recovering"
    }
    leader = find_leader(ready)
    if leader is None or (action in ("wipe", "rollback") and len(ready) < len(statuses)):
        return []
    order = generator.sample(range(len(statuses)), len(statuses))
    replica_ids = [index for index in order if index in ready]
    return {
        "follower": [index for index in replica_ids if index != leader.replica_id][:1],
        "majority": replica_ids[: len(statuses) // 2 + 1],
        "all": [index for index in order if isinstance(statuses[index], ReplicaStatus)],
    }.get(target, [leader.replica_id])


@app.command("job")
def run_job(
    deployment: Path,
    data_directory: DataDirectory,
    output_directory: OutputDirectory,
    job_path: Annotated[Path | None, typer.Option("--job")] = None,
    rounds: int | None = None,
    target_auc: float = 1.0,
    timeout_seconds: Annotated[float, typer.Option(help="Then the job is cancelled.")] = 3600,
) -> None:
    """Submit a job, follow it, and print its figures."""
    spec = load_job_spec(job_path) if job_path else JobSpec()
    holdout = str(find_holdout(data_directory))
    spec = msgspec.structs.replace(spec, holdout=holdout, rounds=rounds or spec.rounds)

    async def follow_job() -> JobObserver:
        with (
            closing(AsyncCluster(deployment / "operator", REQUEST_TIMEOUT_SECONDS)) as client,
            open_recorder(output_directory / f"operator-{time.time():.0f}.jsonl") as recorder,
        ):
            observer = JobObserver(client, recorder)
            await observer.submit_job(spec)
            with suppress(TimeoutError):
                await asyncio.wait_for(observer.follow_job(lambda _: None), timeout_seconds)
            await client.cancel_job(observer.status.job.job_id)
            await observer.follow_job(lambda _: None)
            return observer

    observer = asyncio.run(follow_job())
    versions = observer.versions
    seconds = np.array(list(observer.version_times.values())) - observer.start_time
    target_index = find_target_index([item.metrics.auc for item in versions], target_auc)
    summary = {
        "state": f"{observer.status.job.state} {observer.status.job.reason}".strip(),
        "version_count": len(versions),
        "first_version_seconds": seconds[0],
        "target_seconds": None if target_index is None else seconds[target_index],
        "total_seconds": seconds[-1],
        "holdout_auc": versions[-1].metrics.auc,
        "commit_gap_median_p99_max": np.percentile(np.diff(seconds), [50, 99, 100]).tolist(),
        "median_participant_count": np.median([item.participant_count for item in versions]),
        "leaders": [leader for leader, _ in itertools.groupby(item.leader for item in versions)],
        "median_phase_seconds": {
            name: np.median([item.phase_seconds[name] for item in versions]).round(4)
            for name in versions[-1].phase_seconds
        },
    }
    print(json.dumps(summary))


@app.command("check")
def check_run(
    deployment: Path,
    data_directory: DataDirectory,
    output_directory: OutputDirectory,
    recompute_payloads: bool = False,
    clock_error_seconds: float = 0.1,
) -> None:
    """Print the violations, and the longest commit gap that members saw after each fault.

    The held-out AUC is recomputed for the newest version, and for the one that ended each gap.
    """
    version_times: dict[int, float] = defaultdict(lambda: math.inf)
    final_versions: set[int] = set()
    faults: list[events.FaultInjected] = []
    outages: list[events.MajorityLost] = []

    def read_all_events() -> Iterator[events.Event]:
        for path in sorted(output_directory.glob("*.jsonl")):
            for event in events.read_events(path):
                if isinstance(event, events.ModelReceived):
                    version_times[event.version] = min(event.time, version_times[event.version])
                    if event.broadcast_crc32 is None:
                        final_versions.add(event.version)
                elif isinstance(event, events.FaultInjected):
                    faults.append(event)
                elif isinstance(event, events.MajorityLost):
                    outages.append(event)
                yield event
        yield from find_cluster_outages(outages, len(list((deployment / "replicas").iterdir())))

    def read_entries() -> Iterator[bytes]:
        with asyncio.Runner() as runner, closing(AsyncCluster(deployment / "operator")) as client:
            entries = client.iterate_records()
            while (entry := runner.get_loop().run_until_complete(anext(entries, None))) is not None:
                yield entry

    read_payload = PayloadFiles(output_directory).read_payload if recompute_payloads else None
    violations = check_history(read_all_events(), read_entries(), read_payload, clock_error_seconds)
    versions = sorted(version_times, key=version_times.__getitem__)
    times = np.array([version_times[version] for version in versions])
    rescored_versions = {max(versions)}
    gaps: dict[str, list[float]] = defaultdict(list)
    previous = events.FaultInjected(0.0, "", [])
    for fault in sorted(faults, key=lambda fault: fault.time):
        if fault.action != previous.action or fault.time > previous.time + GAP_WINDOW_SECONDS:
            is_near = (times[1:] > fault.time) & (times[:-1] < fault.time + GAP_WINDOW_SECONDS)
            if is_near.any():
                index = np.where(is_near, np.diff(times), 0).argmax()
                suffix = " between jobs" if versions[index] in final_versions else ""
                gaps[fault.action + suffix].append(round(times[index + 1] - times[index], 2))
                rescored_versions.add(versions[index + 1])
        previous = fault
    with Cluster(deployment / "operator") as cluster:
        violations += check_recorded_aucs(cluster, find_holdout(data_directory), rescored_versions)
    summary = {
        "commit_gap_seconds_by_fault": gaps,
        "fault_count": sum(map(len, gaps.values())),
        "version_count": max(version_times),
        "rescored_version_count": len(rescored_versions),
        "violations": violations,
    }
    print(json.dumps(summary))
    raise typer.Exit(bool(violations))


def check_recorded_aucs(cluster: Cluster, holdout_path: Path, versions: set[int]) -> Iterator[str]:
    """Yield a violation for each version whose stored weights do not give its recorded AUC."""
    holdout = pq.read_table(holdout_path)
    for version in sorted(versions):
        model = cluster.get_model(version)
        scores = predict_table(model, holdout)
        is_positive = holdout[model.label].to_numpy().astype(bool)
        positive, negative = scores[is_positive].astype(float), scores[~is_positive].astype(float)
        auc = mannwhitneyu(positive, negative).statistic / (len(positive) * len(negative))
        if not abs(auc - model.metrics.auc) <= AUC_TOLERANCE:
            yield f"metrics: version {version} records AUC {model.metrics.auc}, but scores {auc}"


def find_cluster_outages(
    outages: list[events.MajorityLost], replica_count: int
) -> Iterator[events.MajorityLost]:
    """Yield the intervals in which a majority of the replicas was down, each for its own reason."""
    times = sorted({instant for outage in outages for instant in (outage.time, outage.end_time)})
    for start_time, end_time in itertools.pairwise(times):
        covering = (item for item in outages if item.time <= start_time < item.end_time)
        if 2 * len({index for item in covering for index in item.replicas}) > replica_count:
            yield events.MajorityLost(start_time, end_time, list(range(replica_count)))


if __name__ == "__main__":
    app()
