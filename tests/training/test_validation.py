from fedauc.data.rows import MemberRows
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import create_consortium

UNSCREENED = ScreeningSettings(enabled=False)


def test_warm_start_on_reversed_labels_rejects_steps_and_ends_with_its_best_weights():
    consortium = create_consortium([(300, 300)] * 4)
    settings = TrainingSettings(rounds=14, learning_rate=0.5, screening=UNSCREENED, sum_noise=0)
    *_, parent = run_rounds(consortium, settings)
    consortium.members = [MemberRows(rows[1], rows[0], rows[2]) for rows in consortium.members]
    results = list(run_rounds(consortium, settings, initial_weights=parent.snapshot.weights))
    weights = [result.snapshot.weights for result in (parent, *results)]
    rejected = [
        result.version for result in results[:-1] if result.snapshot.validation.is_step_rejected
    ]
    assert rejected
    assert all(weights[version] == weights[version - 1] for version in rejected)
    selected_version = results[-1].snapshot.validation.selected_version
    assert selected_version < len(results) and weights[-1] == weights[selected_version]
    assert results[-1].metrics.auc > parent.metrics.auc - 0.002
