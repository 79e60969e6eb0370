"""See journal/bugs/rounds/deposed-leader-refuses-an-accepted-update.md."""

import pytest
from msgspec.structs import replace

from fedauc.pki.identity import Identity
from fedauc.protocol.member_messages import HelperUpload, Reply, Subscribe, Update
from fedauc.rounds.worker.member_link import MemberLink
from fedauc.training.contract.masked_payload import Masker
from tests.rounds.harness import System, create_roster


def test_deposed_leader_does_not_answer_an_accepted_update_with_malformed():
    system, old_messages = System(), []
    member, old_ingest = system.members[1], system.ingests[0]
    for ingest in system.peers[1].ingests:
        ingest.handle_coordinator_message(create_roster([item.name for item in system.members]))
    member.connect_helper()
    system.start_job(rounds=3)
    model = member.session.model
    old_link = MemberLink(
        Identity("member", member.name, member.index + 1, 0), old_messages.append, pytest.fail
    )
    old_ingest.add_link(old_link)
    old_ingest.handle_member_message(old_link, Subscribe(model.position))

    system.restart()
    for item in system.members:
        item.connect()
    key = member.helper_key.public_key
    payload, upload = Masker(key, member.index, system.draw_secret).mask_for_helper(
        member.compute_update(), model.version, model.gradient_norms
    )
    update = Update(1, model.version, payload, key)
    old_ingest.handle_member_message(old_link, replace(update, helper_key=b""))
    old_ingest.flush_updates()
    member.send(HelperUpload(model.version, upload, key))
    member.send(update)
    system.send_updates([0, 2, 3, 4, 5])

    old_receipts = [item.receipt for item in old_messages if isinstance(item, Reply)]
    assert {item.status for item in member.receipts + old_receipts if item} == {"accepted"}
