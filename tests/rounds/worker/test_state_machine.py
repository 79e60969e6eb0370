"""Members that bend the protocol never stop the other members' job."""

import gc
from contextlib import suppress
from random import Random

import numpy as np
import pytest

from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.pki.identity import Identity
from fedauc.protocol import member_messages as messages
from fedauc.protocol.data_report import DataReport
from fedauc.protocol.member_messages import Subscribe, Update
from fedauc.rounds.worker.member_link import MESSAGES_PER_MODEL, MemberLink, ProtocolError
from fedauc.training.contract.masked_payload import Masker
from fedauc.training.contract.payload import MAX_BATCH_ROWS, MAX_GRADIENT_VALUE, LocalUpdate
from tests.rounds.harness import System, create_roster
from tests.rounds.job_steps import get_outcomes

# Members that bend the protocol, and messages that outlive their worker.


OTHERS = [1, 2, 3, 4, 5]


def start_with_slow_member():
    """Member 0 has taken 5 s for an update."""
    system = System()
    system.start_job(rounds=100)
    system.send_updates()
    system.run_until_idle(5)
    system.send_updates()
    return system


def test_reconnecting_does_not_extend_a_round():
    system = start_with_slow_member()
    system.send_updates(OTHERS)
    for _ in range(4):
        system.members[0].connect()
        system.run_until_idle(0.2)
    assert len(system.list_records()) == 3


def test_refused_updates_do_not_extend_a_round():
    system = System([(50, 200)] * 60)
    system.start_job(rounds=100)
    system.send_updates(range(20, 60))
    system.run_until_idle(30)

    def send_expired_updates():
        for member in system.members[:20]:
            member.send(Update(0, 0, b""))
            system.run_until_idle(0.05)

    send_expired_updates()
    send_expired_updates()
    system.send_updates(range(20, 60))
    send_expired_updates()
    assert len(system.list_records()) == 2


def test_requesting_the_same_model_again_does_not_renew_the_message_allowance():
    system = System()
    system.start_job()
    with pytest.raises(ProtocolError):
        for _ in range(MESSAGES_PER_MODEL + 1):
            system.members[0].send(Subscribe((0, 0, False)))


def test_member_that_restarts_between_jobs_leaves_no_closed_link_in_the_worker():
    system = System()
    system.start_job(rounds=1)
    system.send_updates()
    member = system.members[0]
    member.name = "restarting"
    for _ in range(5):
        member.session.model = None  # As after a restart.
        member.connect()
        assert member.session.model.version == 1
    member.disconnect()
    system.run_until_idle()
    gc.collect()
    links = [item for item in gc.get_objects() if type(item) is MemberLink]
    assert [link for link in links if link.name == "restarting"] == []


def test_read_of_a_dead_worker_does_not_confirm_a_read_of_its_replacement():
    system = System()
    system.start_job()
    member = system.members[0]
    system.log.has_majority = False
    member.send(Subscribe(None))
    system.run_until_idle()
    system.replace_worker(0)
    system.run_until_idle()
    system.log.has_majority = True
    system.run_until_idle()

    system.log.has_majority = False
    member.session.model = None  # As after a restart.
    member.connect()
    assert member.session.model is None


def test_member_that_declined_and_then_joined_is_awaited_after_a_worker_restart():
    system = System()
    system.start_job()
    system.members[0].session.decline_job(1, "the file is missing")
    system.send_updates()
    system.replace_worker(1)
    system.run_until_idle()
    for member in system.members[1::2]:
        member.connect()
    assert system.get_status().declined_members == {}


# Well-formed messages in any order, with any counts, never stop the other members' job.


ROUND_COUNT = 4


def draw_update(random, length):
    sizes = [random.choice([0, 1, 31, 32, MAX_BATCH_ROWS]) for _ in range(2)]
    row_counts = [size and random.choice([size, 2**32 - 1]) for size in sizes]
    codes = [np.zeros(size and random.choice([1, size]), np.int16) for size in sizes]
    return LocalUpdate(row_counts, sizes, np.zeros((2, length), np.float32), codes)


def draw_messages(random, honest_member, length):
    """Return messages for the leader, and one for the helper that may contradict them."""
    model, key = honest_member.session.get_epoch_model(), honest_member.helper_key.public_key
    secret, update = random.randbytes(32), draw_update(random, length)
    job_id, version = (
        random.choice([value] * 6 + [0, value + 1, 1 << 62])
        for value in (model.job_id, model.version)
    )

    def mask_update(method, update):
        return method(Masker(key, 0, lambda size: secret), update, version, model.gradient_norms)

    helper_update = random.choice([update, draw_update(random, length)])
    payloads = [
        mask_update(Masker.mask_for_leader, update),
        mask_update(Masker.mask_for_helper, update)[0],
    ]
    choices = [messages.Update(job_id, version, payload, key) for payload in payloads] * 4
    choices += [
        messages.Subscribe(None, messages.UnansweredUpdate(job_id, version, bytes(16))),
        messages.Subscribe((job_id, version, random.random() < 0.5)),
        messages.Unsubscribe(),
        messages.Decline(job_id, "no file"),
        DataReport(job_id=job_id, row_counts=(version, version)),
    ]
    upload = mask_update(Masker.mask_for_helper, helper_update)[1]
    return random.choices(choices, k=2), messages.HelperUpload(version, upload, key)


@pytest.mark.parametrize("seed", range(20))
def test_job_finishes_whatever_one_member_tells_the_leader_and_the_helper(seed):
    random, system = Random(seed), System([(20, 200)] * 6)
    hostile_member, honest_member = system.members[:2]
    for worker in system.peers[1].workers:
        worker.handle_coordinator_message(create_roster([hostile_member.name]))
    system.start_job(rounds=ROUND_COUNT)
    length = honest_member.compute_update().gradients.shape[1]
    while system.count_steps() < ROUND_COUNT:
        closed_count = system.count_rounds() + 1
        for _ in range(3):
            leader_messages, upload = draw_messages(random, honest_member, length)
            for workers, sequence in (
                (system.workers, [messages.Subscribe(None), *leader_messages]),
                (system.peers[1].workers, [upload]),
            ):
                worker = random.choice(workers)
                worker.add_link(
                    link := MemberLink(
                        Identity("member", hostile_member.name, 1, 0), [].append, [].append
                    )
                )
                with suppress(ProtocolError):
                    for message in sequence:
                        worker.handle_member_message(link, message)
                        if random.random() < 0.7:
                            system.run_until_idle()
        system.send_updates(range(1, 6))
        system.run_until_idle(60)
        assert system.count_rounds() == closed_count
    assert system.get_status().job.state == "finished"
    assert {outcome.update_count for outcome in get_outcomes(system)[1:]} == {ROUND_COUNT}


# Payloads at the limits of admission never fail a job.


EXTREME_ROUND_COUNT = 25


def draw_payload(generator, parameter_count):
    batch_sizes = generator.choice([0, 1, 32, MAX_BATCH_ROWS], 2).tolist()
    row_counts = [size and int(generator.choice([size, 2**32 - 1])) for size in batch_sizes]
    scales = generator.choice([0, 1e-38, 1e-20, 1e-3, MAX_GRADIENT_VALUE], (2, 1))
    signs = generator.choice([-1, 0, 1], (2, generator.choice([1, parameter_count])))
    gradients = np.broadcast_to(scales * signs, (2, parameter_count)).astype(np.float32)
    codes = [
        np.sort(generator.choice([-MAX_SCORE_CODE, 0, MAX_SCORE_CODE], 2))
        .repeat(MAX_BATCH_ROWS // 2)[: size and generator.choice([1, size])]
        .astype(np.int16)
        for size in batch_sizes
    ]
    return LocalUpdate(tuple(row_counts), tuple(batch_sizes), gradients, tuple(codes))


@pytest.mark.parametrize("member_count", [3, 24])
@pytest.mark.parametrize("objective", ["pairwise", "partial-auc", "min-max", "cross-entropy"])
def test_job_finishes_with_a_member_that_sends_extreme_values(objective, member_count):
    generator = np.random.default_rng(0)
    system = System([(50, 200)] * member_count)
    system.start_job(rounds=EXTREME_ROUND_COUNT, objective=objective)
    state, sender = system.coordinator.get_model().state, system.members[0]
    weights = (
        system.coordinator.get_model()
        .record_reader.read_snapshot(state.job_state.snapshot_index)
        .weights
    )
    for _ in range(EXTREME_ROUND_COUNT):
        sender.session.submit_update(
            sender.session.model, draw_payload(generator, len(weights) // 4)
        )
        system.send_updates(range(1, member_count))
        assert system.get_status().job.reason == ""
    assert system.get_status().job.state == "finished"
    assert {receipt.status for receipt in sender.receipts} == {"accepted"}


def test_only_members_far_above_the_mean_rows_of_a_class_are_large():
    system = System([(2000, 200), (50, 8000), (100, 400)] + [(50, 200)] * 21)
    system.start_job()
    is_large = system.workers[0].is_large_member, system.workers[1].is_large_member
    indexes = [item.index for item in system.members if is_large[item.index % 2](item.link)]
    assert indexes == [0, 1]
