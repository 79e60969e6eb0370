"""Creates the model that a job's `[model]` table describes."""

import importlib.util
from collections.abc import Sequence

from fedauc.algorithms.model import MAX_PARAMETER_COUNT, Model, ModelError, ModelSettings
from fedauc.algorithms.network import BasisNetwork
from fedauc.algorithms.perceptron import MultilayerPerceptron


def create_model(
    settings: ModelSettings, input_width: int, continuous_inputs: Sequence[int] = ()
) -> Model:
    """Return the model of `settings`. This imports `settings.module`, if one is named.

    `continuous_inputs` is the result of `list_continuous_inputs`.
    """
    model: Model
    if settings.module is not None:
        if importlib.util.find_spec("torch") is None:
            raise ModelError(f"model.module {settings.module} needs PyTorch; install fedauc[torch]")
        from fedauc.algorithms.torch_model import TorchModel

        model = TorchModel(settings.module, input_width)
    elif settings.hidden_sizes is not None:
        model = MultilayerPerceptron(input_width, settings.hidden_sizes)
    else:
        model = BasisNetwork(settings, input_width, continuous_inputs)
    if model.parameter_count > MAX_PARAMETER_COUNT:
        raise ModelError(
            f"the model has {model.parameter_count:,} parameters; "
            f"the limit is {MAX_PARAMETER_COUNT:,}"
        )
    return model
