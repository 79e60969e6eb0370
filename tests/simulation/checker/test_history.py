import copy
import math

import msgspec
import numpy as np
import pytest

from fedauc.rounds.state.records import JobStarted, encode_record
from fedauc.simulation.checker.events import (
    HelperUploadSent,
    HistoryError,
    LeadershipReceived,
    MajorityLost,
    MemberStarted,
    ModelReceived,
    ReceiptReceived,
    SubscribeSent,
    UpdateComputed,
    UpdateSent,
    VersionObserved,
)
from fedauc.simulation.checker.history import check_history
from fedauc.simulation.checker.masked_sum import FULL_SCALE_ROWS, TYPICAL_NORM, unmask_payload
from fedauc.simulation.checker.violations import MAX_MESSAGES_PER_RULE
from tests.simulation.checker.support import ROW_COUNTS, record_history

replace = msgspec.structs.replace


@pytest.fixture(scope="module")
def recorded_history():
    return record_history()


@pytest.fixture
def history(recorded_history):
    return copy.deepcopy(recorded_history)


def read_matrix(data, shape):
    return np.frombuffer(data, np.float32).reshape(shape).copy()


def read_gradients(history, record, position):
    sent = history.find_event(UpdateSent, digest=record.updates[position].digest.hex())
    parameter_count = len(record.snapshot.weights) // 4
    data, mask_key = history.payloads[sent.payload[1]], bytes.fromhex(sent.mask_key)
    payload = unmask_payload(data, b"", mask_key, sent.base_version, parameter_count)
    norms = history.find_record(version=sent.base_version).snapshot.gradient_norms
    gradients = np.zeros((2, parameter_count), np.float32)
    for index, values in payload.gradients.items():
        scale = TYPICAL_NORM * min(payload.batch_sizes[index] / FULL_SCALE_ROWS, 1)
        gradients[index] = values * norms[index] / scale
    return gradients


@pytest.mark.parametrize("pool_capacity", [3, 100, 900])
def test_subsampled_scores_are_no_violation(pool_capacity):
    assert record_history(pool_capacity=pool_capacity).find_violated_rules() == set()


def test_correct_history_has_no_violation(history):
    assert history.find_violated_rules() == set()
    statuses = {event.status for event in history.events if isinstance(event, ReceiptReceived)}
    assert statuses >= {"accepted", "conflict", "malformed"}
    assert history.find_record(version=4).updates[5].base_version == 3


def test_order_between_clients_does_not_matter(history):
    history.events.sort(key=lambda event: getattr(event, "member", ""), reverse=True)
    assert history.find_violated_rules() == set()


def test_undecodable_entry(history):
    history.entries.append(b"\xc1")
    assert history.find_violated_rules() == {"record-format"}


@pytest.mark.parametrize("changes", [{"version": 5}, {"parent_digest": bytes(32)}])
def test_gap_or_fork_in_the_version_chain(history, changes):
    history.replace_record(history.find_record(version=4), **changes)
    assert "version-chain" in history.find_violated_rules()


def test_version_after_the_end_of_its_job(history):
    history.entries.append(encode_record(replace(history.find_record(version=4), version=5)))
    assert history.find_violated_rules() == {"version-chain"}


def test_reported_version_is_lost(history):
    del history.entries[history.entries.index(encode_record(history.find_record(version=4))) :]
    assert history.find_violated_rules() == {"durability", "receipt"}


@pytest.mark.parametrize(
    ("event_type", "changes"),
    [
        (ModelReceived, {"digest": "00"}),
        (ModelReceived, {"broadcast_crc32": 1}),
        (VersionObserved, {"digest": "00"}),
        (VersionObserved, {"holdout_auc": 0.123}),
    ],
)
def test_reported_version_differs_from_the_log(history, event_type, changes):
    history.replace_event(history.find_event(event_type, version=4), **changes)
    assert history.find_violated_rules() == {"durability"}


def test_member_uses_an_older_version_after_a_restart(history):
    old_model = history.find_event(ModelReceived, member="bank_0", version=1)
    history.events += [MemberStarted(0, "bank_0"), SubscribeSent(0, "bank_0", 0, None), old_model]
    assert history.find_violated_rules() == {"monotonic-reads"}


@pytest.mark.parametrize(
    ("newest", "expected"), [((1, 1, False), set()), ((1, 3, False), {"monotonic-reads"})]
)
def test_discarded_reply_must_not_be_older_than_its_request(history, newest, expected):
    model = history.find_event(ModelReceived, member="bank_0", version=2)
    history.events += [
        SubscribeSent(0, "bank_0", 1, newest),
        replace(model, replica=1, is_discarded=True),
    ]
    assert history.find_violated_rules() == expected


def test_first_model_is_older_than_a_version_reported_elsewhere(history):
    start_time = history.find_event(ModelReceived, version=2).time + 1
    old_model = replace(history.find_event(ModelReceived, version=1), member="new")
    history.events += [
        MemberStarted(start_time, "new"),
        SubscribeSent(0, "new", 0, None),
        old_model,
    ]
    assert history.find_violated_rules() == {"linearizable-read"}
    assert history.find_violated_rules(clock_error_seconds=2) == set()


def test_update_id_is_applied_in_two_versions(history):
    previous, record = history.find_record(version=3), history.find_record(version=4)
    history.replace_record(record, updates=previous.updates[:1] + record.updates[1:])
    assert "at-most-once" in history.find_violated_rules()


def test_member_has_two_updates_in_one_version(history):
    record, later = history.find_record(version=3), history.find_record(version=4)
    history.replace_record(later, updates=later.updates[1:])
    record = history.find_record(version=3)
    history.replace_record(record, updates=record.updates + later.updates[:1])
    assert {"at-most-once", "update-age"} <= history.find_violated_rules()


def test_applied_update_was_never_sent(history):
    history.events = [event for event in history.events if getattr(event, "member", "") != "bank_4"]
    assert history.find_violated_rules() == {"update-origin"}


def test_recorded_row_counts_differ_from_the_payload(history):
    record = history.find_record(version=4)
    updates = [replace(record.updates[0], row_counts=(401, 100)), *record.updates[1:]]
    history.replace_record(record, updates=updates)
    assert history.find_violated_rules() == {"update-origin"}


def test_update_on_an_older_version_is_applied(history):
    record = history.find_record(version=4)
    updates = [*record.updates[:-1], replace(record.updates[-1], base_version=2)]
    history.replace_record(record, updates=updates)
    assert "update-age" in history.find_violated_rules()


@pytest.mark.parametrize(
    ("changes", "rule"),
    [
        ({"quorum_fraction": 0.9}, "member-quorum"),
        ({"quorum_weight_fraction": 0.95}, "member-quorum"),
        ({"sum_noise": 1.1}, "sum-noise"),
        ({"pool_capacity": 3999}, "score-pool"),
        ({"max_score_age": 1}, "score-pool"),
    ],
)
def test_job_setting_is_not_obeyed(history, changes, rule):
    record = history.find_record(JobStarted)
    history.replace_record(record, settings=record.settings | changes)
    assert history.find_violated_rules() == {rule}


@pytest.mark.parametrize("status", ["conflict", "superseded", "expired", "malformed"])
def test_refused_update_is_applied(history, status):
    receipt = history.find_event(ReceiptReceived, member="bank_0", base_version=3)
    history.replace_event(receipt, status=status)
    assert history.find_violated_rules() == {"receipt"}


def test_applied_update_was_computed_on_another_iterate(history):
    history.replace_event(history.find_event(UpdateComputed, base_version=3), content_crc32=1)
    assert history.find_violated_rules() == {"update-base"}


def test_update_is_superseded_while_its_member_may_lack_the_receipt(history):
    receipt = history.find_event(ReceiptReceived, member="bank_3", base_version=1)
    history.replace_event(receipt, status="superseded")
    assert history.find_violated_rules() == {"receipt"}


def test_both_payloads_of_one_id_are_accepted(history):
    history.replace_event(history.find_event(ReceiptReceived, status="conflict"), status="accepted")
    assert history.find_violated_rules() == {"receipt"}


def test_receipt_names_a_payload_that_was_not_sent(history):
    history.replace_event(history.find_event(ReceiptReceived), digest="00")
    assert history.find_violated_rules() == {"receipt"}


def test_accepted_update_is_missing_from_its_version(history):
    record = history.find_record(version=2)
    history.replace_record(record, updates=record.updates[1:])
    assert "receipt" in history.find_violated_rules()


@pytest.mark.parametrize(("replicas", "expected"), [([0], {"replica-majority"}), ([1], set())])
def test_commit_without_a_replica_majority(history, replicas, expected):
    start_time = history.find_event(UpdateSent, member="bank_5", base_version=0).time - 0.5
    end_time = history.find_event(ModelReceived, version=1).time + 0.5
    history.events.append(MajorityLost(start_time, end_time, replicas))
    assert history.find_violated_rules() == expected


def test_commit_in_flight_at_the_start_of_an_outage_is_allowed(history):
    start_time = history.find_event(UpdateSent, member="bank_5", base_version=0).time + 0.5
    end_time = history.find_event(UpdateSent, base_version=1).time
    history.events.append(MajorityLost(start_time, end_time, [0]))
    assert history.find_violated_rules() == set()


def test_metric_is_not_a_number(history):
    record = history.find_record(version=2)
    history.replace_record(record, metrics=replace(record.metrics, auc=math.nan))
    assert history.find_violated_rules() == {"metrics"}


def test_weight_is_not_finite(history):
    record = history.find_record(version=2)
    history.replace_snapshot(
        record, weights=np.float32("inf").tobytes() + record.snapshot.weights[4:]
    )
    assert history.find_violated_rules() == {"metrics"}


def test_update_is_summed_twice(history):
    record = history.find_record(version=2)
    coefficients = read_matrix(record.snapshot.coefficients, (-1, 2))
    aggregate = read_matrix(record.snapshot.aggregate, (2, -1))
    aggregate += coefficients[1, :, None] * read_gradients(history, record, 1)
    history.replace_snapshot(record, aggregate=aggregate.tobytes())
    assert history.find_violated_rules() == {"aggregate"}


@pytest.mark.parametrize(("position", "factor"), [(1, 2), (5, 2), (1, 0.5), (1, 0)])
def test_wrong_coefficient_with_a_consistent_aggregate(history, position, factor):
    record = history.find_record(version=4)
    coefficients = read_matrix(record.snapshot.coefficients, (-1, 2))
    coefficients[position] *= factor
    coefficients /= coefficients.sum(axis=0)
    gradients = np.array([read_gradients(history, record, index) for index in range(6)])
    aggregate = (coefficients[:, :, None] * gradients).sum(axis=0)
    history.replace_snapshot(
        record, coefficients=coefficients.tobytes(), aggregate=aggregate.tobytes()
    )
    assert history.find_violated_rules() == {"coefficients", "aggregate", "score-pool"}


@pytest.mark.parametrize(
    ("multipliers", "levels", "has_wrapped", "expected"),
    [
        ([16] * 6, [16] * 10 + [0, 0], False, "lowers a weight without a cause"),
        ([16] * 6, [0, 16] * 6, False, "lowers a weight without a cause"),
        ([0] + [16] * 5, [0, 0] + [16] * 10, False, "of the noise that its rows require"),
        ([16] * 5 + [3], [16] * 12, False, "above screening's multiplier"),
        ([1] * 5 + [16], [1] * 10 + [16, 16], False, "isolates rows"),
        ([16] * 6, [16] * 12, True, "did not wrap around"),
    ],
)
def test_masking_rule_is_not_obeyed(history, multipliers, levels, has_wrapped, expected):
    record = history.find_record(version=4)
    masking = replace(record.masking, levels=bytes(levels), has_wrapped=has_wrapped)
    snapshot = replace(record.snapshot, multipliers=bytes(multipliers))
    history.replace_record(record, masking=masking, snapshot=snapshot)
    assert any(expected in violation for violation in history.list_violations())


@pytest.mark.parametrize("min_sum_rows", [32, 64, 100])
def test_limit_of_small_batches_does_not_follow_min_sum_rows(min_sum_rows):
    row_counts = [(4000, 100), (40, 200), (5, 300), (20, 200), (0, 400), (3, 100)]
    history = record_history(
        row_counts, min_sum_rows=min_sum_rows, positive_batch_rows=min_sum_rows - 2, sum_noise=0.0
    )
    assert history.list_violations() == []


@pytest.mark.parametrize("max_gain", [0.01, 1])
def test_oversized_batch_must_not_gain_weight(monkeypatch, max_gain):
    monkeypatch.setattr("fedauc.masking.plan.MAX_OVERSIZED_SHARE_GAIN", max_gain)
    row_counts = [(400, 100)] * 4 + [(20, 100)] * 2
    history = record_history(row_counts, row_ceilings=(40, 100), sum_noise=0.0)
    violations = history.list_violations()
    assert all("more of class 0 than its weight" in item for item in violations)
    assert bool(violations) == (max_gain == 1)


def test_sum_may_stay_closed_only_if_it_lacks_noise():
    """Member 5 holds most fraud rows, and misses version 2."""
    history = record_history([*ROW_COUNTS[:5], (900, 100)], quorum_weight_fraction=0.2)
    coefficients = read_matrix(history.find_record(version=2).snapshot.coefficients, (-1, 2))
    assert not coefficients[:, 0].any()
    assert history.list_violations() == []
    record = history.find_record(JobStarted)
    history.replace_record(record, settings=record.settings | {"sum_noise": 0.5})
    assert history.list_violations() == ["coefficients: version 2 lowers a weight without a cause"]


def test_sums_with_a_capped_batch_have_their_noise():
    history = record_history([(24_000, 100), *ROW_COUNTS[1:]], pool_capacity=20_000)
    assert history.list_violations() == []


def test_short_batch_loses_weight_without_a_violation(monkeypatch):
    monkeypatch.setattr(
        "fedauc.training.member.network.compute_sampling_rate", lambda count, *_: 250 / count
    )
    assert record_history().list_violations() == []


@pytest.mark.parametrize("offset", [8, -2], ids=["scoring_version", "score_code"])
def test_pool_entry_differs_from_what_was_sent(history, offset):
    record = history.find_record(version=2)
    entries = bytearray(record.snapshot.pool_entries)
    entries[offset] ^= 1
    history.replace_snapshot(record, pool_entries=bytes(entries))
    assert history.find_violated_rules() == {"score-pool"}


@pytest.mark.parametrize("role", ["helper", "screener"])
def test_leader_has_a_second_role(history, role):
    history.events.append(LeadershipReceived(0, "bank_0", 1, 0))
    assert history.find_violated_rules() == set()
    record = history.find_record(version=4)
    history.replace_record(record, masking=replace(record.masking, **{role: record.leader}))
    assert history.find_violated_rules() == {"role-separation"}


def test_payload_is_sent_to_a_second_replica(history):
    history.events.append(replace(history.find_event(UpdateSent), replica=1))
    assert history.find_violated_rules() == {"role-separation"}


@pytest.mark.parametrize(("replica_offset", "expected"), [(1, set()), (0, {"role-separation"})])
def test_upload_and_its_key_are_sent_to_one_replica(history, replica_offset, expected):
    sent = history.find_event(UpdateSent)
    replica_id = sent.replica + replica_offset
    upload = HelperUploadSent(sent.time, sent.member, replica_id, sent.base_version)
    history.events.insert(history.events.index(sent), upload)
    assert history.find_violated_rules() == expected


def test_damaged_payload_log_is_an_error_and_not_a_pass(history):
    history.payloads[0] += b"\0"
    with pytest.raises(HistoryError, match="was not logged"):
        history.find_violated_rules()


def test_repeated_violations_are_counted(history):
    violations = check_history([], history.entries)
    assert len(violations) == MAX_MESSAGES_PER_RULE + 1
    assert violations[-1].endswith("more violations")
