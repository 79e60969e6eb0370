"""Jobs with two live replicas, in which small members attack."""

from fedauc.algorithms.scores import MAX_SCORE_CODE
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.local import MemberRows, MemberTrainer
from testing.in_process import run_rounds
from tests.training.support import PERCEPTRON

START_VERSION, MAX_NAMING_ROUND_COUNT = 4, 5


def report_extreme_scores(update, swapped_update):
    update.score_codes[0][:], update.score_codes[1][:] = -MAX_SCORE_CODE, MAX_SCORE_CODE
    return update


def reverse_labels(update, swapped_update):
    return swapped_update


def keep_update(update, swapped_update):
    return update


def run_attack(consortium, change_update, has_screener=False, **settings):
    """Return the named members and the suspects, after five hostile rounds of member 0."""

    class Member(MemberTrainer):
        def __init__(self, plan, rows):
            super().__init__(plan, rows, min_class_rows=1, noise_seed=0)
            self.is_hostile = plan.member_index == 0
            swapped_rows = MemberRows(rows.negative, rows.positive, rows.row_counts[::-1])
            self.swapped_trainer = MemberTrainer(plan, swapped_rows, min_class_rows=1, noise_seed=0)

        def compute_update(self, broadcast, base_version):
            update = super().compute_update(broadcast, base_version)
            if self.is_hostile and base_version >= START_VERSION:
                swapped_update = self.swapped_trainer.compute_update(broadcast, base_version)
                return change_update(update, swapped_update)
            return update

    round_count = START_VERSION + MAX_NAMING_ROUND_COUNT
    results = run_rounds(
        consortium,
        TrainingSettings(model=PERCEPTRON, rounds=round_count, **settings),
        create_trainer=Member,
        two_replica_versions=() if has_screener else range(round_count),
    )
    snapshots = [result.snapshot for result in results]
    named = {finding.member_index for item in snapshots for finding in item.findings}
    return named, {index for item in snapshots for index in item.suspects}
