"""Small seeded jobs whose fraud follows conjunctions, so that rules gain over a small network."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from fedauc.algorithms.factory import create_model
from fedauc.algorithms.model import FloatArray, ModelSettings, compute_precise_scores
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from fedauc.trees.ensemble import decode_ensemble
from testing.boosting import RULE_INPUT_WIDTH, draw_rule_rows
from testing.in_process import Consortium, RoundResult, run_rounds

SMALL_NETWORK = ModelSettings(hidden_sizes=(2,))
LOOKUP_INPUTS = ((7, 65),)
# Unequal sizes, a fraud-only member, a fraud-free member and an empty member.
ROW_COUNTS = (1500, 0), (0, 5000), (0, 0), (800, 4000), (1200, 900), (12, 250), (600, 6000)


def create_rule_consortium(row_counts: Sequence[tuple[int, int]] = ROW_COUNTS) -> Consortium:
    members = [
        MemberRows(
            draw_rule_rows(counts[0], True, index + 1),
            draw_rule_rows(counts[1], False, index + 1),
            counts,
        )
        for index, counts in enumerate(row_counts)
    ]
    features = np.concatenate([draw_rule_rows(2000, True, 0), draw_rule_rows(8000, False, 0)])
    return Consortium(
        members, features, np.arange(len(features)) < 2000, None, (0, 1, 3), LOOKUP_INPUTS
    )


def create_settings(**changes: Any) -> TrainingSettings:
    return replace(TrainingSettings(model=SMALL_NETWORK, boosting_rounds=None), **changes)


def compute_model_scores(weights: bytes, ensemble: bytes, rows: FloatArray) -> FloatArray:
    """Score `rows` with a whole model of `SMALL_NETWORK`, without any increment."""
    network = create_model(SMALL_NETWORK, RULE_INPUT_WIDTH, (0, 1, 3), LOOKUP_INPUTS)
    scores = compute_precise_scores(network, np.frombuffer(weights, np.float32), rows)
    return decode_ensemble(ensemble).compute_scores(rows, scores) if ensemble else scores


def draw_pattern_rows(row_count: int, seed: int) -> FloatArray:
    """Return legitimate rows whose inputs 0 and 3 are in two narrow intervals."""
    rows, generator = draw_rule_rows(row_count, False, seed), np.random.default_rng(seed)
    rows[:, [0, 3]] = generator.uniform((-0.9, 0.4), (-0.5, 0.8), (row_count, 2))
    return rows


def run_pattern_job(pattern_row_count: int, seed: int) -> list[RoundResult]:
    """Of 49,500 fraud rows, only member 0 has those of `draw_pattern_rows`."""
    consortium = create_rule_consortium([(3000, 4500)] * 2 + [(750, 1100)] * 58)
    consortium.members[0].positive[:pattern_row_count] = draw_pattern_rows(pattern_row_count, 100)
    settings = create_settings(rounds=36, boosting_rounds=30, seed=seed)
    return list(run_rounds(consortium, settings, evaluation_interval=99))
