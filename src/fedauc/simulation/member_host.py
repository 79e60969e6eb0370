"""Runs many members against an existing deployment: `python -m fedauc.simulation.member_host`.

- Members are spread over processes that fork after the imports, and so share that memory. Each
  member has its own certificate and connections. Each process reads files in one thread.
- Hostile members share one process, because they collude through one `Coalition`.
- A process prints `connected N` when its N members are connected to every replica, and have
  prepared their files as any member does at its start.
- On SIGTERM or SIGINT the members stop, and the history and a summary are written.
"""

import asyncio
import gc
import multiprocessing
import multiprocessing.connection
import os
import shutil
import signal
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from threadpoolctl import threadpool_limits

from fedauc.algorithms.parallel import start_threads
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.data.partitions.loading import list_member_files
from fedauc.deployment.config import (
    JobMinimums,
    MemberConfig,
    load_member_config,
    load_operator_config,
)
from fedauc.errors import FedaucError
from fedauc.pki.authority import read_identity
from fedauc.pki.certificates import CERTIFICATE_FILE, read_certificate
from fedauc.process import run_service
from fedauc.protocol.job import JobSpec
from fedauc.simulation.attacks.coalition import Coalition, HostileSpec
from fedauc.simulation.members.deferred_recording import DeferredRecorder
from fedauc.simulation.members.load_balancing import balance_members, estimate_batch_rows
from fedauc.simulation.members.simulated_member import HostContext, HostSummary, MemberSupervisor
from fedauc.simulation.members.version_gate import VersionGate
from fedauc.simulation.processes.sizing import compute_member_process_count
from fedauc.simulation.recording import open_recorder
from fedauc.simulation.scenario import MemberBehavior, assign_behaviors, load_scenario
from fedauc.training.boosting.stages import count_boosting_rounds
from fedauc.trees.loading import load_kernels

# One member in this many passes the version gate, so that a fault meets updates in flight.
UNGATED_INTERVAL = 3
CONNECTION_POLL_SECONDS = 0.02
MAX_CONNECTING_MEMBER_COUNT = 16  # Per process.


class MemberHostError(FedaucError):
    """The members cannot be started, or one of their processes failed."""


@dataclass(frozen=True)
class _HostPlan:
    configs: dict[str, MemberConfig]  # Of the members on this machine.
    behaviors: dict[str, MemberBehavior]  # Of the whole consortium.
    coalition: Coalition
    expected_job: JobSpec | None
    gate_path: Path | None
    log_payloads: bool


def get_summary_path(history_path: Path) -> Path:
    return history_path.with_suffix(".summary.json")


def read_summaries(history_path: Path) -> list[HostSummary]:
    return msgspec.json.decode(get_summary_path(history_path).read_bytes(), type=list[HostSummary])


def host_members(
    member_directories: Annotated[list[Path], typer.Argument(help="From `fedauc enroll`.")],
    data_directory: Annotated[Path, typer.Option("--data", help="Holds members/<name>.parquet.")],
    history_path: Annotated[Path, typer.Option("--history", help="The .jsonl file to write.")],
    scenario_path: Annotated[Path | None, typer.Option("--scenario")] = None,
    seed: Annotated[int, typer.Option(help="Must be the same on every machine.")] = 0,
    process_count: Annotated[int | None, typer.Option("--processes", min=1)] = None,
    log_payloads: Annotated[bool, typer.Option(help="Write payloads beside the history.")] = False,
    has_cache: Annotated[bool, typer.Option("--cache/--no-cache")] = True,
    allowed_modules: Annotated[list[str] | None, typer.Option("--allow-module")] = None,
    operator_directory: Annotated[
        Path | None, typer.Option("--operator", help="Its row ceilings balance the processes.")
    ] = None,
    gate_path: Annotated[Path | None, typer.Option("--gate", hidden=True)] = None,
    job_path: Annotated[Path | None, typer.Option("--job", hidden=True)] = None,
) -> None:
    """Run simulated members until SIGTERM or SIGINT."""
    files = list_member_files(data_directory)
    behaviors = assign_behaviors(load_scenario(scenario_path), list(files), seed)
    job = msgspec.json.decode(job_path.read_bytes(), type=JobSpec) if job_path else None
    configs = {}
    for config in map(load_member_config, member_directories):
        # Each process creates its own members' TLS contexts, which take 2 ms each.
        name = read_identity(read_certificate(config.directory / CERTIFICATE_FILE)).name
        if name not in files:
            raise MemberHostError(f"{data_directory / 'members'} has no file for member {name!r}")
        config.data = str(files[name].absolute())
        config.allowed_modules += allowed_modules or []
        config.allow_single_replica = len(config.replicas) == 1
        config.job_minimums = JobMinimums(sum_noise=0, regularization=0, min_sum_rows=1)
        config.cache = config.cache if has_cache else "off"
        config.csv = job.csv if job else config.csv
        configs[name] = config
    hostile_specs = {
        name: HostileSpec(group.attacks, group.start_version)
        for name, behavior in behaviors.items()
        if (group := behavior.hostile_group)
    }
    coalition = Coalition(data_directory, hostile_specs, seed)
    plan = _HostPlan(configs, behaviors, coalition, job, gate_path, log_payloads)
    replica_count = len(next(iter(configs.values())).replicas)
    roster = load_operator_config(operator_directory).read_roster() if operator_directory else []
    batch_rows = estimate_batch_rows(roster)
    groups = balance_members(
        {name: batch_rows.get(name, 0) for name in configs if name not in hostile_specs},
        process_count or compute_member_process_count(len(configs), replica_count),
    )
    if hostile_names := [name for name in configs if name in hostile_specs]:
        groups.append(hostile_names)
    history_path.parent.mkdir(parents=True, exist_ok=True)
    part_paths = [history_path.with_stem(f"{history_path.stem}-{i}") for i in range(len(groups))]
    _run_processes(plan, groups, part_paths)
    _merge_parts(part_paths, history_path)


def _run_processes(plan: _HostPlan, groups: list[list[str]], part_paths: list[Path]) -> None:
    threadpool_limits(1)
    if plan.expected_job and count_boosting_rounds(plan.expected_job):
        load_kernels()  # As a real member has after its first job. The processes share them.
    gc.freeze()
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=_run_process, args=(plan, names, path))
        for names, path in zip(groups, part_paths, strict=True)
    ]
    for process in processes:
        process.start()

    def stop_processes(*_: object) -> None:
        for process in processes:
            process.terminate()

    signal.signal(signal.SIGTERM, stop_processes)
    signal.signal(signal.SIGINT, stop_processes)
    multiprocessing.connection.wait([process.sentinel for process in processes])
    stop_processes()
    for process in processes:
        process.join()
    if exit_codes := [process.exitcode for process in processes if process.exitcode]:
        raise MemberHostError(f"a member process exited with status {exit_codes[0]}")


def _run_process(plan: _HostPlan, names: list[str], history_path: Path) -> None:
    start_threads()
    run_service(_serve_members(plan, names, history_path))


async def _serve_members(plan: _HostPlan, names: list[str], history_path: Path) -> None:
    parent = multiprocessing.parent_process()
    assert parent is not None
    asyncio.get_running_loop().add_reader(parent.sentinel, os._exit, 1)
    summary = HostSummary()
    gate = VersionGate(plan.gate_path) if plan.gate_path else None
    ungated_names = set(list(plan.behaviors)[UNGATED_INTERVAL - 1 :: UNGATED_INTERVAL])
    with open_recorder(history_path, plan.log_payloads) as file_recorder:
        recorder = DeferredRecorder(file_recorder)
        context = HostContext(ThreadPoolExecutor(1), recorder, plan.coalition, gate, summary)
        supervisors = [
            MemberSupervisor(
                plan.configs[name], plan.behaviors[name], context, name not in ungated_names
            )
            for name in names
        ]
        with suppress(asyncio.CancelledError):
            if plan.expected_job and plan.behaviors[names[0]].hostile_group:
                await asyncio.to_thread(_prepare_coalition, plan.coalition, plan.expected_job)
            await _run_members(supervisors)
        recorder.flush_events()
    get_summary_path(history_path).write_bytes(msgspec.json.encode(summary))
    os._exit(0)  # Does not wait for a file that is being read.


def _prepare_coalition(coalition: Coalition, job: JobSpec) -> None:
    with suppress(FedaucError):  # The submission or the file's member reports the error.
        coalition.preload_sample(read_job_holdout(job, None).spec, job.label, job.csv)


async def _run_members(supervisors: Sequence[MemberSupervisor]) -> None:
    async with asyncio.TaskGroup() as tasks:
        for index, supervisor in enumerate(supervisors):
            # On few cores, thousands of simultaneous TLS handshakes would all time out.
            earlier_index = index - MAX_CONNECTING_MEMBER_COUNT
            while earlier_index >= 0 and not supervisors[earlier_index].member.connections:
                await asyncio.sleep(CONNECTION_POLL_SECONDS)
            tasks.create_task(supervisor.run())
        await _announce_connections(supervisors)


async def _announce_connections(supervisors: Sequence[MemberSupervisor]) -> None:
    for supervisor in supervisors:
        replica_count = len(supervisor.config.replicas)
        while (
            len(supervisor.member.connections) < replica_count
            or supervisor.member.session.leader_id is None
            or not supervisor.member.is_prepared
        ):
            await asyncio.sleep(CONNECTION_POLL_SECONDS)
    gc.freeze()
    os.write(sys.stdout.fileno(), f"connected {len(supervisors)}\n".encode())


def _merge_parts(part_paths: list[Path], history_path: Path) -> None:
    summaries = []
    with history_path.open("wb") as history_file:
        for path in part_paths:
            with path.open("rb") as part_file:
                shutil.copyfileobj(part_file, history_file)
            summaries.append(msgspec.Raw(get_summary_path(path).read_bytes()))
            path.unlink()
            get_summary_path(path).unlink()
    get_summary_path(history_path).write_bytes(msgspec.json.encode(summaries))


if __name__ == "__main__":
    try:
        typer.run(host_members)
    except (FedaucError, OSError) as error:
        sys.exit(f"error: {error}")
