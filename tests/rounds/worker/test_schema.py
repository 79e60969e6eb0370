"""What a worker answers to `member --check`."""

from fedauc.pki.identity import Enrollment, Identity
from fedauc.protocol.member_messages import GetSchema
from fedauc.rounds.state.records import MembersEnrolled
from fedauc.rounds.worker.member_link import MemberLink
from tests.rounds.harness import System


def test_schema_has_the_members_current_ceilings_for_that_model():
    system = System()
    system.start_job()
    for ceilings in (100, 4000), (300, 9000):
        models = {"default": ceilings, "mule": (1, 2)}
        enrollment, received = Enrollment("bank_1", 2, ceilings, models=models), []
        system.coordinator.propose_record(MembersEnrolled([enrollment]))
        system.run_until_idle()
        identity = Identity("member", "bank_1", 99, 0)
        link = MemberLink(identity, received.append, received.append, "default")
        system.workers[0].add_link(link)
        system.workers[0].handle_member_message(link, GetSchema())
        assert received[-1].row_ceilings == ceilings
