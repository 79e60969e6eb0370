"""A planned record is proposed only once enough of its voters can elect a leader.

A voter counts if it can sync a file, reaches the leader, and has synced the committed entries.
"""

import asyncio
import time

from msgspec.structs import replace

from fedauc.client.reconfiguration.change import Change, ChangeRequest, format_ids
from fedauc.client.reconfiguration.survey import POLL_SECONDS
from fedauc.deployment.config import OperatorConfig
from fedauc.deployment.pending_copies import PendingCopies
from fedauc.deployment.replica_changes import find_initial_key
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.pki.authority_signatures import sign_generation
from fedauc.protocol.generation_messages import PrepareGeneration, ProposeGeneration, ReplicaReport
from fedauc.replication.consensus.quorum import count_majority
from fedauc.replication.contract.generation import Generation, GenerationError, Voter
from fedauc.replication.generations.planning import plan_generation
from fedauc.replication.storage.voter_file import format_initial_voter_id

CATCH_UP_PASS_COUNT = 3  # Each pass copies what was committed during the previous one.
FIRST_QUORUM_SIZES = {1: 1, 2: 2, 3: 3, 4: 3, 5: 4}  # By voter count. All start as `recovering`.
_FORCE_ADVICE = "If no majority can return, use `fedauc recover` and `fedauc reconfigure --force`"


class PlannedChange(Change):
    def __init__(self, config: OperatorConfig, request: ChangeRequest) -> None:
        super().__init__(config, request)
        self._disk_errors: dict[int, str] = {}  # By replica ID.

    async def change_generation(self) -> None:
        parent, survey = self.parent, self.survey
        await self.find_present_voters()
        discarded = self._list_discarded()
        key_digests = [survey.identify_voter(voter).key_digest for voter in self.voters]
        if self.archive_url:
            # A current archive without its identity is lost, and must not pass for a new one.
            await self.check_archive(may_create=self.archive_url != parent.archive_url)
        await self._omit_voters_without_disk()
        self._record_copies()
        survey.set_request(
            PrepareGeneration(
                self.delegation, parent, self.archive_url, key_digests, self._list_rejoining_keys()
            )
        )
        voters = await self._identify_voters()
        if (voters, self.archive_url, discarded) == (parent.voters, parent.archive_url, []):
            return
        self._require_first_quorum()
        self._confirm_losses(discarded)
        self.request.report_step(f"copying the log to replicas {format_ids(self.present_voters)}")
        for _ in range(CATCH_UP_PASS_COUNT):
            copied_index = await self._wait_for_copies()
        await self.check_archived_entries(copied_index)
        await self._omit_voters_without_disk()
        self._require_first_quorum()
        await self._propose_record(voters, discarded)

    def _record_copies(self) -> None:
        copies = PendingCopies(self.config.directory, self.parent)
        copies.add_copy(self.archive_url, self.archive_url)
        for voter in map(self.survey.identify_voter, self.present_voters):
            if (report := self.survey.get_report(voter)) and report.role != "voter":
                copies.add_copy(voter.key_digest, f"replica {voter.replica_id}")

    def _list_discarded(self) -> list[Generation]:
        conflicts = self.config.credentials.pin.conflicts
        digests = set(self.request.discarded_digests).difference(self.parent.superseded_digests)
        if unknown_digests := digests.difference(conflicts):
            raise GenerationError(
                f"no replica knows a conflicting generation {min(unknown_digests)}; "
                "`fedauc status` lists those that --discard accepts"
            )
        return [conflicts[digest] for digest in sorted(digests)]

    def _list_rejoining_keys(self) -> tuple[str, ...]:
        """Return the keys of the sealed directories that a majority of generation 0 waits for.

        After an upgrade, all voters have restarted, so their election needs one more replica.
        """
        parent, survey = self.parent, self.survey
        roles = {v.replica_id: item.role for v in parent.voters if (item := survey.get_report(v))}
        has_majority = list(roles.values()).count("voter") >= count_majority(len(parent.voters))
        if parent.number or self.find_leader() or not has_majority:
            return ()
        roster = load_roster(self.config.directory)
        return tuple(find_initial_key(roster, key) for key in roles if roles[key] != "voter")

    async def _identify_voters(self) -> tuple[Voter, ...]:
        survey = self.survey
        if reason := await survey.wait_for_condition(
            lambda: survey.describe_absence(self.present_voters)
        ):
            raise GenerationError(reason)
        return tuple(
            voter if voter.voter_id else self._identify_initial_voter(voter)
            for voter in map(survey.identify_voter, self.voters)
        )

    def _identify_initial_voter(self, voter: Voter) -> Voter:
        """A replica of generation 0 has no voter ID and no pinned key until it answers."""
        replica_id = voter.replica_id
        if not (key_digest := find_initial_key(load_roster(self.config.directory), replica_id)):
            raise GenerationError(
                f"roster.json lacks the key of replica {replica_id}, and "
                f"{self.survey.describe_absence([voter])}"
            )
        return replace(voter, voter_id=format_initial_voter_id(replica_id), key_digest=key_digest)

    async def _omit_voters_without_disk(self) -> None:
        """Entering a generation writes to the disk, even if the replica has nothing to copy."""
        voters = self.present_voters
        errors = await asyncio.gather(*map(self.survey.describe_disk_error, voters))
        for voter, error in zip(voters, errors, strict=True):
            if error:
                self._disk_errors[voter.replica_id] = error
                self.request.absent_voters.append(voter)
                if self.pending_changes.get(voter.replica_id):
                    raise GenerationError(error)
                self.request.report_step(f"warning: {error}")
        self.present_voters = [item for item in voters if item.replica_id not in self._disk_errors]

    def _require_first_quorum(self) -> None:
        voters = self.voters
        required_count = FIRST_QUORUM_SIZES[len(voters)]
        if len(self.present_voters) < required_count:
            reasons = [
                self._disk_errors.get(voter.replica_id) or self.survey.describe_absence([voter])
                for voter in voters
            ]
            raise GenerationError(
                f"the next generation needs {required_count} of its {len(voters)} replicas, but "
                f"{'; '.join(filter(None, reasons))}. Start each, replace it with `fedauc "
                f"enroll`, or remove it with `fedauc revoke`. {_FORCE_ADVICE}"
            )

    def _confirm_losses(self, discarded: list[Generation]) -> None:
        questions = [
            f"Discard the versions of generation {item.number} ({item.digest})?"
            for item in discarded
        ]
        if self.parent.archive_url and not self.archive_url:
            questions.append(f"Stop writing to the archive {self.parent.archive_url}?")
        for question in questions:
            self.request.confirm_step(question)

    def _get_copied_index(self, voter: Voter, required_index: int) -> int:
        if not (report := self.survey.get_report(voter)):
            return 0
        if report.role == "voter" and report.status.leader_id is None:
            # Its peers refuse a changed key until the record names it. It then copies the rest.
            current = self.parent.get_voter(voter.replica_id)
            has_new_key = current and current.key_digest not in ("", voter.key_digest)
            return required_index if has_new_key else 0
        return min(report.commit_index, report.durable_position[1])

    async def _wait_for_copies(self) -> int:
        """Return the leader's commit index of now, once the voters and any archive reach it."""
        survey = self.survey
        if reason := await survey.wait_for_condition(self.describe_missing_leader):
            raise GenerationError(f"{reason}. {_FORCE_ADVICE}")
        required_index = self.get_commit_index()

        def list_copies() -> list[tuple[int, str]]:
            """Return each copy's last index and its description."""
            copies = [
                (self._get_copied_index(voter, required_index), self.describe_voter(voter))
                for voter in self.present_voters
            ]
            if self.archive_url:
                leader = self.find_leader()
                if leader and (report := survey.get_report(leader)):
                    copies.append((report.archived_index, report.error or "the archive"))
                else:
                    copies.append((0, self.describe_missing_leader()))
            return copies

        def describe_delay() -> str:
            index, description = min(list_copies())
            is_behind = index < required_index
            return f"a copy has {index} of {required_index} entries ({description})" * is_behind

        if reason := await survey.wait_for_condition(
            describe_delay, lambda: sum(min(index, required_index) for index, _ in list_copies())
        ):
            raise GenerationError(f"the generation is unchanged, because {reason}")
        return required_index

    async def _propose_record(self, voters: tuple[Voter, ...], discarded: list[Generation]) -> None:
        """Propose to each new leader, until a replica reports the commit and the pin moves."""
        deadline, accepted_term = time.monotonic() + self.request.timeout_seconds, None
        refusal = ""
        while time.monotonic() < deadline:
            leader = self.find_leader()
            report = self.survey.get_report(leader) if leader else None
            if leader and report and (term := report.status.term) != accepted_term:
                record = plan_generation(self.parent, term, voters, self.archive_url, discarded)
                request = ProposeGeneration(
                    self.delegation, sign_generation(self.authority, record)
                )
                try:
                    await self.survey.get_connection(leader).call_replica(request, ReplicaReport)
                    accepted_term, refusal = term, ""
                except FedaucError as error:
                    refusal = str(error)
            await asyncio.sleep(POLL_SECONDS)
        raise GenerationError(
            "the next generation is not confirmed, and can still take effect; repeat the command: "
            f"{refusal or self.describe_missing_leader()}"
        )
