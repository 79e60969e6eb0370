import numpy as np
import pytest
import torch

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelError, ModelSettings
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.training.support import create_consortium


def create_relu_network(input_width):
    linear = torch.nn.Linear
    return torch.nn.Sequential(linear(input_width, 5), torch.nn.ReLU(), linear(5, 1))


def create_normalized_network(input_width):
    layers = [torch.nn.Linear(input_width, 16), torch.nn.LayerNorm(16), torch.nn.GELU()]
    return torch.nn.Sequential(*layers, torch.nn.Dropout(0.5), torch.nn.Linear(16, 1))


def create_two_output_network(input_width):
    return torch.nn.Linear(input_width, 2)


class FloorNetwork(torch.nn.Linear):
    def __init__(self, input_width):
        super().__init__(input_width, 1)

    def forward(self, rows):
        return super().forward(rows) // 0.05


class KeywordNetwork(torch.nn.Sequential):
    def __init__(self, input_width):
        super().__init__(*create_relu_network(input_width))

    def forward(self, rows):
        return self[2](input=self[1](self[0](input=rows)))


def test_dropout_applies_to_a_layer_that_is_called_with_a_keyword():
    rows, scores = np.random.default_rng(0).standard_normal((50, 3), np.float32), []
    factors = np.resize(np.float32([0, 2]), (50, 5))
    for name in "create_relu_network", "KeywordNetwork":
        model = create_model(ModelSettings(module=f"{__name__}:{name}"), 3)
        weights = model.initialize_weights(0)
        scores.append(model.compute_jacobian(weights, rows, lambda *shape: factors).scores)
    np.testing.assert_array_equal(*scores)
    assert not np.allclose(scores[1], model.compute_scores(weights, rows))


def test_operation_without_a_derivative_raises_a_model_error():
    model = create_model(ModelSettings(module=f"{__name__}:FloorNetwork"), 3)
    with pytest.raises(ModelError, match=r"gradient of model\.module.*rounding_mode"):
        model.compute_gradient(model.initialize_weights(0), np.ones((2, 3), np.float32), np.tanh)


def test_numpy_network_and_equal_torch_module_give_equal_scores_and_gradients():
    numpy_model = create_model(ModelSettings(hidden_sizes=(5,)), 3)
    torch_model = create_model(ModelSettings(module=f"{__name__}:create_relu_network"), 3)
    generator = np.random.default_rng(0)
    weights = generator.standard_normal(numpy_model.parameter_count, np.float32)
    rows = generator.standard_normal((700, 3), np.float32)
    order = np.r_[np.arange(15).reshape(3, 5).T.ravel(), 15:26]  # PyTorch stores the transpose.

    scores, gradient = numpy_model.compute_gradient(weights, rows, np.tanh)
    torch_scores, torch_gradient = torch_model.compute_gradient(weights[order], rows, np.tanh)
    np.testing.assert_allclose(torch_gradient, gradient[order], rtol=1e-4, atol=1e-3)
    for actual in (
        scores,
        numpy_model.compute_scores(weights, rows),
        torch_model.compute_scores(weights[order], rows),
    ):
        np.testing.assert_allclose(actual, torch_scores, atol=1e-5)


def test_torch_module_trains_with_screening():
    torch.set_num_threads(1)
    model = ModelSettings(module=f"{__name__}:create_normalized_network")
    *_, final = run_rounds(create_consortium(), TrainingSettings(rounds=40, model=model))
    assert final.metrics.auc > 0.95


@pytest.mark.parametrize(
    ("module", "message"),
    [
        ("no_such_package:create", "not installed"),
        ("builtins:str", "not a torch.nn.Module"),
        (f"{__name__}:create_two_output_network", "one score per row"),
    ],
)
def test_unusable_module_is_refused(module, message):
    with pytest.raises(ModelError, match=message):
        create_model(ModelSettings(module=module), 3)


def test_model_keeps_the_callers_thread_count():
    thread_count = torch.get_num_threads()
    torch.set_num_threads(2)
    model = create_model(ModelSettings(module=f"{__name__}:create_relu_network"), 3)
    model.compute_scores(model.initialize_weights(0), np.zeros((4, 3), np.float32))
    assert torch.get_num_threads() == 2
    torch.set_num_threads(thread_count)
