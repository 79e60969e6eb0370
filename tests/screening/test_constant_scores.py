import pytest

from fedauc.algorithms.model import ModelSettings
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import create_consortium

ROW_COUNTS = [(1000, 9000), (300, 5000), (2000, 100), (50, 3000), (500, 500), (100, 8000)]


@pytest.mark.parametrize("hidden_sizes", [(8, 4, 2, 1), (1, 1, 1, 1)])
@pytest.mark.parametrize("seed", range(6))
def test_network_with_a_dead_layer_names_no_honest_member(hidden_sizes, seed):
    settings = TrainingSettings(rounds=5, seed=seed, model=ModelSettings(hidden_sizes=hidden_sizes))
    for result in run_rounds(create_consortium(ROW_COUNTS), settings):
        assert not result.snapshot.findings
