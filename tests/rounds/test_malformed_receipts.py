import pytest

from fedauc.masking.leader import MAX_FAILED_CHECKS
from fedauc.protocol.member_messages import HelperUpload, Update, compute_payload_digest
from fedauc.training.contract.masked_payload import Masker
from tests.rounds.harness import System, create_roster


def test_malformed_payload_is_not_accepted_in_the_next_epoch():
    system = System([(50, 200), (5, 200), *[(50, 200)] * 4])
    member, other_indexes = system.members[1], [0, 2, 3, 4, 5]
    roster = create_roster([item.name for item in system.members])
    for ingest in system.peers[1].ingests:
        ingest.handle_coordinator_message(roster)
    member.connect_helper()
    system.start_job(rounds=30)

    def create_payloads(version_offset):
        model = member.session.model
        return Masker(member.helper_key.public_key, 1, system.draw_secret).mask_for_helper(
            member.compute_update(), model.version + version_offset, model.gradient_norms
        )

    def send_payloads(payload, upload):
        version, key = member.session.model.version, member.helper_key.public_key
        member.send(HelperUpload(version, upload, key))
        member.send(Update(1, version, payload, key))
        system.run_until_idle()

    for _ in range(MAX_FAILED_CHECKS):
        send_payloads(*create_payloads(version_offset=1000))
        system.send_updates(other_indexes)
    send_payloads(*(valid_payloads := create_payloads(version_offset=0)))
    system.restart()
    for item in system.members:
        item.connect()
    send_payloads(*valid_payloads)
    system.send_updates(other_indexes)
    digest = compute_payload_digest(valid_payloads[0])
    statuses = [receipt.status for receipt in member.receipts if receipt.digest == digest]
    assert statuses == ["malformed", "expired"]


@pytest.mark.parametrize("hidden_size", [1, 4, 20, 1023, 1024])
def test_wrong_mask_fails_the_range_check(hidden_size):
    system = System()
    system.start_job((hidden_size,), rounds=2)
    member = system.members[0]
    model, key = member.session.model, member.helper_key.public_key
    payload = Masker(key, 0, system.draw_secret).mask_for_leader(
        member.compute_update(), model.version + 1000, model.gradient_norms
    )
    member.send(Update(1, model.version, payload, key))
    system.send_updates(range(1, 6))
    assert member.receipts[-1].status == "malformed"
