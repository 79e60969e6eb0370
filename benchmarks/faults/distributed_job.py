"""Runs a job on separate machines, and records what its clients send and receive.

    provision          once; then copy DEPLOYMENT to every machine
    replica            on the machine of each replica and each worker host
    members            on each member machine, until SIGTERM: simulated members that record
    member-processes   instead of `members`: one `fedauc member` process per member
    job                on the operator's machine

Every process runs the `fedauc` that PYTHONPATH selects, so two releases can be compared.
`distributed_faults.py` injects faults meanwhile, and `distributed_promotions.py` promotes versions.
`distributed_check.py` and `disk_audit.py` judge the run, and `speed/distributed_target.py` scores
the versions of `job --save-models` on a test table.
"""

import asyncio
import itertools
import json
import signal
import subprocess
import sys
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import psutil
import typer

from benchmarks.target import find_target_index
from fedauc.client.model_file import save_model
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.data.partitions.loading import find_holdout, list_member_files
from fedauc.deployment.config import ReplicaAddress, load_operator_config
from fedauc.deployment.provisioning import create_deployment
from fedauc.protocol.job import JobSpec, load_job_spec
from fedauc.protocol.operator_messages import VersionSummary
from fedauc.simulation.cluster.job_observer import JobObserver
from fedauc.simulation.cluster.local_members import enroll_consortium
from fedauc.simulation.member_host import host_members
from fedauc.simulation.members.load_balancing import balance_members, estimate_batch_rows
from fedauc.simulation.recording import open_recorder
from fedauc.simulation.scenario import assign_behaviors, load_scenario

REQUEST_TIMEOUT_SECONDS = 120.0
POLL_SECONDS = 0.5
SETTLE_SECONDS = 3.0  # For the members' connections to the followers.
TIMELINE_FILE, SUMMARY_FILE, MODEL_DIRECTORY = "versions.json", "summary.json", "models"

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
    enroll_consortium(deployment, list_member_files(data_directory), JobSpec())


@app.command("replica")
def start_replica(
    directory: Path,
    output_directory: OutputDirectory,
    is_traced: Annotated[bool, typer.Option("--trace", help="For speed/time_table.py.")] = False,
) -> None:
    """Start a replica or a worker host in the background, in a process group of its own."""
    service = "worker" if (directory / "worker.toml").exists() else "coordinator"
    command = [sys.executable, "-m", "fedauc", service, directory]
    if is_traced:
        command[2:] = "benchmarks.speed.tracing", service, directory, output_directory
    with (output_directory / "replica.log").open("ab") as log_file:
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
    """Run this machine's share of the members.

    Hostile members collude on the last machine, and assume a job with the default features.
    """
    files = list_member_files(data_directory)
    behaviors = assign_behaviors(load_scenario(scenario_path), list(files), seed=0)
    hostile_names = [name for name in files if behaviors[name].hostile_group]
    batch_rows = estimate_batch_rows(load_operator_config(deployment / "operator").read_roster())
    honest_rows = {name: batch_rows.get(name, 0) for name in files if name not in hostile_names}
    shares = [*balance_members(honest_rows, machine_count - bool(hostile_names)), hostile_names]
    job_path = output_directory / "job.json"
    job_path.write_bytes(msgspec.json.encode(JobSpec(holdout=str(find_holdout(data_directory)))))
    host_members(
        [deployment / "members" / name for name in shares[machine_index]],
        data_directory,
        output_directory / f"members-{machine_index}-{time.time():.0f}.jsonl",
        scenario_path,
        log_payloads=log_payloads,
        operator_directory=deployment / "operator",
        job_path=job_path,
    )


@app.command("member-processes")
def run_member_processes(
    deployment: Path, machine_index: int, machine_count: int, data_directory: DataDirectory
) -> None:
    """Run this machine's share of the members, each as its own `fedauc member`.

    On SIGTERM, print each member's CPU time and peak resident memory.
    """
    files = list_member_files(data_directory)
    batch_rows = estimate_batch_rows(load_operator_config(deployment / "operator").read_roster())
    shares = balance_members({name: batch_rows.get(name, 0) for name in files}, machine_count)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with ExitStack() as stack:
        for name in shares[machine_index]:
            arguments = [deployment / "members" / name, "--data", files[name]]
            process = subprocess.Popen([sys.executable, "-m", "fedauc", "member", *arguments])
            stack.callback(process.kill)
            stack.callback(print_usage, name, psutil.Process(process.pid))
        signal.pause()


def print_usage(name: str, process: psutil.Process) -> None:
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    peak_kib = next((int(line.split()[1]) for line in lines if line.startswith("VmHWM")), 0)
    usage = {"cpu_seconds": round(sum(process.cpu_times()[:2]), 1), "peak_mib": peak_kib >> 10}
    print(json.dumps({"member": name, **usage}))


async def wait_for_members(client: AsyncCluster, member_count: int) -> None:
    while not any(
        not isinstance(status, str) and status.connected_member_count >= member_count
        for status in await client.get_replica_statuses()
    ):
        await asyncio.sleep(POLL_SECONDS)


async def get_term(client: AsyncCluster) -> int:
    statuses = await client.get_replica_statuses()
    return max(status.log.term for status in statuses if not isinstance(status, str))


async def save_models(client: AsyncCluster, versions: list[int], directory: Path) -> None:
    directory.mkdir(exist_ok=True)
    semaphore = asyncio.Semaphore(4)

    async def save_version(version: int) -> None:
        async with semaphore:
            save_model(await client.get_model(version), directory / f"{version}.safetensors")

    await asyncio.gather(*map(save_version, versions))


def summarize_stages(versions: list[VersionSummary], seconds: np.ndarray) -> dict[str, object]:
    """The medians omit the job's first round, which includes the members' start."""
    stages = {}
    for stage, group in itertools.groupby(range(1, len(versions)), lambda i: versions[i].stage):
        indexes = np.array(list(group))
        rounds, gaps = [versions[i] for i in indexes], seconds[indexes] - seconds[indexes - 1]
        stages[stage] = {
            "last_version": rounds[-1].version,
            "end_seconds": seconds[indexes[-1]].round(2),
            "commit_gap_first_median_max": np.round(
                [gaps[0], np.median(gaps), gaps.max()], 3
            ).tolist(),
            "median_participant_count": np.median([item.participant_count for item in rounds]),
            "median_phase_ms": {
                name: round(1000 * np.median([item.phase_seconds.get(name, 0) for item in rounds]))
                for name in rounds[-1].phase_seconds
            },
        }
    return stages


@app.command("job")
def run_job(
    deployment: Path,
    data_directory: DataDirectory,
    output_directory: OutputDirectory,
    job_path: Annotated[Path | None, typer.Option("--job")] = None,
    rounds: int | None = None,
    seed: int | None = None,
    target_auc: Annotated[float, typer.Option(help="On the held-out table.")] = 1.0,
    timeout_seconds: Annotated[float, typer.Option(help="Then the job is cancelled.")] = 3600,
    member_count: Annotated[int, typer.Option(help="First wait until so many are connected.")] = 0,
    settle_seconds: Annotated[float, typer.Option(help="Then wait so long.")] = SETTLE_SECONDS,
    stage_ahead: Annotated[float | None, typer.Option(help="Stage, and wait so long.")] = None,
    should_save_models: Annotated[bool, typer.Option("--save-models")] = False,
) -> None:
    """Submit a job, follow it, and print its figures."""
    spec = load_job_spec(job_path) if job_path else JobSpec()
    spec = msgspec.structs.replace(
        spec,
        holdout=str(find_holdout(data_directory)),
        rounds=rounds or spec.rounds,
        seed=spec.seed if seed is None else seed,
    )
    summary: dict[str, object] = {"seed": spec.seed}

    async def follow_job() -> JobObserver:
        with (
            closing(AsyncCluster(deployment / "operator", REQUEST_TIMEOUT_SECONDS)) as client,
            open_recorder(output_directory / f"operator-{time.time():.0f}.jsonl") as recorder,
        ):
            await wait_for_members(client, member_count)
            await asyncio.sleep(settle_seconds)
            initial_term = await get_term(client)
            observer = JobObserver(client, recorder)
            if stage_ahead is not None:
                start_time = time.monotonic()
                await client.stage_job(spec)
                await asyncio.sleep(stage_ahead)
                summary["staging_seconds"] = round(time.monotonic() - start_time, 2)
            summary["start_time"] = time.time()
            await observer.submit_job(spec)
            summary["submission_seconds"] = round(time.monotonic() - observer.start_time, 2)
            with suppress(TimeoutError):
                await asyncio.wait_for(observer.follow_job(lambda _: None), timeout_seconds)
            await client.cancel_job(observer.status.job.job_id)
            await observer.follow_job(lambda _: None)
            summary["election_count"] = await get_term(client) - initial_term
            if should_save_models:
                directory = output_directory / MODEL_DIRECTORY
                await save_models(client, list(observer.version_times), directory)
            return observer

    observer = asyncio.run(follow_job())
    versions = observer.versions
    if len(versions) < 2:
        sys.exit(f"{len(versions)} versions, {summary}: {observer.status.job}")
    seconds = np.array(list(observer.version_times.values())) - observer.start_time
    target_index = find_target_index([item.metrics.auc for item in versions], target_auc)
    roles = ((item.leader, item.helper, item.screener) for item in versions)
    summary |= {
        "state": f"{observer.status.job.state} {observer.status.job.reason}".strip(),
        "version_count": len(versions),
        "first_version_seconds": seconds[0].round(2),
        "target_seconds": None if target_index is None else seconds[target_index].round(2),
        "total_seconds": seconds[-1].round(2),
        "holdout_auc": round(versions[-1].metrics.auc, 5),
        "excluded_member_count": sum(item.status == "excluded" for item in observer.report.members),
        "leader_helper_screener": [key for key, _ in itertools.groupby(roles)],
        "stages": summarize_stages(versions, seconds),
    }
    timeline = [
        {
            "version": item.version,
            "stage": item.stage,
            "seconds": time_,
            "roles": [item.leader, item.helper, item.screener],
            "participant_count": item.participant_count,
            "auc": item.metrics.auc,
            "screened_members": [finding.member for finding in item.findings],
        }
        | item.phase_seconds
        for time_, item in zip(seconds, versions, strict=True)
    ]
    (output_directory / TIMELINE_FILE).write_text(json.dumps(timeline))
    (output_directory / SUMMARY_FILE).write_text(json.dumps(summary))
    print(json.dumps(summary))


if __name__ == "__main__":
    app()
