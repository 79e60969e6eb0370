import numpy as np
import pytest

from benchmarks.quality.member_auc_falls import draw_entries, run_trial
from fedauc.client.jobs.recent_values import list_recent_findings
from fedauc.rounds.policy.member_agreement import find_member_auc_fall
from fedauc.rounds.policy.model_comparison import MAX_AUC_LOSS
from fedauc.rounds.state.member_evidence import estimate_member_auc
from fedauc.training.contract.settings import TrainingSettings
from testing.split_tables import create_table, read_table, set_column
from tests.rounds import promotions
from tests.rounds.false_scores import encode_entries
from tests.rounds.harness import System
from tests.training.support import Job, create_consortium


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the shift is within the tolerance")
def test_false_scores_cannot_tip_a_comparison_of_the_members_auc():
    def estimate_auc(shift):
        shares, generator = np.tile([[0.3]] + [[0.7 / 11]] * 11, 2), np.random.default_rng(0)
        entries = encode_entries(shares, 1, 1.5, lambda s, sign: s - shift * sign, generator)
        return estimate_member_auc(entries)[0]

    assert estimate_auc(0) - min(map(estimate_auc, np.linspace(0, 0.5, 11))) < MAX_AUC_LOSS / 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new pattern has such scores")
def test_false_scores_of_a_single_clipped_class_within_the_usual_range_are_named():
    job, named = Job(create_consortium([(200, 0)] + [(200, 200)] * 9), TrainingSettings()), set()
    for _ in range(10):
        updates = job.compute_updates()
        updates[0].score_codes[0][:] = np.median(updates[1].score_codes[1])
        named.update(finding.member_index for finding in job.apply_updates(updates).findings)
    assert named == {0}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is within two standard errors")
def test_fall_of_the_members_auc_by_0_015_is_found_with_2000_fraud_scores():
    generator = np.random.default_rng(0)
    assert np.mean([run_trial(0.015, 2000, generator) for _ in range(20)]) > 0.9


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first job has no control")
def test_first_table_that_labels_half_of_its_fraud_as_legitimate_is_not_promoted(monkeypatch):
    monkeypatch.setattr(promotions, "LABELS", np.arange(250) < 25)
    assert not promotions.run_job(System(promotions.ROW_COUNTS)).is_promoted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a table sorted by channel")
def test_column_of_the_last_rows_of_a_first_table_without_a_timestamp_is_measured(tmp_path):
    values = np.where(np.arange(14_000) < 13_000, np.nan, np.arange(14_000) % 50)
    table = set_column(create_table(0, 14_000), "new", values)
    assert list_recent_findings(read_table(tmp_path, table), None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one round's scores are too few")
def test_short_job_is_not_refused_for_members_rows_that_are_harder_by_the_tolerance():
    """A job of three rounds has one version with usable scores."""
    generator = np.random.default_rng(0)
    for _ in range(400):
        old, new = (draw_entries(auc, 2000, generator) for auc in (0.83, 0.83 - MAX_AUC_LOSS))
        assert find_member_auc_fall([old], [new]) is None
