"""The part of a model that one round trains. A term is an input, or one of its basis functions.

Vectors that outlive a round have the full model's layout, with zeros outside the working set.
Vectors within a round, such as gradients, have the layout of `WorkingSet.model`.
"""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import FloatArray, Model, ModelError
from fedauc.algorithms.network import BasisNetwork, Terms

Coordinates = slice | NDArray[np.intp]  # An index into the full model's weights.
ALL_COORDINATES = slice(None)
_Scalar = TypeVar("_Scalar", bound=np.generic)


def get_basis_network(model: Model) -> BasisNetwork | None:
    """Return None unless `model` is the default model, with or without lookup weights."""
    network = model.network if isinstance(model, LookupModel) else model
    return network if isinstance(network, BasisNetwork) else None


def find_used_terms(model: Model, weights: FloatArray) -> Terms | None:
    """Return the terms that have a nonzero weight, or None if `model` has no terms."""
    network = get_basis_network(model)
    return network.find_used_terms(weights) if network else None


def restrict_model(model: Model, terms: Terms | None) -> Model:
    """Return `model` without the weights of the terms that are not in `terms`. None keeps all."""
    if terms is None:
        return model
    if isinstance(model, LookupModel):
        return LookupModel(restrict_model(model.network, terms), model.lookup_inputs)
    if not isinstance(model, BasisNetwork):
        raise ModelError("only the default model has a working set of terms")
    return model.select_terms(terms)


class WorkingSet:
    def __init__(self, full_model: Model, terms: Terms | None = None) -> None:
        self.terms, self.model = terms, restrict_model(full_model, terms)
        self._full_length = full_model.parameter_count
        self.coordinates: Coordinates = ALL_COORDINATES
        if terms is not None:
            is_kept = np.isin(full_model.input_indexes, np.append(terms, -1))
            self.coordinates = np.flatnonzero(is_kept)

    def select_coordinates(self, vectors: NDArray[_Scalar]) -> NDArray[_Scalar]:
        """Convert the last axis from the full model's layout to that of `model`."""
        return vectors[..., self.coordinates]

    def expand_coordinates(self, vectors: NDArray[_Scalar]) -> NDArray[_Scalar]:
        """Convert the last axis to the full model's layout, with zeros outside the working set."""
        expanded = np.zeros((*vectors.shape[:-1], self._full_length), vectors.dtype)
        expanded[..., self.coordinates] = vectors
        return expanded
