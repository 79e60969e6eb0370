"""The helper's part in a round: uploads, keys and epochs."""

from random import Random

import pytest
from msgspec.structs import replace

from fedauc.masking.plan import MIN_GROUP_ROWS
from fedauc.masking.streams import HISTOGRAM_BYTES, KEY_BYTES, MaskStream
from fedauc.pki.identity import Identity
from fedauc.rounds.messages.role_messages import Ping, StartRound
from fedauc.rounds.roles.replica_roles import ReplicaRoles
from fedauc.rounds.worker.member_link import MESSAGES_PER_MODEL, MemberLink
from fedauc.training.contract.masked_payload import Masker
from fedauc.training.contract.payload import HEADER
from tests.rounds.harness import Peer, System, create_roster
from tests.rounds.masked_rounds import (
    ROW_COUNTS,
    UNSCREENED,
    USUAL_ROUTES,
    list_routes,
    restart_member,
    run_checked_round,
)

# Members with odd indexes upload their masked values to the helper.


@pytest.fixture
def system():
    """A job after its first round, in which every round needs every member."""
    system = System(ROW_COUNTS)
    roster = create_roster([*(member.name for member in system.members), "late_bank"])
    for worker in system.peers[1].workers:
        worker.handle_coordinator_message(roster)
    for member in system.members:
        member.connect_helper()
        member.session._inherited_id = 0, 0  # As after the job's announcement.
    system.start_job(rounds=30, screening=UNSCREENED, quorum_fraction=1)
    run_checked_round(system)
    return system


def upload_to_second_worker(system, name, upload):
    worker, link = (
        system.peers[1].workers[1],
        MemberLink(Identity("member", name, 99, 0), [].append, pytest.fail),
    )
    worker.add_link(link)
    worker.handle_member_message(link, upload)


def test_each_holder_receives_either_the_values_or_their_key(system):
    member, uploads = system.members[1], []
    upload = member.upload_to_helper
    member.upload_to_helper = lambda message: (uploads.append(message), upload(message))
    for _ in range(MESSAGES_PER_MODEL + 1):
        run_checked_round(system)
        assert list_routes(system) == USUAL_ROUTES
    key = member.session._masker.mask_key
    assert key in member.updates[-1].payload and key not in uploads[-1].payload
    assert len(member.updates[-1].payload) == 60 + 2 * ROW_COUNTS[1][1]


@pytest.mark.parametrize("has_arrived", [False, True])
def test_update_counts_once_after_the_helper_connection_closes(system, has_arrived):
    member = system.members[1]
    if not has_arrived:
        member.upload_to_helper = lambda message: None
    member.send_update()
    system.run_until_idle()
    member.session.handle_disconnect(1)
    run_checked_round(system)
    assert list_routes(system)[1] == has_arrived
    assert member.receipts[-1].status == ("conflict" if has_arrived else "accepted")


def test_restarted_member_replaces_an_update_whose_upload_was_lost(system):
    member = system.members[1]
    member.upload_to_helper = lambda message: None
    system.send_updates([1])
    restart_member(system)
    del member.upload_to_helper
    member.connect_helper()
    member.connect()
    for expected_route in (0, 0, 1):  # The earlier process may have answered a proposal too.
        run_checked_round(system)
        assert list_routes(system)[1] == expected_route


def test_round_of_a_new_epoch_uses_both_routes(system):
    system.send_updates(range(7))
    system.coordinator.get_model().stop_rounds()
    system.run_until_idle()
    run_checked_round(system)
    assert list_routes(system) == USUAL_ROUTES


@pytest.mark.parametrize("name", ["bank_1", "bank_2", "late_bank", "unknown_bank"])
@pytest.mark.parametrize("size_bytes", [None, 30, 500])
def test_extra_upload_changes_no_sum(system, name, size_bytes):
    member = system.members[1]
    upload = member.upload_to_helper

    def upload_twice(message):
        upload(message)
        copy = replace(message, payload=message.payload[:size_bytes])
        upload_to_second_worker(system, name, copy)

    member.upload_to_helper = upload_twice
    assert run_checked_round(system).refusals == []


def test_damaged_upload_fails_the_range_check(system):
    member = system.members[1]
    upload = member.upload_to_helper
    member.upload_to_helper = lambda message: upload(
        replace(message, payload=message.payload[:-1] + bytes([message.payload[-1] ^ 1]))
    )
    system.send_updates()
    assert member.receipts[-1].status == "malformed" and len(system.list_records()) == 1


def test_upload_without_the_histogram_that_the_leader_expects_is_refused(system):
    """Under a mask whose counts sum to 0 modulo 256, the absent histogram changes no product."""
    member = system.members[1]
    key, upload = system.draw_secret(KEY_BYTES), member.upload_to_helper
    while MaskStream(key).expand_histogram_mask(member.session.model.version, 0).sum() % 256:
        key = system.draw_secret(KEY_BYTES)
    member.session._masker, member.session._draw_secret = None, lambda size: key

    def upload_as_large_batch(message):
        fields = list(HEADER.unpack_from(message.payload))
        assert fields[3] < MIN_GROUP_ROWS
        fields[1] = fields[3] = MIN_GROUP_ROWS  # The fraud class's row count and batch size.
        payload = HEADER.pack(*fields) + message.payload[HEADER.size : -HISTOGRAM_BYTES]
        upload(replace(message, payload=payload))

    member.upload_to_helper = upload_as_large_batch
    system.send_updates()
    assert member.receipts[-1].status == "malformed" and len(system.list_records()) == 1


def test_delayed_upload_does_not_replace_a_newer_one(system):
    member, uploads = system.members[1], []
    upload = member.upload_to_helper

    def upload_with_earlier_ones(message):
        uploads.append(message)
        for item in reversed(uploads):
            upload(item)

    member.upload_to_helper = upload_with_earlier_ones
    for version_count in (2, 3, 4):
        system.send_updates()
        assert len(system.list_records()) == version_count
        assert list_routes(system) == USUAL_ROUTES


@pytest.mark.parametrize("seed", range(4))
def test_round_closes_whichever_uploads_reach_the_helper(system, seed):
    generator = Random(seed)

    def disturb_uploads(member):
        upload, earlier_uploads = member.upload_to_helper, []

        def upload_random_selection(message):
            model = member.session.model
            masker = Masker(message.helper_key, member.index, system.draw_secret)
            _, values = masker.mask_for_helper(
                member.compute_update(), model.version, model.gradient_norms
            )
            of_second_process = replace(message, payload=values)
            truncated = replace(message, payload=message.payload[:80])
            candidates = [message, of_second_process, truncated, *earlier_uploads[-2:]]
            for item in generator.sample(candidates, generator.randrange(4)):
                upload(item)
            earlier_uploads.append(message)

        member.upload_to_helper = upload_random_selection

    for member in system.members[1::2]:
        disturb_uploads(member)
    for version_count in range(2, 8):
        system.send_updates()
        system.run_until_idle(seconds=11)
        assert system.list_participants() == [list(range(8))] * version_count
        record = system.list_records()[-1]
        assert record.refusals == [] and not record.masking.has_wrapped


def test_member_is_not_asked_again_for_an_upload_that_has_arrived(system):
    system.send_updates(range(7))
    update_counts = [len(member.updates) for member in system.members]
    for _ in range(3):
        system.run_until_idle(seconds=11)
    assert [len(member.updates) for member in system.members] == update_counts


@pytest.mark.parametrize("delayed_version", [0, 1])
def test_keys_that_overtake_the_start_of_their_round_wait_for_it(delayed_version):
    system, delayed = System(), []
    helper = system.peers[1]

    def delay_start(sender_id, message):
        if isinstance(message, StartRound) and message.version == delayed_version:
            delayed.append(message)
        else:
            Peer.handle_peer_message(helper, sender_id, message)

    helper.handle_peer_message = delay_start
    system.start_job()
    for _ in range(delayed_version + 1):
        system.send_updates()
    assert len(system.list_records()) == delayed_version
    Peer.handle_peer_message(helper, 0, *delayed)
    system.run_until_idle(90)
    assert len(system.list_records()) == delayed_version + 1, system.get_status().waiting_reason


def test_renewal_of_the_helpers_certificate_ends_its_epoch():
    environment, messages, serial = System().create_environment(1, 1, lambda *_: None), [], 1
    vars(environment).update(
        get_certificate_serial=lambda: serial,
        sign_key=lambda key: bytes([serial]),
        send_to_peer=lambda peer_id, message: messages.append(message),
    )
    roles = ReplicaRoles(environment)

    def send_ping(epoch_number, helper_id):
        key = messages[-1].public_key if helper_id else b""
        roles.handle_request(0, Ping((1, epoch_number), 1, helper_id, key, 0))
        return messages[-1].is_intact, messages[-1].signature[0]

    assert [send_ping(1, None), send_ping(1, 1)] == [(True, 1)] * 2
    serial = 2
    assert send_ping(1, 1) == (False, 1)
    assert [send_ping(2, None), send_ping(2, 1)] == [(True, 2)] * 2
