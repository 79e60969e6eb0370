"""A change derives each step from the replicas' reports, so it can be repeated at any point.

One `Change` serves one parent generation. When the pin moves, by this command's record or by
another's, a new one starts. The last one finds nothing to change, and waits for a leader.
"""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from fedauc.client.operator.event_loop import DaemonResolverLoop
from fedauc.client.reconfiguration.applied_changes import list_applied_ids
from fedauc.client.reconfiguration.survey import Survey
from fedauc.deployment import replica_changes
from fedauc.deployment.authority_directory import load_authority, load_authority_config
from fedauc.deployment.config import OperatorConfig
from fedauc.deployment.roster import load_roster
from fedauc.pki.authority_signatures import sign_delegation
from fedauc.protocol.generation_messages import ARCHIVE_CHOICE_MESSAGE, CheckArchive
from fedauc.replication.contract.generation import (
    MAX_VOTER_COUNT,
    Generation,
    GenerationError,
    Voter,
)


@dataclass
class ChangeRequest:
    archive_url: str | None  # None keeps the archive, and "" removes it.
    discarded_digests: Sequence[str]
    timeout_seconds: float  # Of each wait without progress.
    report_step: Callable[[str], None]
    confirm_step: Callable[[str], None]  # Raises unless the operator agrees.
    absent_voters: list[Voter] = field(default_factory=list)  # Those that have timed out.


class Change(ABC):
    def __init__(self, config: OperatorConfig, request: ChangeRequest) -> None:
        self.config, self.request = config, request
        self.parent = parent = config.get_generation()
        self.archive_url = (
            parent.archive_url if request.archive_url is None else request.archive_url
        )
        self.authority = load_authority(config.directory)
        self.delegation = sign_delegation(self.authority, config.credentials.identity)
        roster = load_roster(config.directory)
        self.pending_changes = replica_changes.list_pending_changes(roster, parent)
        self.voters = replica_changes.list_next_voters(roster, parent)
        self.present_voters: list[Voter] = []
        self.survey = Survey(config, [*parent.voters, *self.voters], request.timeout_seconds)

    async def run(self) -> Generation:
        with self.survey:
            await self.change_generation()
            await self._wait_for_service()
            await self.check_archived_entries(self.get_commit_index())
        return self.parent

    @abstractmethod
    async def change_generation(self) -> None:
        """Return if the parent is as requested. Otherwise move the pin, which cancels this call."""

    async def find_present_voters(self) -> None:
        """Wait for every voter. Only one that the parent names unchanged may stay absent."""
        survey, absent_voters = self.survey, self.request.absent_voters
        expected = [voter for voter in self.voters if voter not in absent_voters]
        reason = await survey.wait_for_condition(lambda: survey.describe_absence(expected))
        if len(self.voters) > MAX_VOTER_COUNT:
            raise GenerationError(
                f"a cluster has at most {MAX_VOTER_COUNT} replicas, but "
                f"{format_ids(self.voters)} are enrolled; remove one with `fedauc revoke --role "
                "replica`, which also applies the enrollments"
            )
        if absence := survey.describe_absence(filter(None, self.pending_changes.values())):
            raise GenerationError(
                f"{absence}. Start the directory from `fedauc enroll` there, or drop the pending "
                "changes with `fedauc reconfigure --cancel`"
            )
        if reason:
            self.request.report_step(f"warning: {reason}")
        self.present_voters = [voter for voter in self.voters if survey.get_report(voter)]
        absent_voters += [voter for voter in expected if voter not in self.present_voters]
        lacks_choice = self.request.archive_url is None and not self.parent.number
        if lacks_choice and any(map(survey.requires_archive_choice, self.present_voters)):
            raise GenerationError(ARCHIVE_CHOICE_MESSAGE)

    async def check_archive(self, may_create: bool, *known_tokens: str) -> None:
        """Require that every present voter reaches one and the same archive."""
        tokens = set(known_tokens)
        for voter in self.present_voters:
            request = CheckArchive(self.delegation, self.archive_url, may_create and not tokens)
            tokens.add(await self.survey.call_replica(voter, request, str))
            if len(tokens) > 1:
                raise GenerationError(
                    f"replica {voter.replica_id} finds another archive at {self.archive_url} than "
                    "the other machines; all must share one"
                )

    async def check_archived_entries(self, last_index: int) -> None:
        """List a requested archive, because a leader does not notice a gap before its end."""
        if self.request.archive_url:
            request = CheckArchive(self.delegation, self.archive_url, False, max(last_index, 1))
            await self.survey.call_replica(
                self.find_leader() or self.present_voters[0], request, str
            )

    def get_commit_index(self) -> int:
        reports = filter(None, map(self.survey.get_report, [*self.parent.voters, *self.voters]))
        return max((report.status.commit_index for report in reports), default=0)

    def find_leader(self) -> Voter | None:
        # The leader may already use the key of its pending enrollment.
        return next(filter(self.survey.is_serving, [*self.parent.voters, *self.voters]), None)

    def describe_missing_leader(self) -> str:
        if self.find_leader():
            return ""
        details = "; ".join(map(self.describe_voter, self.parent.voters))
        return f"generation {self.parent.number} has no leader ({details})"

    def describe_voter(self, voter: Voter) -> str:
        if not (report := self.survey.get_report(voter)):
            return self.survey.describe_absence([voter])
        if version := self.survey.get_lost_version(voter):
            return f"replica {voter.replica_id}: it has stopped, because its log lacks {version}"
        detail = report.error or report.status.detail or f"its role is {report.status.role}"
        return f"replica {voter.replica_id}: {detail}"

    async def _wait_for_service(self) -> None:
        def describe_delay() -> str:
            for voter in self.present_voters:
                report = self.survey.get_report(voter)
                if not report or report.status.role not in ("leader", "follower"):
                    return self.describe_voter(voter)
            return self.describe_missing_leader()

        def get_progress() -> int:
            reports = map(self.survey.get_report, self.present_voters)
            return min((item.status.last_index if item else 0 for item in reports), default=0)

        if reason := await self.survey.wait_for_condition(describe_delay, get_progress):
            raise GenerationError(
                f"generation {self.parent.number} is in effect, but not all its replicas are "
                f"ready: {reason}. Repeat the command to wait longer"
            )


def apply_change(
    operator_directory: Path, change_type: type[Change], request: ChangeRequest
) -> Generation:
    """Return the requested generation, once it has a leader."""
    config = load_authority_config(operator_directory)

    async def run_change() -> Generation:
        for replica_id in await list_applied_ids(config):
            replica_changes.cancel_changes(operator_directory, [replica_id])
            request.report_step(f"an earlier generation applied the change of replica {replica_id}")
        return await change_type(config, request).run()

    with asyncio.Runner(loop_factory=DaemonResolverLoop) as runner:
        generation = runner.run(config.credentials.pin.run_per_generation(run_change))
    replica_changes.complete_changes(operator_directory, generation)
    return generation


def format_ids(voters: Sequence[Voter]) -> str:
    return ", ".join(str(voter.replica_id) for voter in voters)
