"""The steps of `fedauc reconfigure` on a simulated cluster, without signatures.

Each command is a generator that pauses before every request. Its caller lets time pass there,
injects a fault, or abandons the command. A refusal raises `GenerationError`.
"""

from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from typing import TypeVar

from fedauc.replication.contract.archive import archive_generation, read_archive_end
from fedauc.replication.contract.generation import Generation, GenerationError, Voter
from fedauc.replication.contract.interface import DirectoryReport
from fedauc.replication.generations.participant import Participant
from fedauc.replication.generations.planning import (
    ForcedPlan,
    plan_forced_generation,
    plan_generation,
)
from testing.deterministic.cluster import Cluster

Result = TypeVar("Result")
Command = Iterator[str]  # Yields the name of its next step.


class Operator:
    def __init__(self, cluster: Cluster) -> None:
        self.pin = cluster.initial_generation
        self.last_plan: ForcedPlan | None = None
        self._cluster = cluster

    def change_generation(self, machine_indexes: list[int], archive_url: str = "") -> Command:
        """Make exactly these machines the voters, by a planned record."""
        self._update_pin()
        parent, commit_index = self.pin, None
        while True:
            yield "find the leader"
            if (leader_index := self._find_leader(parent)) is None:
                continue
            reports = {}
            for index in dict.fromkeys([leader_index, *machine_indexes]):
                yield "prepare"
                reports[index] = self._prepare_directory(index, parent, archive_url)
            progress = [item.commit_index for item in reports.values() if item.role == "learner"]
            progress += [reports[leader_index].archived_index] if archive_url else []
            if commit_index is not None and all(index >= commit_index for index in progress):
                break
            commit_index = reports[leader_index].commit_index
        voters = [_create_voter(index, reports[index]) for index in machine_indexes]
        proposals = []
        while self._update_pin() == parent:
            if (leader_index := self._find_leader(parent)) is not None:
                term = self._call(leader_index, Participant.get_status).term
                proposals.append(plan_generation(parent, term, voters, archive_url))
                yield "propose"
                with suppress(GenerationError):
                    self._call(leader_index, lambda log: log.propose_generation(proposals[-1]))
            yield "wait for the commit"
        yield from self.publish_pin()
        if self.pin not in proposals:
            raise GenerationError("another generation has taken effect")

    def force_generation(
        self,
        machine_indexes: list[int],
        archive_url: str = "",
        discarded_digests: Collection[str] = (),
    ) -> Command:
        """Make exactly these sealed machines the voters."""
        cluster, reports = self._cluster, {}
        for index in machine_indexes:
            yield "prepare"
            reports[index] = self._prepare_directory(index, None, "")
        voters = [_create_voter(*item) for item in reports.items()]
        archive = cluster.archives[archive_url] if archive_url else None
        try:
            yield "plan"
            end = read_archive_end(archive) if archive else None
            self.last_plan = plan = plan_forced_generation(
                list(reports.values()), voters, [self.pin], archive_url, end, discarded_digests
            )
            cluster.checker.record_forced_plan(plan, machine_indexes)
            if archive:
                yield "archive the record"
                archive_generation(archive, plan.generation)
        except OSError as error:
            raise GenerationError(str(error)) from error
        cluster.checker.check_forced_generation(plan.generation)
        yield "pin"
        self.pin = plan.generation
        yield from self.publish_pin()

    def publish_pin(self) -> Command:
        generation = self.pin
        for voter in (*generation.voters, *generation.parent_voters):
            yield "publish"
            with suppress(GenerationError):
                self._call(voter.address["machine"], lambda log: log.adopt_generation(generation))

    def _update_pin(self) -> Generation:
        for process in self._cluster.processes.values():
            if not process.is_paused and process.log.generation.is_newer_than(self.pin):
                self.pin = process.log.generation
        return self.pin

    def _find_leader(self, generation: Generation) -> int | None:
        if self._update_pin() != generation:
            raise GenerationError("another generation has taken effect")
        leader = self._cluster.find_leader(generation)
        return leader.machine_index if leader and not leader.is_paused else None

    def _prepare_directory(
        self, machine_index: int, parent: Generation | None, archive_url: str
    ) -> DirectoryReport:
        self._call(machine_index, lambda log: log.prepare_generation(parent, archive_url))
        return self._call(machine_index, Participant.get_report)

    def _call(self, machine_index: int, function: Callable[[Participant], Result]) -> Result:
        process, results = self._cluster.processes.get(machine_index), []
        if process and not process.is_paused:
            process.execute_action(lambda: results.append(function(process.log)))
        if not results:
            raise GenerationError(f"machine {machine_index} does not answer")
        return results[0]


def _create_voter(machine_index: int, report: DirectoryReport) -> Voter:
    return Voter(report.replica_id, report.voter_id, address={"machine": machine_index})
