"""A forced record names only sealed directories, and is signed after the operator saw its base."""

import asyncio
from functools import partial

from fedauc.client.operator.key_changes import create_roster_request
from fedauc.client.reconfiguration.change import Change, format_ids
from fedauc.deployment.archive_store import ArchiveStore, ArchiveStoreError
from fedauc.deployment.replica_changes import complete_changes
from fedauc.deployment.roster import mark_replaced
from fedauc.pki.authority_signatures import sign_generation
from fedauc.process import run_in_daemon_thread
from fedauc.protocol.generation_messages import PrepareGeneration, RequireRevocations
from fedauc.replication.contract.archive import ArchiveEnd, archive_generation, read_archive_end
from fedauc.replication.contract.generation import GenerationError
from fedauc.replication.generations.planning import ForcedPlan, plan_forced_generation


class ForcedChange(Change):
    async def change_generation(self) -> None:
        pin, survey = self.config.credentials.pin, self.survey
        # The archive comes first, because an outdated operator directory learns the pin from it.
        token, archive_end = await self._read_archive() if self.archive_url else ("", None)
        await self.find_present_voters()
        if self._is_complete():
            return
        await survey.wait_for_condition(survey.describe_first_attempts)
        self._require_sealed_voters()
        if self.archive_url:
            await self.check_archive(False, token)
        survey.set_request(PrepareGeneration(self.delegation, None, "", []))
        present_voters = self.present_voters
        if reason := await survey.wait_for_condition(
            lambda: survey.describe_absence(present_voters)
        ):
            raise GenerationError(reason)
        plan = plan_forced_generation(
            list(filter(None, map(survey.get_report, present_voters))),
            map(survey.identify_voter, present_voters),
            [self.parent, *pin.conflicts.values()],
            self.archive_url,
            archive_end,
            self.request.discarded_digests,
        )
        plan.warnings.extend([*plan.rollback_warnings, *self._list_loss_warnings(plan)])
        self._confirm_plan(plan)
        await self._require_revocations(plan)
        complete_changes(self.config.directory, self.parent)  # The plan can omit its voters.
        generation = sign_generation(self.authority, plan.generation)
        if self.archive_url:
            archive_generation(ArchiveStore(self.archive_url), generation)
        pin.observe_generation(generation)
        await asyncio.Event().wait()

    def _list_loss_warnings(self, plan: ForcedPlan) -> list[str]:
        """Intact directories do not show a rollback, but the base may have a record of it."""
        base = plan.generation.base
        return [
            f"The log of replica {voter.replica_id} lacks {version}. This confirms its loss. If a "
            "replica or a copy has that version, restore from it instead."
            for voter in self.present_voters
            if base and voter.replica_id == base.replica_id
            if (version := self.survey.get_lost_version(voter))
        ]

    async def _require_revocations(self, plan: ForcedPlan) -> None:
        """The base can lack some, and the generation serves as soon as it is signed."""
        if plan.warnings:  # Otherwise the base shows which keys have connected.
            mark_replaced(self.config.directory)
        request = RequireRevocations(self.delegation, create_roster_request(self.config.directory))
        for voter in self.present_voters:
            await self.survey.call_replica(voter, request, object)

    async def _read_archive(self) -> tuple[str, ArchiveEnd]:
        try:
            store = ArchiveStore(self.archive_url)
            # A mount without its server blocks the first read. A large listing needs no limit.
            async with asyncio.timeout(self.request.timeout_seconds):
                token = await run_in_daemon_thread(
                    partial(store.read_token, self.config.cluster_id)
                )
            await asyncio.to_thread(store.check_completeness)
            end = await asyncio.to_thread(read_archive_end, store)
        except TimeoutError:
            raise GenerationError(
                f"archive {self.archive_url} does not respond within "
                f"{self.request.timeout_seconds:g} s"
            ) from None
        except ArchiveStoreError as error:
            raise GenerationError(
                f"{error}. If the archive is lost, continue from the replicas with --archive none"
            ) from error
        if end.generation:
            self.config.credentials.pin.observe_generation(end.generation)
        return token, end

    def _is_complete(self) -> bool:
        """Return whether the parent is the record of this run, or of an interrupted one."""
        parent = self.parent
        return (
            parent.is_forced
            and parent.archive_url == self.archive_url
            and set(parent.superseded_digests).issuperset(self.request.discarded_digests)
            and not self.pending_changes
            and bool(self.present_voters)
            and all(self.survey.identify_voter(voter) == voter for voter in self.present_voters)
        )

    def _require_sealed_voters(self) -> None:
        if leader := self.find_leader():
            raise GenerationError(
                f"replica {leader.replica_id} leads generation {self.parent.number}. Omit --force, "
                "or stop that generation's replicas"
            )
        if not self.present_voters:
            raise GenerationError(
                f"no replica answers: {self.survey.describe_absence(self.voters)}"
            )
        unsealed_voters = [
            voter
            for voter in self.present_voters
            if (report := self.survey.get_report(voter)) and report.role == "voter"
        ]
        if unsealed_voters:
            raise GenerationError(
                f"--force requires sealed replicas, unlike {format_ids(unsealed_voters)}. Stop "
                "each, run `fedauc recover` on its directory, and start it"
            )

    def _confirm_plan(self, plan: ForcedPlan) -> None:
        generation, report_step = plan.generation, self.request.report_step
        assert generation.base is not None
        replica_id = generation.base.replica_id
        source = "the archive" if replica_id is None else f"replica {replica_id}"
        report_step(
            f"replicas {format_ids(generation.voters)} will continue from the "
            f"{generation.base.last_index} log entries of {source}"
        )
        for warning in plan.warnings:
            report_step(f"warning: {warning}")
        key_digests = {voter.key_digest for voter in generation.voters}
        for voter in self.parent.voters:
            connection = self.survey.get_connection(voter)
            if connection.key_digest not in {"", *key_digests}:
                report_step(f"warning: {connection.name} runs, but its log is not used.")
        self.request.confirm_step(f"Sign generation {generation.number}?")
