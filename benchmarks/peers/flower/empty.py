"""FedAvg in which clients read no file and return the weights unchanged: Flower's overhead."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from benchmarks.peers.flower.interface import Federation, MemberTask
from fedauc.algorithms.factory import create_model
from fedauc.data.encoding.rows import MemberRows
from fedauc.protocol.job import convert_settings
from fedauc.training.contract.settings import TrainingSettings


class EmptyRound:
    def __init__(self, federation: Federation, overrides: dict[str, Any]) -> None:
        settings = convert_settings({"rounds": 40, **overrides}, TrainingSettings)
        self.model = model = create_model(
            settings.model, federation.input_width, federation.continuous_inputs
        )
        self.round_count = self._remaining_round_count = settings.get_round_limit()
        self.weights = self.broadcast = model.initialize_weights(settings.seed).tobytes()
        self.is_final = False

    def create_member_task(self, member_index: int) -> MemberTask:
        return MemberTask(None, EchoTrainer)

    def apply_updates(self, member_indexes: Sequence[int], payloads: Sequence[bytes]) -> None:
        total = np.zeros_like(np.frombuffer(self.weights, np.float32))
        for payload in payloads:
            total += np.frombuffer(payload, np.float32)
        self.weights = self.broadcast = (total / len(payloads)).tobytes()
        self._remaining_round_count -= 1
        self.is_final = self._remaining_round_count == 0


class EchoTrainer:
    def __init__(self, rows: MemberRows) -> None:
        pass

    def compute_update(self, broadcast: bytes, base_version: int) -> bytes:
        return broadcast
