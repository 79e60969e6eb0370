"""Models, broadcasts and rows for the tests of clipping and noise."""

import numpy as np

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.noise import Noise, compute_correlations
from fedauc.algorithms.score_shift import find_shift_direction
from fedauc.algorithms.scores import GRID, compute_histograms
from fedauc.data.features.spec import LOOKUP_INPUT_UNIT
from fedauc.masking.required_noise import SumRows
from fedauc.training.contract.broadcast import Broadcast, decode_broadcast, encode_broadcast
from fedauc.training.contract.sum_noise import RoundLoss, create_sum_noise

NETWORK = ModelSettings(unit_count=6, head_count=1, head_size=4)
INPUT_WIDTH, LOOKUP_SIZE = 6, 200
MODELS = {
    "network": create_model(NETWORK, INPUT_WIDTH, (0, 1, 2)),
    "lookup": create_model(NETWORK, INPUT_WIDTH, (0, 1, 2), ((5, LOOKUP_SIZE),)),
    "perceptron": create_model(ModelSettings(hidden_sizes=(8, 8)), INPUT_WIDTH),
}


def draw_rows(generator, row_count=2000):
    rows = generator.standard_normal((row_count, INPUT_WIDTH), np.float32)
    rows[:, -1] = generator.integers(LOOKUP_SIZE, size=row_count) * LOOKUP_INPUT_UNIT
    return rows


def find_mass_index(model, rows):
    return find_shift_direction(model.compute_jacobian(model.initialize_weights(0), rows)).argmax()


def create_broadcast(model, rows):
    """Return a decoded broadcast for 1,000 fraud rows and a million legitimate ones."""
    weights = model.initialize_weights(0)
    noise = Noise(compute_correlations(rows), np.zeros(INPUT_WIDTH, np.float32), 0.2)
    scores = model.compute_scores(weights, rows)
    histograms = compute_histograms(scores, np.ones(len(rows)) / len(rows), np.array(0))[[0, 0]]
    table = np.where(np.quantile(scores, 0.05) > GRID, 1, 0.05)
    tables, counts = np.float32([table, table]), np.array([1e3, 1e6])
    loss = RoundLoss(model, weights, noise, tables, histograms)
    sum_noise = create_sum_noise(1, SumRows(counts, counts, counts), loss, (rows, rows), 0)
    broadcast = Broadcast(0, (1e3, 1e6), noise, tables, weights, sum_noise=sum_noise)
    return decode_broadcast(encode_broadcast(broadcast))
