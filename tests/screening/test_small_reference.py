"""A reference of 250 fraud rows misrepresents small members, although it samples all of them."""

import numpy as np
from threadpoolctl import threadpool_limits

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout.parts import LabelledRows
from testing.in_process import Consortium, run_rounds
from tests.screening.support import SETTINGS

SEEDS = 0, 6  # Their small references lack a pattern.
MEMBER_COUNT, INPUT_WIDTH = 100, 12
CLASS_ROW_COUNT = 340  # Of each member. The sums have 34,000 rows, and so no noise.


def list_named_members(reference_fraud_count, seed):
    """Members 0 to 3 each have a fraud pattern of their own."""
    generator = np.random.default_rng(seed)
    offsets = 0.3 * generator.standard_normal((MEMBER_COUNT, INPUT_WIDTH))
    fraud_means = np.tile(4 * np.eye(INPUT_WIDTH)[0], (MEMBER_COUNT, 1))
    fraud_means[:4] = 5 * np.eye(INPUT_WIDTH)[1:5]

    def draw_rows(member_indexes, is_fraud):
        rows = generator.standard_normal((len(member_indexes), INPUT_WIDTH))
        return np.float32(rows + offsets[member_indexes] + is_fraud * fraud_means[member_indexes])

    def draw_table(fraud_count):
        parts = [
            draw_rows(generator.integers(MEMBER_COUNT, size=row_count), is_fraud)
            for row_count, is_fraud in [(fraud_count, True), (20 * fraud_count, False)]
        ]
        return np.vstack(parts), np.arange(21 * fraud_count) < fraud_count

    members = [
        MemberRows(draw_rows(indexes, True), draw_rows(indexes, False), (CLASS_ROW_COUNT,) * 2)
        for indexes in ([index] * CLASS_ROW_COUNT for index in range(MEMBER_COUNT))
    ]
    holdout, (features, labels) = draw_table(100), draw_table(reference_fraud_count)
    reference = LabelledRows(features, labels, np.random.PCG64(1).random_raw(len(labels)))
    consortium = Consortium(
        members, *holdout, continuous_inputs=tuple(range(INPUT_WIDTH)), reference=reference
    )
    settings = TrainingSettings(model=SETTINGS["model"], reference_fraction=0, rounds=60)
    with threadpool_limits(1):
        results = run_rounds(consortium, settings, evaluation_interval=1000)
        return [finding.member_index for result in results for finding in result.snapshot.findings]


def test_honest_job_with_5000_reference_fraud_rows_names_no_member():
    assert not any(list_named_members(reference_fraud_count=5000, seed=seed) for seed in SEEDS)


def test_honest_job_with_250_reference_fraud_rows_names_no_member():
    assert not any(list_named_members(reference_fraud_count=250, seed=seed) for seed in SEEDS)
