"""Whole jobs in which one member holds a fraud pattern that the held-out table lacks."""

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.screening.settings import ScreeningSettings
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import INPUT_WIDTH

SETTINGS = TrainingSettings(
    boosting_rounds=0,  # `Learner` trains the network.
    model=ModelSettings(unit_count=8, head_count=1, head_size=8),
    positive_batch_rows=4000,
    negative_batch_rows=4000,
    screening=ScreeningSettings(enabled=False),
)
MODEL = create_model(SETTINGS.model, INPUT_WIDTH, range(INPUT_WIDTH))
HOLDER_INDEX = 4


def train_weights(consortium, initial_weights=None, **options):
    *_, final = run_rounds(consortium, SETTINGS, initial_weights=initial_weights, **options)
    return final.snapshot.weights
