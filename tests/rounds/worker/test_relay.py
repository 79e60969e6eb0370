import numpy as np
import pytest

from fedauc.masking.plan import FIRST_HOLDER_INDEX, TERM_DTYPE, Route, encode_plan
from fedauc.masking.shares import SumShare
from fedauc.masking.summaries import HEADER_DTYPE
from fedauc.rounds.messages.worker_messages import (
    ConfirmRead,
    OpenRound,
    PartialSum,
    Presence,
    RequestRead,
    SumGradients,
    SumScores,
    UpdateBatch,
)
from fedauc.rounds.worker.relay import Relay

ROUND_ID = 7


@pytest.fixture
def sent():
    return []


@pytest.fixture
def relay(sent):
    relay = Relay(3, lambda indexes, message: sent.append((list(indexes), message)))
    relay.handle_coordinator_message(OpenRound(ROUND_ID, None))
    assert sent.pop()[0] == [0, 1, 2]
    return relay


def create_batch(member_indexes, round_id=ROUND_ID, route=Route.LEADER):
    items = [bytes([index]) for index in member_indexes]
    headers = np.zeros(len(items), HEADER_DTYPE)
    headers["route"] = route
    return UpdateBatch(round_id, member_indexes, items, headers.tobytes(), items, b"".join(items))


def create_sum_request(member_indexes, route=Route.LEADER):
    terms = np.zeros((len(member_indexes), 2), TERM_DTYPE)
    terms["member_index"], terms["key_index"] = np.c_[member_indexes], route * FIRST_HOLDER_INDEX
    return SumScores(set(member_indexes), encode_plan(terms))


def create_partial_sum(value):
    return PartialSum(ROUND_ID, SumShare(np.full(2, value, np.uint32).tobytes(), b""))


def test_update_that_two_workers_hold_is_summed_once(relay, sent):
    relay.handle_worker_message(0, create_batch([4], ROUND_ID - 1))
    relay.handle_worker_message(2, create_batch([4]))
    relay.handle_worker_message(0, create_batch([4, 5]))
    assert relay.pop_messages() == [create_batch([4, 4, 5])]
    relay.handle_coordinator_message(create_sum_request([4, 5]))
    assert sorted((indexes, item.member_indexes) for indexes, item in sent) == [
        ([0], {5}),
        ([2], {4}),
    ]
    relay.handle_coordinator_message(SumGradients(b""))
    assert sorted(sent[-1][0]) == [0, 2]
    relay.handle_worker_message(0, PartialSum(ROUND_ID, SumShare(b"", b"\xff")))
    relay.handle_worker_message(0, create_partial_sum(2**32 - 1))
    assert relay.pop_messages() == []
    relay.handle_worker_message(2, PartialSum(ROUND_ID, SumShare(b"", b"\x05")))
    assert relay.pop_messages() == [PartialSum(ROUND_ID, SumShare(b"", b"\x04"))]
    relay.handle_worker_message(2, create_partial_sum(3))
    assert relay.pop_messages() == [create_partial_sum(2)]


@pytest.mark.parametrize(("route", "expected_index"), [(Route.HELPER, 1), (Route.LEADER, 2)])
def test_sum_uses_the_worker_of_the_route_that_counted(relay, sent, route, expected_index):
    relay.handle_worker_message(1, create_batch([4], route=Route.HELPER))
    relay.handle_worker_message(2, create_batch([4], route=Route.LEADER))
    relay.handle_coordinator_message(create_sum_request([4], route))
    assert [indexes for indexes, _ in sent] == [[expected_index]]


def test_confirmation_covers_only_reads_that_preceded_its_request(relay, sent):
    relay.handle_worker_message(0, RequestRead(9))
    (request,) = relay.pop_messages()
    relay.handle_worker_message(0, RequestRead(10))
    relay.handle_worker_message(1, RequestRead(1))
    relay.pop_messages()
    relay.handle_coordinator_message(ConfirmRead(request.read_id))
    assert sent == [([0], ConfirmRead(9))]


def test_member_is_absent_only_when_no_worker_serves_it(relay):
    present, absent = Presence("bank", True, None), Presence("bank", False, None)
    for worker_index, message in [(0, present), (1, present), (0, absent)]:
        relay.handle_worker_message(worker_index, message)
    assert absent not in relay.pop_messages()
    relay.handle_worker_message(1, absent)
    assert relay.pop_messages() == [absent]
