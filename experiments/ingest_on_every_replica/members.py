"""`benchmarks/faults/distributed_job.py members`, with members that work with one given replica.

    PYTHONPATH=. python members.py REPLICA_ID DEPLOYMENT MACHINE_INDEX MACHINE_COUNT ...

The workers of every replica announce the leader's term, so the members ignore all but one.
"""

import sys
from unittest.mock import patch

from benchmarks.faults import distributed_job
from fedauc.member.member import Member
from fedauc.protocol.member_messages import ReplicaMessage
from fedauc.simulation.members.simulated_member import SimulatedMember


def run_members(home_replica_id: int, arguments: list[str]) -> None:
    def handle_message(member: Member, replica_id: int, message: ReplicaMessage) -> None:
        if replica_id == home_replica_id:
            Member.handle_message(member, replica_id, message)

    with patch.object(SimulatedMember, "handle_message", handle_message):
        distributed_job.app(["members", *arguments])


if __name__ == "__main__":
    run_members(int(sys.argv[1]), sys.argv[2:])
