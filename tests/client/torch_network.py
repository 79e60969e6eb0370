"""A small PyTorch module, whose `create_network` a test may replace."""

import numpy as np
import pyarrow as pa
import torch
from torch import nn

from fedauc.data.features.spec import CategoricalFeature, FeatureSpec, NumericFeature

MODULE = f"{__name__}:create_network"
KNOTS = (-5.0, 0.0, 5.0)
SPEC = FeatureSpec((NumericFeature("x", KNOTS, KNOTS), CategoricalFeature("shop", ("a",), ("b",))))
TABLE = pa.table({"x": np.linspace(-5, 5, 30), "shop": ["a", "b", "c"] * 10})


class Network(nn.Module):
    def __init__(self, input_width, names=("hidden", "output"), activation=torch.tanh):
        super().__init__()
        for name in names:
            self.add_module(
                name, nn.Linear(4, 1) if name == "output" else nn.Linear(input_width, 4)
            )
        self.first_name, self.activation = min(names), activation

    def forward(self, rows):
        return self.output(self.activation(self.get_submodule(self.first_name)(rows)))


create_network = Network
