"""The boosted model: `network_weight` times the network's score, plus the matching rules' values.

Invariant: an ensemble is the sum of its increments, which are ensembles too. Their weights add,
and their columns and rules are appended, so a round's record holds only what the round added.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.model import FloatArray
from fedauc.algorithms.parallel import MAX_THREAD_COUNT, map_in_parallel
from fedauc.trees.columns import Bins, Column
from fedauc.trees.encoding import decode_value, encode_value
from fedauc.trees.nodes import NO_NODES, Nodes, decode_nodes, join_nodes

if TYPE_CHECKING:
    from fedauc.trees.bin_table import BinTable

FORMAT_VERSION = 1
MAX_MAGNITUDE = 1000.0  # Of a value and of `network_weight`. It keeps every score finite.
# Of a row and a rule: about 2 ms.
MIN_PARALLEL_PAIR_COUNT = 1 << 22


@dataclass(frozen=True, eq=False)
class Ensemble:
    network_weight: float = 0.0
    columns: tuple[Column, ...] = ()
    nodes: Nodes = NO_NODES  # Their column indexes count the columns of earlier increments too.
    values: FloatArray = field(default_factory=lambda: np.empty(0, np.float32))  # By node.

    def compute_scores(self, rows: FloatArray, network_scores: FloatArray) -> FloatArray:
        """The ensemble must be complete: the first increment, or a join that starts with it."""
        bins = self.bin_table.compute_bins(rows)
        scores = self.network_weight * network_scores.astype(np.float64)
        self.add_rule_values(bins, scores)
        return scores.astype(np.float32)

    def add_rule_values(self, bins: Bins, scores: NDArray[np.float64]) -> None:
        if len(self.values):
            from fedauc.trees import kernels

            self.nodes.check_columns(bins.shape[1])
            bins, rules = (
                np.ascontiguousarray(bins),
                (*self.nodes.compact_table, self._padded_values),
            )
            if len(bins) * len(self.values) < MIN_PARALLEL_PAIR_COUNT:
                kernels.add_rule_values(bins, *rules, scores)
            else:
                size = -(-len(bins) // MAX_THREAD_COUNT)
                map_in_parallel(
                    lambda rows: kernels.add_rule_values(bins[rows], *rules, scores[rows]),
                    [slice(start, start + size) for start in range(0, len(bins), size)],
                )

    @cached_property
    def bin_table(self) -> "BinTable":
        from fedauc.trees.bin_table import BinTable

        return BinTable(self.columns)

    @cached_property
    def _padded_values(self) -> NDArray[np.float64]:
        return self.nodes.compact_table.pad_values(self.values)

    def check_inputs(self, input_width: int) -> None:
        """Raise `ValueError` unless the ensemble is complete and reads only such inputs."""
        self.nodes.check_columns(len(self.columns))
        if any(column.min_input_width > input_width for column in self.columns):
            raise ValueError(f"a column reads an input beyond the input width {input_width}")


NETWORK_ALONE = Ensemble(network_weight=1.0)


class _Header(msgspec.Struct):
    format_version: int


class _StoredEnsemble(_Header, forbid_unknown_fields=True):
    network_weight: float
    columns: tuple[Column, ...]
    nodes: tuple[bytes, bytes, bytes]
    values: bytes


def join_ensembles(increments: Iterable[Ensemble]) -> Ensemble:
    parts = [Ensemble(), *increments]
    return Ensemble(
        sum(part.network_weight for part in parts),
        tuple(column for part in parts for column in part.columns),
        join_nodes([part.nodes for part in parts]),
        np.concatenate([part.values for part in parts]),
    )


def encode_ensemble(ensemble: Ensemble) -> bytes:
    arrays = ensemble.nodes.encode_arrays(), ensemble.values.astype(np.float32).tobytes()
    weight = float(ensemble.network_weight)
    return encode_value(_StoredEnsemble(FORMAT_VERSION, weight, ensemble.columns, *arrays))


@lru_cache(maxsize=4)  # The members of one process share each increment and its match table.
def decode_ensemble(data: bytes) -> Ensemble:
    """Raise `ValueError` for invalid `data`. Call `check_inputs` before scoring with a file's."""
    if (version := decode_value(data, _Header).format_version) != FORMAT_VERSION:
        raise ValueError(f"the ensemble's format is {version}; expected {FORMAT_VERSION}")
    stored = decode_value(data, _StoredEnsemble)
    nodes, values = decode_nodes(stored.nodes), np.frombuffer(stored.values, np.float32).copy()
    if len(values) != len(nodes):
        raise ValueError(f"the ensemble has {len(values)} values for {len(nodes)} rules")
    if not (abs(np.append(values, stored.network_weight)) <= MAX_MAGNITUDE).all():
        raise ValueError(f"values and network_weight must be within ±{MAX_MAGNITUDE:g}")
    return Ensemble(stored.network_weight, stored.columns, nodes, values)
