"""How far each score falls when one column alone takes its typical value."""

from collections.abc import Sequence

import numpy as np

from fedauc.algorithms.lookup import LookupModel
from fedauc.algorithms.model import FloatArray, Model, split_blocks, split_matrices
from fedauc.algorithms.network import BasisNetwork, apply_silu
from fedauc.algorithms.working_set import get_basis_network


def compute_column_effects(
    model: Model,
    weights: FloatArray,
    rows: FloatArray,
    typical_row: FloatArray,
    columns: Sequence[slice],
) -> FloatArray:
    """Return [len(columns), len(rows)]. Each of `columns` is a range of inputs."""
    effects = np.zeros((len(columns), len(rows)), np.float32)
    rescored = dict(enumerate(columns))
    if network := get_basis_network(model):
        network_weights = weights[: network.parameter_count].astype(np.float32)
        for block, output in zip(split_blocks(rows), split_blocks(effects.T), strict=True):
            _update_terms(network, network_weights, block, typical_row, columns, output.T)
        lookup_inputs = model.inputs.tolist() if isinstance(model, LookupModel) else []
        rescored = {i: inputs for i, inputs in rescored.items() if inputs.stop - 1 in lookup_inputs}
    if rescored:
        changed_rows = rows.copy(order="F" if network else "C")
        scores = model.compute_scores(weights, changed_rows)
        for index, inputs in rescored.items():
            changed_rows[:, inputs] = typical_row[inputs]
            effects[index] = scores - model.compute_scores(weights, changed_rows)
            changed_rows[:, inputs] = rows[:, inputs]
    for column_effects, inputs in zip(effects, columns, strict=True):
        column_effects *= (rows[:, inputs] != typical_row[inputs]).any(axis=1)
    return effects


def _update_terms(
    network: BasisNetwork,
    weights: FloatArray,
    rows: FloatArray,
    typical_row: FloatArray,
    columns: Sequence[slice],
    effects: FloatArray,
) -> None:
    """The first layer is a sum over terms, so a column costs only its own terms' products."""
    hidden, output = split_matrices(weights, network.matrix_shapes)
    unit_count = hidden.shape[1]
    term_weights = np.hstack([hidden, output[unit_count:]])

    def compute_scores(sums: FloatArray) -> FloatArray:
        units, logits = sums[:unit_count], sums[unit_count:]
        apply_silu(units)
        logits += output[:unit_count].T @ units
        return network.reduce_heads(logits)

    embedding = network.compute_embedding(rows)
    sums = term_weights.T @ embedding
    scores, used_terms = compute_scores(sums.copy()), network.find_used_terms(weights)
    changes = network.compute_embedding(typical_row[None]) - embedding
    used_inputs = network.term_inputs[used_terms]
    for column_effects, inputs in zip(effects, columns, strict=True):
        if len(terms := used_terms[(used_inputs >= inputs.start) & (used_inputs < inputs.stop)]):
            changed_sums = term_weights[terms].T @ changes[terms]
            changed_sums += sums
            column_effects[:] = scores - compute_scores(changed_sums)
