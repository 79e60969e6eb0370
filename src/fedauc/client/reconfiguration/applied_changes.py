"""A change is applied at most once, even if a restored roster still lists it.

The log has the voters of every generation. One that followed the change and has it has applied it.
"""

import asyncio
from contextlib import closing, suppress

from fedauc.client.operator.generation_connection import GenerationConnection
from fedauc.deployment.config import OperatorConfig
from fedauc.deployment.replica_changes import is_change_applied, list_pending_changes
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.protocol.generation_messages import GetReport, ReplicaReport
from fedauc.replication.contract.generation import Voter


async def list_applied_ids(config: OperatorConfig) -> list[int]:
    """Return the replica IDs whose pending change was applied, and later changed again."""
    roster, generation = load_roster(config.directory), config.get_generation()
    changes = list_pending_changes(roster, generation)
    numbers = {
        replica_id: number
        for replica_id, number in roster.change_generation_numbers.items()
        if replica_id in changes and number + 1 < generation.number
    }
    if not numbers:
        return []

    async def fetch_voters(voter: Voter) -> dict[int, tuple[Voter, ...]]:
        address, request = config.get_address(voter), GetReport(lists_voters=True)
        connection = GenerationConnection(config, voter.replica_id, address, [voter.key_digest])
        with closing(connection), suppress(FedaucError):
            return (await connection.call_replica(request, ReplicaReport)).voters_by_number
        return {}

    histories = await asyncio.gather(*map(fetch_voters, generation.voters))
    return [
        replica_id
        for replica_id, recorded_number in numbers.items()
        if any(
            number > recorded_number and is_change_applied(replica_id, changes[replica_id], voters)
            for history in histories
            for number, voters in history.items()
        )
    ]
