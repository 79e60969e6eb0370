"""Runs one job on a local cluster of production processes, checks its history, and reports.

The clock starts when every member is connected to every replica, just before the job's submission.
A job that fails or stalls is checked and reported too.
"""

import asyncio
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from tempfile import TemporaryFile

import msgspec
import uvloop

from fedauc.algorithms.factory import create_spec_model
from fedauc.client.jobs.check import check_job
from fedauc.client.model_file import save_model
from fedauc.client.operator.async_cluster import AsyncCluster
from fedauc.coordinator.dashboard.report import write_report_page
from fedauc.data.partitions.loading import find_holdout, list_member_files
from fedauc.deployment.config import REPLICA_COUNTS
from fedauc.pki.identity import DEFAULT_MODEL, validate_name
from fedauc.protocol.job import JobSpec, load_job_spec
from fedauc.protocol.operator_messages import MAX_MEMBER_COUNT, Progress, ReplicaStatus
from fedauc.simulation import report, run_directory
from fedauc.simulation.checker.events import read_events
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.checker.payloads import PayloadFiles
from fedauc.simulation.cluster.faults import FaultInjector
from fedauc.simulation.cluster.job_observer import JobObserver
from fedauc.simulation.cluster.local_cluster import LocalCluster
from fedauc.simulation.cluster.local_members import LocalMembers
from fedauc.simulation.cluster.model_files import ModelFileInspector
from fedauc.simulation.processes.memory import monitor_memory
from fedauc.simulation.processes.process_groups import ProcessGroup, supervise_groups
from fedauc.simulation.processes.sizing import compute_worker_count
from fedauc.simulation.processes.watchdog import ProcessExitError, SimulationError, Watchdog
from fedauc.simulation.recording import open_recorder
from fedauc.simulation.scenario import assign_behaviors, load_scenario, validate_replica_count
from fedauc.simulation.settings import SimulationSettings

REQUEST_TIMEOUT_SECONDS = 1e6  # The watchdog bounds every wait.


def run_simulation(
    settings: SimulationSettings, on_progress: Callable[[Progress], None] = lambda progress: None
) -> report.Report:
    """Write the outputs and return the report, whose `list_problems` judges the run."""
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner, ExitStack() as stack:
        simulation = _Simulation(settings, on_progress, stack)
        runner.run(simulation.run_cluster())
        return simulation.write_outputs()


def _create_job_spec(settings: SimulationSettings, min_rounds: int) -> JobSpec:
    spec = load_job_spec(settings.job_path) if settings.job_path else JobSpec()
    if isinstance(spec.warm_start_version, int):
        raise SimulationError("warm_start_version needs an earlier job; a simulation has none")
    holdout = spec.holdout or str(find_holdout(settings.data_directory))
    return msgspec.structs.replace(
        spec,
        holdout=holdout,
        model_name=DEFAULT_MODEL,  # The simulated consortium has no other.
        rounds=settings.round_count or spec.rounds,
        min_rounds=max(spec.min_rounds, min_rounds),
        seed=spec.seed if settings.seed is None else settings.seed,
    )


def _check_input(replica_count: int, member_names: list[str], spec: JobSpec) -> None:
    """Raise what the deployment or the submission would, before the previous outputs are gone."""
    if replica_count not in REPLICA_COUNTS:
        raise SimulationError(f"expected 1, 3 or 5 replicas, got {replica_count}")
    if len(member_names) > MAX_MEMBER_COUNT:
        raise SimulationError(f"{len(member_names):,} members; the limit is {MAX_MEMBER_COUNT:,}")
    for name in member_names:
        validate_name(name)
    feature_spec = check_job(spec).feature_spec
    if spec.model.module:
        create_spec_model(spec.model, feature_spec)


class _EntrySpool:
    """Keeps log entries on disk, because a long job's log exceeds the memory."""

    def __init__(self, directory: Path) -> None:
        self._file = TemporaryFile(dir=directory)  # noqa: SIM115 (closed by `close`)
        self._lengths: list[int] = []

    def append_entry(self, entry: bytes) -> None:
        self._lengths.append(self._file.write(entry))

    def close(self) -> None:
        self._file.close()

    def __iter__(self) -> Iterator[bytes]:
        self._file.seek(0)
        return map(self._file.read, self._lengths)


class _Simulation:
    def __init__(
        self,
        settings: SimulationSettings,
        on_progress: Callable[[Progress], None],
        stack: ExitStack,
    ) -> None:
        """Validate the input and create the deployment. `stack` ends every process."""
        self._settings, self._on_progress = settings, on_progress
        files = list_member_files(settings.data_directory)
        self._scenario = scenario = load_scenario(settings.scenario_path)
        self._spec = spec = _create_job_spec(settings, scenario.count_required_rounds())
        self._modules = [spec.model.module] if spec.model.module else []
        validate_replica_count(scenario, settings.replica_count, settings.worker_host_count)
        self._behaviors = assign_behaviors(scenario, list(files), spec.seed)
        self._is_audited = bool(scenario.faults) if settings.audit is None else settings.audit
        self._worker_count = settings.worker_count or compute_worker_count(
            len(files), settings.worker_host_count
        )
        _check_input(settings.replica_count, list(files), spec)

        stack.enter_context(run_directory.claim_run_directory(settings.output_directory, files))
        self._directory = directory = settings.output_directory / run_directory.CLUSTER_DIRECTORY
        self._memory = stack.enter_context(monitor_memory())
        start_group = stack.enter_context(supervise_groups())
        self._cluster = LocalCluster(directory, settings.replica_count, start_group, stack)
        self._members = LocalMembers(
            directory, self._cluster.deployment_directory, files, start_group
        )
        self._client = stack.enter_context(
            closing(AsyncCluster(self._cluster.operator_directory, REQUEST_TIMEOUT_SECONDS))
        )
        self._operator_history_path = directory / "operator.jsonl"
        self._recording = stack.enter_context(ExitStack())
        recorder = self._recording.enter_context(open_recorder(self._operator_history_path))
        self._observer = JobObserver(self._client, recorder)
        # A hostile member, or one whose outage outlasts the job, need not get the model.
        member_directories = {
            name: self._cluster.deployment_directory / "members" / name
            for name, behavior in self._behaviors.items()
            if not (behavior.hostile_group or behavior.faults)
        }
        self._inspector = ModelFileInspector(self._client, recorder, member_directories)
        self._injector = FaultInjector(scenario, self._cluster, recorder, directory, spec.seed)
        self._watchdog = Watchdog(self._get_groups, lambda: self._injector.has_active_fault)
        self._entries = stack.enter_context(closing(_EntrySpool(directory)))
        self._initial_statuses: dict[int, ReplicaStatus] = {}
        self._final_statuses: dict[int, ReplicaStatus] = {}
        self._stall_reason = ""  # Why the job had to be cancelled.
        self._violations: list[str] = []
        self._staging_seconds = 0.0

    async def run_cluster(self) -> None:
        supervise_task = self._watchdog.supervise_task
        await self._start_processes()
        await self._run_job()
        if not self._stall_reason:
            await self._check_recovery()
            try:
                await self._check_promotions()
            except ProcessExitError as error:
                self._violations.append(str(error))
            if not self._violations:
                await self._check_recovery()
        elif self._observer.status.job.state == "finished":  # Before it could be cancelled.
            self._violations.append(self._stall_reason)
        self._final_statuses = await self._cluster.get_statuses(self._cluster.replica_ids)
        await supervise_task(self._members.stop(), lambda: "the members have not stopped")
        await supervise_task(self._fetch_results(), lambda: "the log cannot be read")
        self._cluster.stop()

    def write_outputs(self) -> report.Report:
        self._check_history()
        result, output_directory = self._create_report(), self._settings.output_directory
        report.write_report(result, output_directory / run_directory.REPORT_FILE)
        write_report_page(
            output_directory / run_directory.REPORT_PAGE_FILE,
            self._observer.status,
            self._observer.versions,
            {
                key: self._final_statuses.get(key, "no response")
                for key in self._cluster.replica_ids
            },
            self._observer.report,
        )
        return result

    def _get_groups(self) -> dict[str, ProcessGroup]:
        groups = {f"replica {id_}": group for id_, group in self._cluster.groups.items()}
        groups |= {
            f"worker host {name}": group for name, group in self._cluster.hosts.groups.items()
        }
        return groups | ({"the member host": self._members.host} if self._members.host else {})

    async def _start_processes(self) -> None:
        supervise_task = self._watchdog.supervise_task
        await self._cluster.start(
            self._scenario, self._worker_count, self._modules, self._settings.worker_host_count
        )
        await asyncio.to_thread(self._members.enroll_members, self._spec)
        await supervise_task(self._cluster.wait_until_healthy(0), lambda: "no leader was elected")
        has_cluster_faults = bool(self._scenario.list_cluster_faults())
        gate_path = self._injector.gate_path if has_cluster_faults else None
        self._members.start(self._settings, self._spec, self._is_audited, gate_path)
        await supervise_task(self._members.wait_until_connected(), lambda: "members cannot connect")
        await supervise_task(
            self._cluster.wait_until_hosts_serve(
                len(self._behaviors), self._watchdog.record_progress
            ),
            lambda: "members cannot connect to the worker hosts",
        )
        self._initial_statuses = await supervise_task(
            self._cluster.wait_until_healthy(0), lambda: "no replica leads"
        )

    async def _run_job(self) -> None:
        observer, supervise_task = self._observer, self._watchdog.supervise_task
        if (seconds := self._settings.stage_ahead_seconds) is not None:
            start_time = time.monotonic()
            await supervise_task(self._client.stage_job(self._spec), lambda: "staging has stalled")
            await asyncio.sleep(seconds)
            self._staging_seconds = time.monotonic() - start_time
        await supervise_task(observer.submit_job(self._spec), lambda: "the job was not accepted")
        injection = asyncio.create_task(
            self._injector.run(observer.start_time, self._spec.get_round_limit())
        )
        try:
            await supervise_task(
                observer.follow_job(self._handle_progress),
                observer.describe_wait,
                self._settings.stall_timeout_seconds + self._scenario.compute_max_member_delay(),
            )
        except SimulationError as error:
            self._stall_reason = str(error)
        self._injector.end_faults()
        await injection
        if self._stall_reason:
            await supervise_task(observer.cancel_job(), lambda: self._stall_reason)

    async def _check_recovery(self) -> None:
        """Require that every replica catches up by itself once the faults have ended."""
        version = self._observer.status.job.last_version
        try:
            await self._watchdog.supervise_task(
                self._cluster.wait_until_healthy(version),
                lambda: f"a replica has not caught up with version {version}",
            )
        except SimulationError as error:
            self._violations.append(str(error))

    async def _check_promotions(self) -> None:
        """Record the members' model files. An audited run also rolls back, and forward again."""
        await self._inspect_model_files()
        job = self._observer.status.job
        if self._is_audited and job.promotion and job.promotion.is_promoted:
            for version in (job.start_version + 1, job.last_version):
                await self._watchdog.supervise_task(
                    self._client.promote_version(version, force=True),
                    lambda: "a promotion is not committed",
                )
                await self._inspect_model_files()

    async def _inspect_model_files(self) -> None:
        watchdog, inspector = self._watchdog, self._inspector
        try:
            await watchdog.supervise_task(
                inspector.wait_for_files(watchdog.record_progress), lambda: "a model file is stale"
            )
        except ProcessExitError:
            raise
        except SimulationError:
            pass  # The history checker names the members.
        await watchdog.supervise_task(inspector.record_files(), lambda: "no replica leads")

    def _handle_progress(self, progress: Progress) -> None:
        self._watchdog.record_progress()
        for summary in progress.versions:
            self._injector.observe_version(summary)
            self._memory.leader_group_id = self._cluster.groups[summary.leader].process.pid
        self._on_progress(progress)

    async def _fetch_results(self) -> None:
        """Save the model of a finished job, and spool the committed log."""
        if self._observer.status.job.state == "finished":
            model_path = self._settings.output_directory / run_directory.MODEL_FILE
            save_model(await self._client.get_model(), model_path, self._modules)
        async for entry in self._client.iterate_records():
            self._entries.append_entry(entry)
            self._watchdog.record_progress()

    def _check_history(self) -> None:
        self._recording.close()
        history_path = self._settings.output_directory / run_directory.HISTORY_FILE
        self._members.history_path.rename(history_path)
        with history_path.open("ab") as history_file:
            history_file.write(self._operator_history_path.read_bytes())
        self._operator_history_path.unlink()
        read_payload = PayloadFiles(self._directory).read_payload if self._is_audited else None
        self._violations += check_history(read_events(history_path), self._entries, read_payload)
        if not (self._violations or self._settings.audit):
            for path in self._directory.glob("*.payloads"):
                path.unlink()

    def _create_report(self) -> report.Report:
        observer, behaviors, summaries = self._observer, self._behaviors, self._members.summaries
        faults = self._injector.records + report.create_member_fault_records(
            self._scenario, summaries, observer.start_time
        )
        injected_indexes = {record.scenario_index for record in faults}
        client_times = [observer.version_times, *(item.version_times for item in summaries)]
        initial_term, final_term = (
            max((status.log.term for status in statuses.values()), default=0)
            for statuses in (self._initial_statuses, self._final_statuses)
        )
        exclusions = report.collect_exclusions(observer.versions)
        member_rounds = len(behaviors) * max(1, len(observer.versions))
        return report.Report(
            state=observer.status.job.state,
            failure_reason=self._stall_reason or observer.status.job.reason,
            member_count=len(behaviors),
            replica_count=self._settings.replica_count,
            worker_count=self._worker_count,
            worker_host_count=self._settings.worker_host_count,
            seed=self._spec.seed,
            violations=self._violations,
            is_audited=self._is_audited,
            excluded_members=[m.name for m in observer.report.members if m.status == "excluded"],
            exclusions=exclusions,
            hostile_members=[name for name, item in behaviors.items() if item.hostile_group],
            slow_members=[name for name, item in behaviors.items() if item.delay_seconds],
            declined_members=observer.status.declined_members,
            missing_members=observer.status.missing_members,
            promotion=observer.status.job.promotion,
            table_findings=observer.report.table_findings,
            margin=observer.report.margin,
            boosting=observer.report.boosting,
            members=observer.report.members,
            faults=sorted(faults, key=lambda record: record.seconds),
            missed_faults=[
                fault.format_description()
                for index, fault in enumerate(self._scenario.faults)
                if index not in injected_indexes
            ],
            initial_term=initial_term,
            final_term=final_term,
            election_count=final_term - initial_term,
            upload_bytes_per_member_round=sum(s.sent_bytes for s in summaries) / member_rounds,
            download_bytes_per_member_round=sum(s.received_bytes for s in summaries)
            / member_rounds,
            peak_memory_bytes=self._memory.peak_bytes,
            peak_leader_memory_bytes=self._memory.peak_leader_bytes,
            staging_seconds=self._staging_seconds,
            versions=report.create_version_records(
                observer.versions, client_times, observer.start_time
            ),
        )
