"""Rows whose scores follow a job's increments, at the cost of only the new rules."""

from collections.abc import Iterable, Sequence
from functools import lru_cache, partial

import msgspec
import numpy as np

from fedauc.algorithms.model import FloatArray, Model, compute_precise_scores
from fedauc.training.contract.increments import Increment, Increments
from fedauc.training.contract.interface import Snapshot
from fedauc.trees.encoding import decode_value
from fedauc.trees.ensemble import Ensemble, decode_ensemble, encode_ensemble, join_ensembles
from fedauc.trees.kept_rules import RuleMap
from fedauc.trees.rows import ScoredRows
from fedauc.wire import decode_strictly

PART_RULE_COUNT = 2048

EncodedIncrements = Sequence[bytes | memoryview]


def get_network_weights(increments: EncodedIncrements) -> bytes:
    return msgspec.msgpack.decode(increments[0], type=Increment).weights


def join_increments(increments: EncodedIncrements) -> Ensemble:
    parts = [_decode_increment(bytes(data)) for data in increments]
    return parts[0] if len(parts) == 1 else join_ensembles(parts)


@lru_cache(maxsize=2)  # The members of one process share the decoded arrays.
def _decode_increment(data: bytes) -> Ensemble:
    increment = decode_strictly(data, Increment)
    ensemble = decode_ensemble(increment.ensemble)
    if not increment.rule_map:
        return ensemble
    rule_map, parent = decode_value(increment.rule_map, RuleMap), increment.parent_ensemble
    return join_ensembles([ensemble, rule_map.create_increment(decode_ensemble(parent))])


def split_model(weights: bytes, ensemble: Ensemble) -> Increments:
    """Return increments of a bounded size, whose sum is the given model."""
    parts = [
        Increment(encode_ensemble(Ensemble(ensemble.network_weight, ensemble.columns)), weights)
    ]
    for start in range(0, len(ensemble.values), PART_RULE_COUNT):
        indexes = np.arange(start, min(start + PART_RULE_COUNT, len(ensemble.values)))
        rules = Ensemble(
            nodes=ensemble.nodes.select_nodes(indexes), values=ensemble.values[indexes]
        )
        parts.append(Increment(encode_ensemble(rules)))
    return tuple(map(msgspec.msgpack.encode, parts))


def assemble_model(snapshot: Snapshot, increments: Increments) -> tuple[bytes, bytes]:
    """Return a version's network weights and its encoded ensemble, given all its increments."""
    if snapshot.weights:
        return snapshot.weights, snapshot.ensemble
    return get_network_weights(increments), encode_ensemble(join_increments(increments))


class IncrementalScores:
    def __init__(
        self,
        model: Model,
        blocks: Iterable[FloatArray],
        increments: EncodedIncrements,
        is_training: bool = False,
    ) -> None:
        """`increments` start with the job's first. See `ScoredRows` for `is_training`."""
        self.weights = get_network_weights(increments)
        score_rows = model.compute_scores if is_training else partial(compute_precise_scores, model)
        self._rows, self._is_training = list(blocks), is_training
        weights = np.frombuffer(self.weights, np.float32)
        self.network_scores = [score_rows(weights, rows) for rows in self._rows]
        self.replace_increments(increments)

    def replace_increments(self, increments: EncodedIncrements) -> None:
        """Take those of another model with the same `weights`, whose scores take longest."""
        pairs = zip(self._rows, self.network_scores, strict=True)
        self.blocks = [ScoredRows(rows, scores, self._is_training) for rows, scores in pairs]
        self.increment_count = 0
        # The newest increment of `set_increments`, and the blocks before it.
        self._checkpoint: tuple[bytes, list[ScoredRows]] | None = None
        self.add_increments(increments)

    def add_increments(self, increments: EncodedIncrements) -> None:
        """`increments` follow the `increment_count` earlier ones."""
        if increments:
            ensemble = join_increments(increments)
            for block in self.blocks:
                block.apply_increment(ensemble)
            self.increment_count += len(increments)

    def set_increments(self, increments: EncodedIncrements) -> None:
        """Take all of a model's increments. The last one of the previous call may be replaced."""
        count = self.increment_count
        if self._checkpoint and list(increments[count - 1 : count]) != [self._checkpoint[0]]:
            self.blocks, self.increment_count = self._checkpoint[1], count - 1
            self._checkpoint = None
        if len(increments) > self.increment_count:
            self.add_increments(increments[self.increment_count : -1])
            checkpoints = [block.create_checkpoint() for block in self.blocks]
            self._checkpoint = bytes(increments[-1]), checkpoints
            self.add_increments(increments[-1:])

    def get_scores(self) -> list[FloatArray]:
        return [block.scores for block in self.blocks]
