"""Jobs run through planned and forced changes of generation, and no client sees a lost version.

Only a schedule with an archive forces generations or loses disks, so each has one history, which
the history checker judges. Members know only their pin, and learn the next one from a handshake.
"""

from collections.abc import Callable
from contextlib import suppress
from functools import partial

from fedauc.protocol.member_messages import WorkerHost
from fedauc.replication.contract.generation import Generation, GenerationError
from testing.deterministic.cluster import Cluster, list_machines
from testing.deterministic.coordinator_host import CoordinatorHost, WorkerProcess
from testing.deterministic.generation_faults import GenerationFaults
from testing.deterministic.generation_schedule import REPLICA_IDS, GenerationSchedule
from testing.deterministic.member_host import MemberHost
from testing.deterministic.named_models import NamedModelsWorkload
from testing.deterministic.operator import Command, Operator
from testing.deterministic.system_workload import SystemWorkload

_ARCHIVE_URL = "archive"
_POLL_SECONDS = 0.02


class GenerationWorkload(SystemWorkload):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster, uses_real_engine=False)
        # By member: its pin, and the generation of its connections and its session.
        self._pins = dict.fromkeys(self.list_members(), cluster.initial_generation)
        self._joined_generations = dict(self._pins)
        for member in self._pins:
            member.replica_count = len(REPLICA_IDS)
            member.find_worker = partial(self._connect_member, member)
            member.crash()
        self._restart_outdated_replicas()

    def stop_other_machines(self, generation: Generation) -> None:
        self._scheduler.run_until(
            lambda: all(pin.digest == generation.digest for pin in self._pins.values()),
            "the members' pins",
        )
        self._cluster.create_application = None
        for index in self._hosts.keys() - set(list_machines(generation)):
            self._cluster.stop_replica(index)
            del self._hosts[index]

    def _restart_outdated_replicas(self) -> None:
        """A replica process creates its log and its coordinator again for each generation."""
        self._scheduler.call_later(_POLL_SECONDS, self._restart_outdated_replicas)
        for index, host in list(self._hosts.items()):
            process = host.process
            is_outdated = process.log.generation.digest != host.generation.digest
            if is_outdated and process.is_running and not process.is_paused:
                self._cluster.stop_replica(index)
                self._cluster.start_replica(index)

    def _connect_member(
        self, member: MemberHost, replica_id: int, worker_host: WorkerHost | None
    ) -> WorkerProcess | None:
        pin = self._pins[member]
        if (previous := self._joined_generations[member]).digest != pin.digest:
            if member.connections:
                return None
            self._joined_generations[member] = pin
            self._cluster.counts["member joins a generation"] += 1
            if pin.history_id != previous.history_id:
                member.session.reset_history()
        index = dict(zip(pin.replica_ids, list_machines(pin), strict=True)).get(replica_id, -1)
        host = self._hosts.get(index)
        if host is None or not host.process.is_running or not self._exchange_pins(member, host):
            return None
        if worker_host and not worker_host.name.startswith(f"{index}."):
            return None  # It serves the earlier machine of `replica_id`.
        return self._find_worker(index, worker_host)

    def _exchange_pins(self, member: MemberHost, host: CoordinatorHost) -> bool:
        """Return whether both have the same pin."""
        pin, process = self._pins[member], host.process
        process.execute_action(process.log.adopt_generation, pin)
        if host.generation.is_newer_than(pin):
            self._pins[member] = host.generation
            for connection in member.connections:
                connection.close("the pin has moved")
        return host.generation.digest == pin.digest


class GenerationModelsWorkload(GenerationWorkload, NamedModelsWorkload):
    pass


class GenerationJobSchedule(GenerationSchedule):
    def __init__(
        self,
        cluster: Cluster,
        workload_type: type[GenerationWorkload] = GenerationWorkload,
        archive_probability: float = 0.7,
    ) -> None:
        self._archive_url = (
            _ARCHIVE_URL if cluster.scheduler.draw_boolean(archive_probability) else ""
        )
        faults = GenerationFaults(cluster, may_lose_disks=bool(self._archive_url))
        super().__init__(cluster, faults, [self._archive_url])
        self._workload = workload_type(cluster)

    def run_steps(self) -> None:
        cluster, scheduler, workload = self._cluster, self._scheduler, self._workload
        cluster.start_all_replicas()
        self._wait_for_commit(cluster.initial_generation)
        procedures: list[Callable[[Operator], Command]] = [self._change_voters]
        if self._archive_url:
            operator, indexes = Operator(cluster), list(range(cluster.replica_count))
            self._complete_command(operator.change_generation(indexes, self._archive_url))
            self._pins = [operator.pin]
            procedures += [self._seal_survivors, self._restore_backup]
        self._faults.start()
        for _ in range(self._random.randint(1, 3)):
            self._run_commands([self._run_operator(self._random.choice(procedures))])
            self._random.choice(list(workload.faults.values()))()
            scheduler.run_for(scheduler.draw_duration(0.5, 6.0))
        workload.stop_faults()
        generation = self._check_liveness()
        workload.stop_other_machines(generation)
        workload.finish_work()
        scheduler.run_until(lambda: cluster.has_converged(generation), "recovery")
        workload.check_results()

    def _draw_voter_count(self) -> int:
        return max(super()._draw_voter_count(), 2)  # Members send no update to a single replica.

    def _has_stable_leader(self, generation: Generation) -> bool:
        """Let time pass, and return whether `generation` has committed a version meanwhile."""
        history = self._cluster.checker.get_history(generation)
        index = len(history)
        self._scheduler.run_for(0.1)
        leader = self._cluster.find_leader(generation)
        if leader is None or leader.log.get_status().role != "leader":
            return False  # The record of an abandoned command may still commit.
        return any(
            entry.generation.digest == generation.digest and self._workload.is_progress(entry.data)
            for entry in history[index:]
        )

    def _force_newest_log(self, operator: Operator) -> Command:
        """Restore three new machines from the archive, which a lost quorum implies."""
        assert self._archive_url, "liveness: a quorum was lost without a lost disk"
        indexes = list(map(self._cluster.add_machine, range(3)))
        self._cluster.start_all_replicas()
        while True:
            self._exchange_pins()
            operator.pin = self._pins[-1]
            with suppress(GenerationError):  # The remaining voters can extend the archive.
                yield from operator.force_generation(indexes, self._archive_url)
                return
            yield "repeat"


class OvertakingJobSchedule(GenerationJobSchedule):
    """The archive is slow during the faults, and role messages can overtake each other."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster, archive_probability=1.0)
        cluster.reconnection_probability = 0.03
        self._archive = cluster.archives[_ARCHIVE_URL]

    def _run_operator(self, procedure: Callable[[Operator], Command]) -> Command:
        self._archive.request_seconds = self._scheduler.draw_duration(0.02, 2.0)
        return super()._run_operator(procedure)

    def _check_liveness(self) -> Generation:
        # A task's whole duration is fixed at its start, so the other faults last until its end.
        self._archive.request_seconds = 0.0
        self._scheduler.run_for(max(self._archive.answer_time - self._scheduler.now, 0))
        return super()._check_liveness()
