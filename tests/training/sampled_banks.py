"""Banks of several regions, whose rows show the region, export at different sampling rates."""

import numpy as np

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import create_local_trainer
from testing.in_process import Consortium, run_rounds

SETTINGS = TrainingSettings(rounds=8, boosting_rounds=3)
# The members' rows at the common rate. The last two are a branch and an investigation unit.
ROW_COUNTS = np.array([(300, 900), (200, 700), (100, 400), (100, 300), (0, 300), (100, 0)])
BRANCH_INDEX, UNIT_INDEX = 4, 5


def draw_rows(generator, row_count, member_index, is_fraud):
    rows = generator.standard_normal((row_count, 3 + BRANCH_INDEX + 1), np.float32)
    rows[:, :2] += is_fraud
    rows[:, 3:] = np.arange(BRANCH_INDEX + 1) == min(member_index, BRANCH_INDEX)
    return rows


def create_consortium(rate_factors, seed=0, row_counts=ROW_COUNTS):
    """The held-out table has the true volumes, and a member exports `rate_factors` times those."""
    generator = np.random.default_rng(seed)
    members, parts = [], [[], []]
    for index, (fraud_count, volume) in enumerate(row_counts.tolist()):
        counts = fraud_count, round(volume * rate_factors.get(index, 1))
        rows = (draw_rows(generator, n, index, not i) for i, n in enumerate(counts))
        members.append(MemberRows(*rows, counts))
        parts[0].append(draw_rows(generator, 2 * fraud_count, index, True))
        parts[1].append(draw_rows(generator, 4 * volume, index, False))
    features = np.concatenate(parts[0] + parts[1])
    labels = np.arange(len(features)) < 2 * row_counts[:, 0].sum()
    return Consortium(members, features, labels, continuous_inputs=(0, 1, 2))


def run_job(consortium, settings=SETTINGS, rates=None, **options):
    """Return the last round's declared legitimate rows, and its result."""
    counts = np.zeros(len(consortium.members))

    class Trainer:
        def __init__(self, plan, rows):
            self.plan, self.rows = plan, rows

        def compute_update(self, broadcast, version):  # The member restarts before every round.
            rate = (rates or {}).get(self.plan.member_index)
            trainer = create_local_trainer(self.plan, self.rows, 1, 0, sampling_rate=rate)
            update = trainer.compute_update(broadcast, version)
            counts[self.plan.member_index] = update.row_counts[1]
            return update

    *_, result = run_rounds(consortium, settings, create_trainer=Trainer, **options)
    return counts, result
