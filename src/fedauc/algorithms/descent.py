"""One step per round: the schedule, the preconditioned step, the penalties and the average.

Members compute gradients at the `iterate`, which takes large steps and oscillates. The model that a
version publishes is the `average` of recent iterates, which is better until the rate has decayed.
"""

import msgspec
import numpy as np

from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.optimizer import Soap
from fedauc.algorithms.regularization import Penalties, Strengths, update_l1_gain

WARMUP_ROUNDS = 2
DECAY_FRACTION = 0.26  # The rate falls linearly to 0 over this last fraction of the rounds.
AVERAGE_DECAY = 0.94
L1_GAIN_START_ROUND = 5  # The initial weights are dense, whatever the table.
WARM_START_RATE_FACTOR = 0.2  # The full rate would erase the model that the job starts from.


class DescentState(msgspec.Struct, array_like=True):
    peak_rate: float
    iterate: bytes
    optimizer: bytes = b""
    l1_gain: float = 1.0


class Descent:
    def __init__(self, model: Model, rounds: int, average: bytes, state: DescentState) -> None:
        self._rounds, self._peak_rate, self._l1_gain = rounds, state.peak_rate, state.l1_gain
        self._optimizer = Soap(model.matrix_shapes, state.optimizer)
        self._penalties = Penalties(model.parameter_shapes)
        # Each step replaces these arrays, so a caller may keep them.
        self.iterate: FloatArray = np.frombuffer(state.iterate, np.float32)
        self.average: FloatArray = np.frombuffer(average, np.float32)

    def apply_gradient(self, gradient: FloatArray, round_index: int, strengths: Strengths) -> None:
        warmup = (round_index + 1) / WARMUP_ROUNDS
        decay = (self._rounds - round_index) / (DECAY_FRACTION * self._rounds)
        direction = self._optimizer.compute_direction(gradient)
        rate = self._peak_rate * min(1, warmup, decay)
        # A falling rate leaves more weights nonzero, so the gain is constant during the decay.
        if round_index >= L1_GAIN_START_ROUND and decay >= 1:
            nonzero_count = self._penalties.count_nonzero_input_weights(self.iterate)
            self._l1_gain = update_l1_gain(
                self._l1_gain, nonzero_count, strengths.target_nonzero_count
            )
        self.iterate = self._penalties.apply_step(
            self.iterate, direction, rate, strengths, self._l1_gain
        )
        average_decay = min(AVERAGE_DECAY, round_index / (round_index + 8))
        self.average = self.iterate + average_decay * (self.average - self.iterate)

    def finish_round(self) -> DescentState:
        """Prepare the next step, and return what a `Descent` needs to continue from here."""
        self._optimizer.refresh_bases()
        return DescentState(
            self._peak_rate, self.iterate.tobytes(), self._optimizer.encode_state(), self._l1_gain
        )
