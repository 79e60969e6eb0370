"""Polls each replica by itself, so that a silent one delays no other's report."""

import asyncio
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from typing import Self

from msgspec.structs import replace

from fedauc.client.operator.connection import Result
from fedauc.client.operator.generation_connection import GenerationConnection
from fedauc.deployment.config import OperatorConfig, ReplicaAddress
from fedauc.errors import FedaucError
from fedauc.protocol.generation_messages import (
    CheckArchive,
    GetReport,
    PrepareGeneration,
    ReplicaReport,
    RequireRevocations,
)
from fedauc.protocol.operator_errors import UnavailableError
from fedauc.replication.contract.generation import Voter
from fedauc.replication.contract.interface import DirectoryReport

POLL_SECONDS = 0.1


@dataclass(eq=False)
class Endpoint:
    """The directory that answers for one replica ID at one address."""

    connection: GenerationConnection
    answer: ReplicaReport | None = None  # To the survey's current request.
    error: str = ""  # Why the last attempt brought no answer.


class Survey:
    def __init__(
        self, config: OperatorConfig, voters: Iterable[Voter], timeout_seconds: float
    ) -> None:
        self._config, self._timeout_seconds = config, timeout_seconds
        self._request: GetReport | PrepareGeneration = GetReport()
        key_digests: dict[tuple[int, ReplicaAddress], set[str]] = {}
        for voter in voters:
            key_digests.setdefault(self._get_location(voter), set()).add(voter.key_digest)
        self._endpoints = {
            location: Endpoint(GenerationConnection(config, *location, digests))
            for location, digests in key_digests.items()
        }

    def __enter__(self) -> Self:
        endpoints = self._endpoints.values()
        self._tasks = [asyncio.create_task(self._poll_endpoint(item)) for item in endpoints]
        return self

    def __exit__(self, *exception_info: object) -> None:
        for task, endpoint in zip(self._tasks, self._endpoints.values(), strict=True):
            task.cancel()
            endpoint.connection.close()

    def set_request(self, request: PrepareGeneration) -> None:
        self._request = request
        for endpoint in self._endpoints.values():
            endpoint.answer = None

    def get_connection(self, voter: Voter) -> GenerationConnection:
        return self._endpoints[self._get_location(voter)].connection

    async def call_replica(
        self,
        voter: Voter,
        request: GetReport | CheckArchive | RequireRevocations,
        result_type: type[Result],
    ) -> Result:
        """A replica that restarts meanwhile is asked again."""
        connection, error = self.get_connection(voter), None
        with suppress(TimeoutError):
            async with asyncio.timeout(self._timeout_seconds):
                while True:
                    try:
                        return await connection.call_replica(request, result_type)
                    except UnavailableError as caught:
                        error = caught
                    await asyncio.sleep(POLL_SECONDS)
        subject = "its archive" if isinstance(request, CheckArchive) else "its disk"
        raise error or UnavailableError(
            f"{connection.name} has waited for {subject} for {self._timeout_seconds:g} s"
        )

    async def describe_disk_error(self, voter: Voter) -> str:
        """Return "" once the replica has synced a file."""
        try:
            await self.call_replica(voter, GetReport(checks_disk=True), ReplicaReport)
        except FedaucError as error:
            return str(error)
        return ""

    def get_report(self, voter: Voter) -> DirectoryReport | None:
        answer = self._get_answer(voter)
        return answer.directory if answer else None

    def requires_archive_choice(self, voter: Voter) -> bool:
        answer = self._get_answer(voter)
        return bool(answer and answer.requires_archive_choice)

    def get_lost_version(self, voter: Voter) -> str:
        answer = self._get_answer(voter)
        return answer.lost_version if answer else ""

    def is_serving(self, voter: Voter) -> bool:
        answer = self._get_answer(voter)
        digest = self._config.credentials.pin.digest
        return bool(answer and answer.is_serving and answer.directory.generation.digest == digest)

    def identify_voter(self, voter: Voter) -> Voter:
        """Return `voter` with the voter ID and the key of the directory that answers for it."""
        if not (report := self.get_report(voter)):
            return voter
        key_digest = self.get_connection(voter).key_digest
        return replace(voter, voter_id=report.voter_id, key_digest=key_digest)

    def describe_absence(self, voters: Iterable[Voter]) -> str:
        """Return why some of `voters` have no report, or ""."""
        reasons = []
        for voter in voters:
            endpoint = self._endpoints[self._get_location(voter)]
            name = endpoint.connection.name
            if endpoint.answer is None:
                reasons.append(endpoint.error or f"{name} does not respond")
            elif not self.get_report(voter):
                reasons.append(f"{name} has another key than its newest enrollment")
        return "; ".join(reasons)

    def describe_first_attempts(self) -> str:
        """Return "" once each address has answered or failed."""
        is_done = all(item.answer or item.error for item in self._endpoints.values())
        return "" if is_done else "a replica does not respond"

    async def wait_for_condition(
        self, describe_delay: Callable[[], str], get_progress: Callable[[], int] = lambda: 0
    ) -> str:
        """Return "" when `describe_delay` does, or its text after a timeout without progress."""
        progress, progress_time = get_progress(), time.monotonic()
        while reason := describe_delay():
            if get_progress() > progress:
                progress, progress_time = get_progress(), time.monotonic()
            if time.monotonic() > progress_time + self._timeout_seconds:
                break
            done, _ = await asyncio.wait(self._tasks, timeout=POLL_SECONDS / 2)
            for task in done:
                task.result()
        return reason

    def _get_location(self, voter: Voter) -> tuple[int, ReplicaAddress]:
        return voter.replica_id, self._config.get_address(voter)

    def _get_answer(self, voter: Voter) -> ReplicaReport | None:
        endpoint = self._endpoints[self._get_location(voter)]
        has_key = voter.key_digest in ("", endpoint.connection.key_digest)
        return endpoint.answer if has_key else None

    async def _poll_endpoint(self, endpoint: Endpoint) -> None:
        pin = self._config.credentials.pin
        while True:
            request = self._request
            try:
                answer = await endpoint.connection.call_replica(request, ReplicaReport)
                for generation in (answer.directory.generation, *answer.conflicts):
                    pin.observe_generation(generation)
                # The handshake has sent it the pin, so an outdated replica is about to restart.
                is_outdated = self._config.get_generation().is_newer_than(
                    answer.directory.generation
                )
                is_valid = request is self._request and not is_outdated
                endpoint.answer, endpoint.error = answer if is_valid else None, ""
            except FedaucError as error:
                endpoint.answer, endpoint.error = None, str(error)
            await asyncio.sleep(POLL_SECONDS)
