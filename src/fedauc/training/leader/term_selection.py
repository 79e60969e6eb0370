"""Which terms of a wide table each round trains. See docs/design/wide-tables.md.

The selected terms are those with nonzero weights, so every version, a warm start and a rejected
step carry their own set. A round also trains candidates, whose weights start at 0. After its step,
the screened sum decides which terms keep their weights.
"""

import math

import msgspec
import numpy as np

from fedauc.algorithms.hyperparameters import Hyperparameters
from fedauc.algorithms.initial_terms import select_initial_terms
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.network import BasisNetwork, Terms
from fedauc.algorithms.regularization import compute_scarcity
from fedauc.algorithms.term_tests import MIN_Z_SCORE, Mask, Matrix
from fedauc.algorithms.working_set import WorkingSet, get_basis_network
from fedauc.training.contract.broadcast import Broadcast
from fedauc.training.holdout.chunks import ClassRows

MAX_DENSE_TERM_COUNT = 384  # A model with no more terms trains all of them in every round.
CANDIDATE_COUNT = 64
SWEEP_ROUND_COUNT = 4  # A job's first rounds take more candidates, and test every input and square.
# The reference rows can lack a pattern, and so the curvature that the test needs to see its terms'
# effect. Only the L1 penalty may therefore remove weights of a larger norm. With fewer fraud rows
# than `NOMINAL_ROW_COUNT`, that penalty is stronger, and this norm smaller in proportion.
RETAINED_NORM = 0.1


class SelectorState(msgspec.Struct):
    """An empty field has its value at the start of a job."""

    is_warm_start: bool = False
    z_scores: bytes = b""  # float16 by term: the result of its last test.
    test_rounds: bytes = b""  # uint32 by term: the count of rounds after its last test, or 0.


def get_wide_network(model: Model, hyperparameters: Hyperparameters) -> BasisNetwork | None:
    """Return the network of `model` if it trains a working set."""
    network = get_basis_network(model)
    max_term_count = hyperparameters.dense_term_factor * MAX_DENSE_TERM_COUNT
    return network if network and len(network.term_inputs) > max_term_count else None


def initialize_weights(
    model: Model, hyperparameters: Hyperparameters, reference: ClassRows | None, seed: int
) -> FloatArray:
    """Random weights of uninformative terms would take the L1 penalty many rounds to remove."""
    terms = None
    if network := get_wide_network(model, hyperparameters):
        terms = np.empty(0, np.intp)
        if reference:
            terms = select_initial_terms(network, *reference, MAX_DENSE_TERM_COUNT)
    working_set = WorkingSet(model, terms)
    return working_set.expand_coordinates(working_set.model.initialize_weights(seed))


class TermSelector:
    def __init__(self, network: BasisNetwork, state: SelectorState) -> None:
        self._network, term_count = network, len(network.term_inputs)
        self._is_warm_start = state.is_warm_start
        self._z_scores = np.frombuffer(bytearray(state.z_scores or 2 * term_count), np.float16)
        self._test_rounds = np.frombuffer(bytearray(state.test_rounds or 4 * term_count), np.uint32)

    def create_state(self) -> SelectorState:
        return SelectorState(
            self._is_warm_start, self._z_scores.tobytes(), self._test_rounds.tobytes()
        )

    def is_initial_sweep(self, round_index: int) -> bool:
        """Return whether this round of a cold start is in the sweep, or is the first after it.

        The sweep's last candidates need that round's step too before they affect the ranking.
        """
        return not self._is_warm_start and round_index <= SWEEP_ROUND_COUNT

    def select_round_terms(self, weights: FloatArray, round_index: int) -> Terms:
        """Return the terms that `weights` use, and the round's candidates."""
        network = self._network
        selected, is_basic = network.find_used_terms(weights), network.term_orders <= 1
        is_eligible = is_basic | np.isin(network.term_inputs, network.term_inputs[selected])
        is_eligible[selected] = False
        is_untested = is_eligible & is_basic & (self._test_rounds == 0)
        count = math.ceil(is_untested.sum() / max(SWEEP_ROUND_COUNT - round_index, 1))
        # A term is tested more often the larger its last z-score was.
        ages = round_index + 1 - self._test_rounds
        priorities = ages * (1 + np.square(self._z_scores, dtype=float))
        order = np.lexsort((-priorities, ~is_untested))
        return np.union1d(selected, order[is_eligible[order]][: max(count, CANDIDATE_COUNT)])

    def record_test(
        self,
        broadcast: Broadcast,
        z_scores: Matrix,
        weight_norms: FloatArray,
        rare_row_count: float,
    ) -> Mask:
        """Return which of the terms of `broadcast` keep their weights."""
        terms, round_index = broadcast.terms, broadcast.round_index
        self._z_scores[terms] = z_scores.clip(0, np.finfo(np.float16).max)
        self._test_rounds[terms] = round_index + 1
        is_kept = z_scores >= MIN_Z_SCORE
        # Early in a cold start, the large weights are the random initial ones.
        if self._is_warm_start or round_index >= SWEEP_ROUND_COUNT:
            is_kept |= weight_norms >= RETAINED_NORM / max(compute_scarcity(rare_row_count), 1)
        return is_kept
