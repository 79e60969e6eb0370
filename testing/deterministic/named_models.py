"""Jobs of several models run at once and wait in queues, and each model keeps every promise.

Beside the default model there are two with overlapping members, and one whose members never
connect. Their version numbers and member indexes coincide. Outsiders dial models that they have not
joined, and may receive nothing about them.
"""

from contextlib import suppress
from functools import partial
from itertools import chain, pairwise, product

from msgspec.structs import replace

from fedauc.pki.identity import DEFAULT_MODEL, Enrollment, RowCeilings
from fedauc.protocol.member_messages import Leadership, Notice, ReplicaMessage
from fedauc.protocol.operator_messages import AnnounceJob
from fedauc.replication.contract.interface import EntryUnavailableError
from fedauc.rounds.leader.submission import create_queue_record
from fedauc.rounds.replica.coordinator import Coordinator
from fedauc.rounds.state.records import ChunkStored, MembersEnrolled, compute_digest
from fedauc.simulation.checker.events import Event
from fedauc.simulation.recording import Recorder
from testing.deterministic.cluster import Cluster
from testing.deterministic.consortium import Consortium
from testing.deterministic.coordinator_host import CoordinatorHost
from testing.deterministic.member_host import MemberHost
from testing.deterministic.promotions import PromotionWorkload
from testing.deterministic.scheduler import ViolationError
from testing.deterministic.system_workload import SystemWorkload
from testing.job_records import create_start_record

ABSENT_MODEL = "absent"
# The number in the name of each model's first member. The others follow it.
FIRST_MEMBER_NUMBERS = {DEFAULT_MODEL: 0, "mule": 1, "scam": 2, ABSENT_MODEL: 20}
MAX_QUEUE_LENGTH = 3


class Outsider(MemberHost):
    def handle_message(self, replica_id: int, message: ReplicaMessage) -> None:
        is_plain_leadership = isinstance(message, Leadership) and not message.helper_key
        if not (is_plain_leadership or isinstance(message, Notice)):
            raise ViolationError(f"isolation: {self.name} received a {type(message).__name__}")
        super().handle_message(replica_id, message)


class NamedModelsWorkload(SystemWorkload):
    def __init__(self, cluster: Cluster, uses_real_engine: bool) -> None:
        super().__init__(cluster, uses_real_engine)
        self._is_submitting = True
        self._consortia = {DEFAULT_MODEL: self._consortium}
        self._recorders = {DEFAULT_MODEL: self._recorder}
        self._model_members = {DEFAULT_MODEL: self._members}
        self._model_promotions = {DEFAULT_MODEL: self._promotions}
        for name in list(FIRST_MEMBER_NUMBERS)[1:]:
            self._add_model(name)
        self._outsiders = [
            self._create_member(Outsider, "mule", 0, name) for name in ("mule", "unknown")
        ]
        others = self._model_members["mule"] + self._model_members["scam"]
        self.faults["crash of a named model's member"] = lambda: self._random.choice(others).crash()

    def list_members(self) -> list[MemberHost]:
        return [*chain(*self._model_members.values()), *self._outsiders]

    def stop_faults(self) -> None:
        super().stop_faults()
        for name, members in self._model_members.items():
            self._model_promotions[name].is_active = False
            for member in members:
                member.misbehaviour_probability = 0.0

    def finish_work(self) -> None:
        def have_queues_drained() -> bool:
            host = self._draw_host()
            if not (host and host.coordinator.is_serving()) or host.coordinator.list_proposals():
                return False
            models = host.coordinator.state.models
            return all(
                name in models
                and not models[name].is_busy()
                and any(job.state == "finished" for job in models[name].jobs)
                for name in self._consortia.keys() - {ABSENT_MODEL}
            )

        self._is_submitting = False
        self._scheduler.run_until(have_queues_drained, "the queued jobs")

    def check_results(self) -> None:
        count, hosts = len(self._cluster.checker.committed), self._hosts.values()
        self._scheduler.run_until(
            lambda: all(host.coordinator.state.applied_index >= count for host in hosts),
            "applying the log",
        )
        state, counts = next(iter(hosts)).coordinator.state, self._cluster.counts
        for name in "mule", "scam":
            promotions = self._model_promotions[name]
            promotions.inspect_model_files(state.models[name], state.applied_index)
        super().check_results()
        for host, name in product(hosts, ("mule", "scam")):
            model, expected = host.coordinator.state.models[name], state.models[name]
            if (model.digest, model.list_jobs()) != (expected.digest, expected.list_jobs()):
                raise ViolationError(f"the replicas' states of model {name!r} differ")
        jobs = state.list_jobs()
        for job in jobs:
            if job.state == "failed":
                raise ViolationError(f"job {job.job_id} failed: {job.reason}")
            counts["queued job"] += job.start_index > job.submit_index
            counts["job that ended in the queue"] += job.has_ended and not job.has_started
            counts["concurrent job"] += job.state == "finished" and any(
                job.start_index < other.last_index < job.last_index and other.state == "finished"
                for other in jobs
            )
        for model in state.models.values():
            counts["overtaken trial"] += sum(a.job_id > b.job_id for a, b in pairwise(model.jobs))

    def _add_model(self, name: str) -> None:
        def emit(event: Event) -> None:
            self._events.append(replace(event, model=name))

        uses_real_engine = self._consortium.uses_real_engine
        consortium = self._consortia[name] = Consortium(self._random, uses_real_engine)
        recorder = self._recorders[name] = Recorder(
            emit, lambda: self._scheduler.now, self._store_payload if uses_real_engine else None
        )
        members = self._model_members[name] = [
            self._create_member(MemberHost, name, FIRST_MEMBER_NUMBERS[name] + index, name)
            for index in range(len(consortium.enrollments) * (name != ABSENT_MODEL))
        ]
        self._model_promotions[name] = PromotionWorkload(self._scheduler, recorder, members, name)

    def _create_member(
        self, host_type: type[MemberHost], model_name: str, number: int, dialed_name: str
    ) -> MemberHost:
        is_outsider = host_type is Outsider
        return host_type(
            self._scheduler,
            f"member_{number}",
            number + 1,
            Recorder(lambda event: None) if is_outsider else self._recorders[model_name],
            self._cluster.replica_count,
            self._find_worker,
            self._consortia[model_name].compute_update,
            self._network.checker,
            self._cluster.counts,
            dialed_name,
        )

    def _list_enrollments(self) -> list[Enrollment]:
        models: dict[int, dict[str, RowCeilings]] = {}
        for name, consortium in self._consortia.items():
            for number, item in enumerate(consortium.enrollments, FIRST_MEMBER_NUMBERS[name]):
                models.setdefault(number, {})[name] = item.row_ceilings
        return [
            Enrollment(f"member_{number}", number + 1, None, models=models[number])
            for number in sorted(models)
        ]

    def _run_operator_step(self, host: CoordinatorHost) -> None:
        """As the operator's API does, propose a change only while no other one is pending."""
        coordinator = host.coordinator
        if not coordinator.is_serving() or coordinator.has_pending_change():
            return
        if not coordinator.state.roster:
            coordinator.propose_record(MembersEnrolled(self._list_enrollments()))
            return
        name = self._random.choice(list(self._consortia))
        model = coordinator.get_model(name)
        with suppress(EntryUnavailableError):  # The operator's API answers it with a retry.
            if version := model.state.version:
                summary = model.record_reader.summarize_version(
                    *model.record_reader.read_version(version)
                )
                self._recorders[name].record_version(summary)
            has_result = any(job.state == "finished" for job in model.state.jobs)
            if self._is_submitting or not (has_result or model.state.is_busy()):
                self._submit_job(coordinator, name)
            self._model_promotions[name].run_operator_step(coordinator)
        host.handle_change()

    def _submit_job(self, coordinator: Coordinator, name: str) -> None:
        state, consortium = coordinator.state.models[name], self._consortia[name]
        if not all(compute_digest(chunk) in state.chunk_indexes for chunk in consortium.chunks):
            for chunk in consortium.chunks:
                coordinator.propose_record(ChunkStored(chunk, name))
            return
        job_id, now = coordinator.state.next_job_id, self._scheduler.now
        request = consortium.create_request(job_id, state.promoted_version)
        spec = replace(request.spec, model_name=name, promote=self._scheduler.draw_boolean(0.5))
        request = replace(request, spec=spec)
        if not state.is_busy():
            if self._scheduler.draw_boolean(0.3):
                coordinator.announce_job(AnnounceJob("", spec, request.feature_spec))
            else:
                engine = consortium.create_engine()
                coordinator.propose_record(create_start_record(request, coordinator, engine, now))
        elif len(state.queue) < MAX_QUEUE_LENGTH:
            coordinator.propose_record(create_queue_record(request, job_id, state, now))

    def _cancel_job(self) -> None:
        def cancel_any_job(host: CoordinatorHost) -> None:
            coordinator = host.coordinator
            jobs = [job for job in coordinator.state.list_jobs() if not job.has_ended]
            if jobs and coordinator.is_serving() and not coordinator.has_pending_change():
                job_id = self._random.choice(jobs).job_id
                coordinator.abort_job(job_id, "cancelled", "cancelled by an operator")
                host.handle_change()

        if host := self._draw_host():
            host.process.execute_action(partial(cancel_any_job, host))
