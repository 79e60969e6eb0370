"""Honest holders of fraud patterns that the reference rows lack, in whole jobs."""

from functools import partial

import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import Consortium, run_rounds
from tests.screening.support import SETTINGS, collect_findings
from tests.training import table_jobs
from tests.training.support import create_consortium


@pytest.mark.parametrize(("distance", "slow_members"), [(2.3, ()), (4, (20,))])
def test_honest_holder_of_a_new_pattern_keeps_half_of_its_weight(distance, slow_members):
    members = create_consortium([(1700, 4000)] * 20 + [(600, 1000)])
    rows = members.members[20].positive
    rows[:] = np.random.default_rng(0).standard_normal(rows.shape)
    rows[:, 4] = distance + 0.2 * rows[:, 4]
    settings = TrainingSettings(model=SETTINGS["model"], rounds=18)
    *_, result = run_rounds(members, settings, slow_members=slow_members)
    assert result.snapshot.multipliers[20] >= 8


def test_honest_holder_of_unfitted_pattern_is_not_named():
    generator = np.random.default_rng(1)

    def draw_rows(row_count, risk_shift, pattern_shift=0.0):
        rows = generator.standard_normal((row_count, 12), np.float32)
        rows[:, :4] += risk_shift
        rows[:, 8:10] += pattern_shift
        return rows

    members = [MemberRows(draw_rows(100, -0.05, 1.5), draw_rows(2000, 0.15), (100, 2000))]
    members += [
        MemberRows(draw_rows(2000, 0.7), draw_rows(4000, 0), (2000, 4000)) for _ in range(19)
    ]
    features = np.concatenate(
        [draw_rows(26, -0.05, 1.5), draw_rows(9974, 0.7), draw_rows(40000, 0)]
    )
    consortium = Consortium(
        members, features, np.arange(len(features)) < 10000, continuous_inputs=tuple(range(12))
    )
    for seed in range(4):
        results = run_rounds(consortium, TrainingSettings(rounds=12, seed=seed))
        assert not [finding for result in results for finding in result.snapshot.findings]


def draw_burst_rows(generator, row_count, is_fraud, member_index):
    rows = table_jobs.draw_rows(generator, row_count, is_fraud)
    if is_fraud and member_index in (0, 1):
        return np.vstack([rows, 1.5 * rows[:1].repeat(3400, axis=0)])
    return rows


def draw_categorical_burst_rows(generator, row_count, is_fraud, member_index):
    rows = table_jobs.draw_rows(generator, row_count, is_fraud)
    if is_fraud and member_index == 0:
        rows = np.vstack([rows, 1.5 * rows[:1].repeat(3400, axis=0)])
    elif is_fraud and member_index is not None:
        rows = rows[:20]
    return np.array(list("abcd"))[np.digitize(rows, [-1, 0.5, 1.5])]


@pytest.mark.parametrize("seed", range(2))
def test_categorical_burst_that_the_reference_lacks_is_at_most_unconfirmed(tmp_path, seed):
    findings = collect_findings(
        table_jobs.run_job(tmp_path, draw_categorical_burst_rows, seed=seed)
    )
    assert findings <= {(0, "unconfirmed pattern"), (1, "unconfirmed pattern")}


@pytest.mark.parametrize("seed", range(2))
def test_burst_that_the_reference_lacks_names_only_its_holders(tmp_path, seed):
    findings = collect_findings(table_jobs.run_job(tmp_path, draw_burst_rows, seed=seed))
    assert {member_index for member_index, _ in findings} <= {0, 1}


def test_sample_in_the_held_out_table_confirms_a_large_pattern(tmp_path):
    def draw_rows(is_confirmed, generator, row_count, is_fraud, member_index):
        rows = table_jobs.draw_rows(generator, row_count, is_fraud)
        if is_fraud and (member_index == 0 or (is_confirmed and member_index is None)):
            pattern = rows if member_index == 0 else rows[:: table_jobs.MEMBER_COUNT]
            pattern[:] = generator.normal(-0.7, 0.3, pattern.shape)
        return rows

    unconfirmed, confirmed = (
        table_jobs.run_job(tmp_path, partial(draw_rows, is_confirmed), rounds=16)
        for is_confirmed in (False, True)
    )
    assert collect_findings(unconfirmed) <= {(0, "unconfirmed pattern")}
    assert np.mean([result.snapshot.multipliers[0] for result in unconfirmed]) < 8
    assert not collect_findings(confirmed)
    assert np.mean([result.snapshot.multipliers[0] for result in confirmed]) >= 8
