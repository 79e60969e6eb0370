"""A job's last version replaces the promoted one only with evidence."""

from itertools import product
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.algorithms.comparison import Estimate
from fedauc.algorithms.pool import GROUP_DTYPE, Segment, decode_segment
from fedauc.algorithms.scores import quantize_scores
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import CategoricalFeature, FeatureSpec
from fedauc.protocol.data_report import DataFinding
from fedauc.rounds.policy.absent_holders import MAX_ABSENT_TABLE_COUNT
from fedauc.rounds.policy.model_comparison import has_same_interface, is_difference_acceptable
from fedauc.rounds.policy.promotion import review_promotion
from fedauc.rounds.state.member_evidence import estimate_member_auc
from fedauc.rounds.state.records import RECORD_FORMAT_VERSION, CertificatesRevoked
from testing.job_records import create_start_record
from tests.rounds import promotions
from tests.rounds.harness import System, generate_rows
from tests.rounds.job_steps import get_outcomes, report_data, set_row_counts
from tests.rounds.promotions import (
    LABELS,
    ROW_COUNTS,
    finish_with_promotion,
    promote_version,
    review_with_member_aucs,
    run_job,
    start_job,
)


@pytest.fixture
def system():
    """Version 4 is promoted."""
    system = System(ROW_COUNTS)
    assert run_job(system).is_promoted
    return system


def test_better_version_is_promoted_unless_the_job_is_a_trial(system):
    assert not run_job(system, promote=False).is_promoted
    assert not run_job(system, baseline_scores=LABELS).is_promoted
    assert system.coordinator.get_model().state.promoted_version == 4
    assert run_job(system).is_promoted


def test_tolerated_losses_on_one_table_do_not_add_up(system, monkeypatch):
    loss = Estimate(-0.0008, 0.0001, -0.001, -0.0006)
    monkeypatch.setattr("fedauc.rounds.policy.model_comparison.compare_auc", lambda *scores: loss)
    assert run_job(system).is_promoted
    assert run_job(system).is_promoted
    promotion = run_job(system)
    assert not promotion.is_promoted
    assert "since version 4, the AUC on this table fell by 0.0024" in promotion.reason
    assert run_job(system, table_digest="next day").is_promoted


@pytest.mark.parametrize(("first_member_auc", "is_promoted"), [(0.93, False), (0.89, True)])
def test_warm_start_on_a_harder_table_must_not_lower_the_members_auc(
    system, monkeypatch, first_member_auc, is_promoted
):
    """A damaged table lowers that AUC during the job, and a new fraud pattern before it."""
    assert run_job(system, warm_start_version=4).auc_difference.low > 0
    state, reader = (
        system.coordinator.get_model().state,
        system.coordinator.get_model().record_reader,
    )
    member_aucs = {
        reader.read_version(version)[0].snapshot.pool_entries: (auc, 1000)
        for version, auc in ((4, 0.93), (5, first_member_auc), (7, 0.90), (8, 0.90))
    }
    monkeypatch.setattr(
        "fedauc.rounds.policy.member_agreement.estimate_member_auc",
        lambda entries, paired=None: member_aucs[entries],
    )
    record = reader.read_version(8)[0]
    metrics = msgspec.structs.replace(record.metrics, auc=0.7)
    reviewed = review_promotion(msgspec.structs.replace(record, metrics=metrics), state, reader, [])
    assert reviewed.promotion.is_promoted == is_promoted


@pytest.mark.parametrize(
    ("new_aucs", "score_count", "margin", "is_promoted"),
    [
        ((0.83, 0.815), 2000, 0.02, True),
        ((0.815, 0.815), 2000, 0.002, True),  # Within two standard errors.
        ((0.81, 0.81), 2000, 0.002, False),
        ((0.81, 0.81), 2000, 0.02, False),
        ((0.815, 0.815), 20_000, 0.002, False),
    ],
)
def test_limit_applies_to_the_members_mean_auc_of_the_last_rounds(
    system, monkeypatch, new_aucs, score_count, margin, is_promoted
):
    difference = Estimate(0, margin / 2, -margin, margin)
    monkeypatch.setattr(
        "fedauc.rounds.policy.model_comparison.compare_auc", lambda *scores: difference
    )
    run_job(system, warm_start_version=4)
    records = system.list_records()
    entries = [record.snapshot.pool_entries for record in records]
    aucs = dict(zip(entries, (0.83,) * 6 + new_aucs, strict=True))
    monkeypatch.setattr(
        "fedauc.rounds.policy.member_agreement.estimate_member_auc",
        lambda entries, paired=None: (aucs[entries], score_count),
    )
    metrics, coordinator = msgspec.structs.replace(records[-1].metrics, auc=0.7), system.coordinator
    record = msgspec.structs.replace(records[-1], metrics=metrics)
    reviewed = review_promotion(
        record, coordinator.get_model().state, coordinator.get_model().record_reader, []
    )
    assert reviewed.promotion.is_promoted == is_promoted


@pytest.mark.parametrize("warm_start_version", [None, 4])
@pytest.mark.parametrize(("member_auc", "is_promoted"), [(0.84, False), (0.93, True)])
def test_gain_on_a_table_that_leaks_its_labels_is_refused(
    system, monkeypatch, warm_start_version, member_auc, is_promoted
):
    run_job(system, warm_start_version=warm_start_version)
    monkeypatch.setattr("fedauc.rounds.policy.promotion.check_member_auc", lambda *arguments: ())
    aucs = (0.93,) * 5 + (member_auc,) * 3
    auc = system.list_records()[3].metrics.auc + 0.02
    promotion = review_with_member_aucs(system, monkeypatch, aucs, auc=auc)
    assert promotion.is_promoted == is_promoted
    assert ("fell from 0.930 to 0.840 on the members' rows" in promotion.reason) != is_promoted


@pytest.mark.parametrize(("removed_count", "is_promoted"), [(1, True), (6, False)])
def test_gain_needs_the_members_that_screening_has_removed(
    system, monkeypatch, removed_count, is_promoted
):
    run_job(system)
    monkeypatch.setattr("fedauc.rounds.policy.promotion.check_member_auc", lambda *arguments: ())
    records, coordinator = system.list_records(), system.coordinator
    segment = decode_segment(records[-1].snapshot.pool_entries)
    groups = segment.groups.copy()
    groups["weight"][np.isin(groups["member_index"], range(1, removed_count + 1))] = 0
    entries = Segment(groups, segment.codes).encode_entries()
    record = msgspec.structs.replace(
        records[-1],
        metrics=msgspec.structs.replace(records[-1].metrics, auc=records[3].metrics.auc + 0.02),
        snapshot=msgspec.structs.replace(records[-1].snapshot, pool_entries=entries),
    )
    monkeypatch.setattr(
        "fedauc.rounds.policy.member_agreement._list_final_versions", lambda *_: [record]
    )
    promotion = review_promotion(
        record, coordinator.get_model().state, coordinator.get_model().record_reader, []
    ).promotion
    assert promotion.is_promoted == is_promoted
    assert ("screening removed" in promotion.reason) != is_promoted


@pytest.mark.parametrize("is_removed", [False, True])
def test_member_that_misses_the_first_round_counts_with_its_declared_weight(
    system, monkeypatch, is_removed
):
    """Member 0 has 29% of the fraud rows."""
    monkeypatch.setattr("fedauc.rounds.policy.promotion.check_member_auc", lambda *arguments: ())
    system.members[0].disconnect()
    start_job(system, rounds=8)
    system.send_updates(range(1, 10))
    system.run_until_idle(60)
    system.members[0].connect()
    system.run_until_idle()
    finish_with_promotion(system)
    records, model = system.list_records(), system.coordinator.get_model()
    assert [len(records[index].updates) for index in (4, -1)] == [9, 10]
    segment = decode_segment(records[-1].snapshot.pool_entries)
    groups = segment.groups.copy()
    groups["weight"][groups["member_index"] == 0] *= not is_removed
    entries = Segment(groups, segment.codes).encode_entries()
    record = replace(
        records[-1],
        metrics=replace(records[-1].metrics, auc=records[3].metrics.auc + 0.02),
        snapshot=replace(records[-1].snapshot, pool_entries=entries),
    )
    monkeypatch.setattr(
        "fedauc.rounds.policy.member_agreement._list_final_versions", lambda *_: [record]
    )
    promotion = review_promotion(record, model.state, model.record_reader, []).promotion
    assert ("screening removed 29%" in promotion.reason) == is_removed
    assert promotion.is_promoted != is_removed


def test_training_noise_of_the_first_rounds_does_not_prevent_a_promotion(system, monkeypatch):
    difference = Estimate(0, 0.01, -0.02, 0.02)
    monkeypatch.setattr(
        "fedauc.rounds.policy.model_comparison.compare_auc", lambda *scores: difference
    )
    run_job(system, warm_start_version=4, rounds=3)
    member_aucs = (0.83,) * 4 + (0.81, 0.81, 0.825)
    assert review_with_member_aucs(system, monkeypatch, member_aucs, auc=0.7).is_promoted


def test_member_whose_share_falls_because_another_returns_is_not_called_absent():
    system = System([(3000, 200)] + [(60, 200)] * 5)
    assert run_job(system, range(6)).is_promoted
    jobs = system.coordinator.get_model().state.jobs
    holders = {f"bank_{index}": 0.2 for index in range(1, 6)}  # As after a job without bank_0.
    jobs[-1] = msgspec.structs.replace(jobs[-1], large_holders=holders)
    reason = run_job(system, range(6)).reason
    assert "bank_1 took part, but its share of the fraud rows fell from 20.0%" in reason
    assert "lacks" not in reason and "revoke" not in reason


def test_slow_members_new_pattern_does_not_lower_the_paired_auc():
    def encode_entries(fraud_scores):
        rows = [(0, index, 1, 1, label) for index in range(len(fraud_scores)) for label in (0, 1)]
        scores = np.float32([[score, 0] for score in fraud_scores]).reshape(-1, 1)
        codes = np.concatenate(list(map(quantize_scores, scores)))
        return Segment(np.array(rows, GROUP_DTYPE), codes).encode_entries()

    first, last = encode_entries([2, 2]), encode_entries([2, 2, -2])
    assert estimate_member_auc(last)[0] < 0.8
    assert estimate_member_auc(last, first) == estimate_member_auc(first, last) == (1, 2)


def test_operator_keeps_the_promoted_version_by_promoting_it_during_the_job(system):
    start_job(system)
    promote_version(system, 4, "keep")
    assert "an operator promoted version 4" in finish_with_promotion(system).reason
    assert system.coordinator.get_model().state.promoted_version == 4


def test_only_a_large_holders_absence_or_empty_file_prevents_the_promotion(system):
    assert run_job(system, range(9)).is_promoted
    promotion = run_job(system, range(1, 10))
    assert not promotion.is_promoted
    assert "lacks bank_0, which held 29% of" in promotion.reason
    set_row_counts(system.members[0], (0, 200))
    assert not run_job(system).is_promoted
    set_row_counts(system.members[0], ROW_COUNTS[0])
    assert run_job(system).is_promoted


@pytest.mark.parametrize("action", ["revoke", "promote"])
def test_operator_confirms_that_a_large_holder_has_left(system, action):
    assert not run_job(system, range(1, 10)).is_promoted
    if action == "revoke":
        system.coordinator.propose_record(CertificatesRevoked([1]))
    else:
        promote_version(system, 8, "without bank_0")
    assert run_job(system, range(1, 10)).is_promoted


def test_absence_ends_after_some_days_but_not_after_reruns(system):
    for day in range(MAX_ABSENT_TABLE_COUNT):
        present = [index for index in range(10) if index != day + 1]
        for _ in range(2):
            assert not run_job(system, present, table_digest=str(day)).is_promoted
    assert not run_job(system, range(1, 10), table_digest="far larger holder").is_promoted
    assert run_job(system, range(8), table_digest="next").is_promoted


@pytest.mark.parametrize("history", ["trials", "rollback"])
def test_only_delayed_promotions_since_the_last_one_end_an_absence(system, history):
    for day in range(MAX_ABSENT_TABLE_COUNT):
        run_job(system, range(1, 10), table_digest=str(day), promote=history != "trials")
    if history == "rollback":
        assert run_job(system).is_promoted
        promote_version(system, 4, "rollback")
    assert "lacks bank_0" in run_job(system, range(1, 10), table_digest="today").reason


@pytest.mark.parametrize(("attended_count", "absent_members"), [(14, ["bank_0"]), (20, [])])
def test_holder_that_misses_the_last_rounds_is_absent(system, attended_count, absent_members):
    start_job(system, rounds=24)
    for _ in range(attended_count):
        system.send_updates()
    assert finish_with_promotion(system, range(1, 10)).absent_members == absent_members


def run_job_with_findings(system, directions, is_gross=True):
    start_job(system, rounds=1, baseline_scores=~LABELS)
    for member, direction in zip(system.members, directions, strict=False):
        finding = DataFinding(
            kind="scale", column="a", text="differs", direction=direction, is_gross=is_gross
        )
        report_data(member, findings=[finding] * 8)
    for member in system.members[len(directions) :]:
        report_data(member)
    return finish_with_promotion(system)


@pytest.mark.parametrize(
    ("directions", "is_gross", "is_promoted", "named_count"),
    [
        ([1] * 6, True, False, 0),
        ([1] * 6, False, False, 0),
        ([1] * 5, True, True, 5),
        ([1, -1] * 5, True, True, 10),
    ],
)
def test_table_is_at_fault_if_most_members_differ_from_it_in_the_same_way(
    directions, is_gross, is_promoted, named_count
):
    system = System(ROW_COUNTS)
    assert run_job_with_findings(system, []).is_promoted
    assert run_job_with_findings(system, directions, is_gross).is_promoted == is_promoted
    assert sum(bool(outcome.data_findings) for outcome in get_outcomes(system)) == named_count


@pytest.mark.parametrize("is_gross", [False, True])
@pytest.mark.parametrize(("finding_count", "is_promoted"), [(5, True), (6, False)])
def test_first_table_must_cover_most_members_values(is_gross, finding_count, is_promoted):
    promotion = run_job_with_findings(System(ROW_COUNTS), [1] * finding_count, is_gross)
    assert promotion.is_promoted == is_promoted


def test_operators_promotion_accepts_a_difference_while_it_lasts(system):
    assert not run_job_with_findings(system, [1] * 10).is_promoted
    promote_version(system, 5, "accept")
    assert run_job_with_findings(system, [1] * 10).is_promoted
    assert run_job_with_findings(system, []).is_promoted
    assert not run_job_with_findings(system, [1] * 10).is_promoted


@pytest.mark.parametrize(
    ("directions", "is_accepted"), [([1] * 5, True), ([0] * 10, True), ([1] * 2, False)]
)
def test_accepted_difference_outlasts_jobs_without_a_majority(system, directions, is_accepted):
    """A finding has direction 0 if the member's newest file is just below its limit."""
    assert not run_job_with_findings(system, [1] * 10, is_gross=False).is_promoted
    promote_version(system, 5, "accept")
    for _ in range(2):
        assert run_job_with_findings(system, directions, is_gross=False).is_promoted
    assert run_job_with_findings(system, [1] * 10, is_gross=False).is_promoted == is_accepted
    assert not run_job_with_findings(system, [-1] * 10, is_gross=False).is_promoted
    assert not run_job_with_findings(system, [1] * 10, is_gross=True).is_promoted


@pytest.mark.parametrize(("was_gross", "is_gross"), list(product([False, True], repeat=2)))
def test_accepted_difference_is_refused_again_once_it_becomes_gross(system, was_gross, is_gross):
    assert not run_job_with_findings(system, [1] * 10, was_gross).is_promoted
    promote_version(system, 5, "accept")
    assert run_job_with_findings(system, [1] * 10, is_gross).is_promoted == (was_gross >= is_gross)


@pytest.mark.parametrize(
    ("shared_count", "declaration", "is_promoted"),
    [(0, None, True), (10, None, False), (10, False, True)],
)
def test_shared_table_whose_report_exceeds_the_filter_is_refused(
    system, monkeypatch, shared_count, declaration, is_promoted
):
    monkeypatch.setattr("fedauc.rounds.policy.promotion.MAX_FILTER_ROW_COUNT", len(LABELS) - 1)
    start_job(system, has_member_rows=declaration)
    finding = DataFinding(kind="shared_rows", text="report rows", fraud_count=shared_count)
    report_data(system.members[0], findings=[finding])
    assert finish_with_promotion(system).is_promoted == is_promoted


def test_model_that_ranks_the_members_rows_wrongly_is_not_promoted(system):
    for member in system.members:
        counts = member.rows.row_counts
        member.rows = MemberRows(
            generate_rows(1, counts[0], 0), generate_rows(2, counts[1], 1), counts
        )
    promotion = run_job(system, warm_start_version=4, learning_rate=1e-9)
    assert not promotion.is_promoted
    assert "on the members' rows" in promotion.reason


@pytest.mark.parametrize(
    ("value", "margin", "expected"),
    [(-0.0035, 0.0022, False), (-0.0035, 0.004, True), (-0.0015, 0.001, True), (-0.02, 0.1, False)],
)
def test_significant_loss_beyond_the_tolerance_is_refused(value, margin, expected):
    difference = Estimate(value, margin / 2, value - margin, value + margin)
    assert is_difference_acceptable(difference) == expected


def test_sampling_error_of_one_round_does_not_prevent_a_promotion(monkeypatch):
    run_job(system := System(ROW_COUNTS))
    difference = Estimate(0, 0.001, -0.002, 0.002)
    monkeypatch.setattr(
        "fedauc.rounds.policy.model_comparison.compare_auc", lambda *scores: difference
    )
    run_job(system, warm_start_version=4, rounds=3)
    aucs = (0.83,) * 4 + (0.822, 0.822, 0.819)
    assert review_with_member_aucs(system, monkeypatch, aucs, auc=0.7).is_promoted


@pytest.mark.parametrize(
    ("kind", "fraud_count", "is_promoted"),
    [("label_rate", 140, False), ("label_rate", 190, True), ("volume", 140, True)],
)
def test_large_holder_that_reports_lost_labels_must_keep_its_share(
    system, kind, fraud_count, is_promoted
):
    set_row_counts(system.members[0], (fraud_count, 200))
    start_job(system)
    report_data(system.members[0], findings=[DataFinding(kind=kind, text="fewer rows")])
    promotion = finish_with_promotion(system)
    assert promotion.is_promoted == is_promoted
    assert promotion.absent_members == ([] if is_promoted else ["bank_0"])


# A job that only changes `features.public` has a new model, although its scores are equal.


@pytest.mark.parametrize("values", list(product(["rare text", 101], repeat=2)))
def test_hiding_or_listing_a_column_changes_the_interface(values):
    old, new = (FeatureSpec((CategoricalFeature("shop", ("a",), (value,)),)) for value in values)
    earlier = Mock(feature_spec=old, format_version=RECORD_FORMAT_VERSION)
    reader = Mock(read_description=lambda job: earlier)
    job = Mock(feature_spec=new, baseline=Mock(error=None))
    assert has_same_interface(job, reader) == (old == new)


# See journal/bugs/member/accepted-fault-waives-table-fault.md.


def test_accepted_difference_at_members_does_not_waive_a_change_of_the_table(monkeypatch):
    system = System(ROW_COUNTS)
    run_job_with_findings(system, [1] * 10)
    promote_version(system, 1, "accept")
    fault = DataFinding(kind="scale", column="a", text="changed", direction=1, is_fault=True)

    def create_faulty_record(request, *arguments):
        return create_start_record(replace(request, table_findings=[fault]), *arguments)

    monkeypatch.setattr(promotions, "create_start_record", create_faulty_record)
    assert not run_job_with_findings(system, []).is_promoted
