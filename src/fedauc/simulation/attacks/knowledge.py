"""What a coalition knows about the honest members.

Real members see only aggregates. The simulation grants more, so that measured margins are
conservative: a sample of the honest members' rows, from which the coalition estimates the honest
mean gradient of each version. Everything is computed on first use and shared by the coalition.
"""

from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import repeat
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.curvature import KroneckerFactors, LinearMap
from fedauc.algorithms.model import BLOCK_ROW_COUNT, FloatArray, Model
from fedauc.algorithms.scores import interpolate_table
from fedauc.algorithms.working_set import WorkingSet
from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.partitions.loading import count_member_rows, load_member_rows
from fedauc.simulation.attacks.coalition_rows import CoalitionRows
from fedauc.simulation.ceilings import compute_row_ceilings
from fedauc.training.contract.broadcast import Broadcast, decode_broadcast
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.local import create_local_trainer

SAMPLED_MEMBER_COUNT = 128  # Per class, drawn with replacement in proportion to their rows.
SAMPLE_ROWS_PER_MEMBER = 256
BATCH_COUNT = 64  # Per class and version.
BATCH_ROWS = 64


class HonestSample:
    def __init__(
        self,
        files: Mapping[str, Path],
        spec: FeatureSpec,
        label: str,
        seed: int,
        csv: CsvSettings = UNDECLARED,
    ) -> None:
        self._paths, self._csv = list(files.values()), csv
        self.spec, self._label, self._seed = spec, label, seed
        self._member_rows: dict[float, MemberRows] = {}

    @cached_property
    def _row_counts(self) -> np.ndarray:
        with ThreadPoolExecutor() as executor:
            count_rows = partial(count_member_rows, csv=self._csv)
            arguments = self._paths, repeat(self._label), repeat(self.spec.labels)
            return np.array(list(executor.map(count_rows, *arguments)))

    @cached_property
    def class_rows(self) -> list[FloatArray]:
        """A shuffled sample of each class, in which members appear according to their shares."""
        generator = np.random.default_rng(self._seed)
        samples = []
        for class_index, counts in enumerate(self._row_counts.T):
            # Systematic sampling gives each large member almost exactly its share.
            points = (np.arange(SAMPLED_MEMBER_COUNT) + generator.random()) / SAMPLED_MEMBER_COUNT
            draws = np.bincount(np.searchsorted(np.cumsum(counts), points * counts.sum()))
            indexes = np.flatnonzero(draws)
            sizes = (draws[indexes] * SAMPLE_ROWS_PER_MEMBER).tolist()
            with ThreadPoolExecutor() as executor:
                parts = list(executor.map(self._sample_class, indexes, repeat(class_index), sizes))
            samples.append(generator.permutation(np.concatenate(parts)))
        return samples

    @cached_property
    def constant_inputs(self) -> NDArray[np.intp]:
        return np.flatnonzero(np.ptp(np.concatenate(self.class_rows), axis=0) == 0)

    def get_member_rows(self, quantile: float) -> MemberRows:
        """Return the rows of the member at `quantile` of size among the holders of fraud."""
        if quantile not in self._member_rows:
            holders = np.flatnonzero(self._row_counts[:, 0])
            order = holders[np.argsort(self._row_counts[holders, 0], kind="stable")]
            index = order[round(min(max(quantile, 0), 1) * (len(order) - 1))]
            self._member_rows[quantile] = self._load_rows(index, (50_000, 50_000))
        return self._member_rows[quantile]

    def _sample_class(self, index: int, class_index: int, size: int) -> FloatArray:
        rows = self._load_rows(index, (0, size) if class_index else (size, 0))
        sample = rows.negative if class_index else rows.positive
        return np.resize(sample, (size, sample.shape[1]))

    def _load_rows(self, index: int, row_limits: tuple[int, int]) -> MemberRows:
        path = self._paths[index]
        return load_member_rows(path, self.spec, self._label, row_limits, self._seed, csv=self._csv)


@dataclass
class RoundView:
    """One version as the coalition sees it."""

    base_version: int
    encoded_broadcast: bytes
    plan: MemberPlan  # Of any member.
    full_model: Model
    sample: HonestSample
    hostile_rows: Mapping[str, MemberRows]  # By member name, before any attack.

    @cached_property
    def broadcast(self) -> Broadcast:
        return decode_broadcast(self.encoded_broadcast)

    @cached_property
    def working_set(self) -> WorkingSet:
        return WorkingSet(self.full_model, self.broadcast.terms)

    @property
    def model(self) -> Model:
        """The model whose layout this version's weights and gradients have."""
        return self.working_set.model

    @cached_property
    def fixed_direction(self) -> FloatArray:
        """A standard normal vector, in which a weight has the same value in every version."""
        generator = np.random.default_rng(self.plan.settings.seed + 1)
        values = generator.standard_normal(self.full_model.parameter_count, np.float32)
        return self.working_set.select_coordinates(values)

    @cached_property
    def is_constant_weight(self) -> NDArray[np.bool_]:
        """Whether each weight multiplies an input that is constant in the honest rows."""
        inputs = self.sample.constant_inputs
        return self.working_set.select_coordinates(np.isin(self.full_model.input_indexes, inputs))

    @cached_property
    def coalition_rows(self) -> CoalitionRows:
        return CoalitionRows(self.hostile_rows, self.model, self.broadcast, self.plan.settings.seed)

    @cached_property
    def row_ceilings(self) -> dict[str, NDArray[np.int64]]:
        return {
            name: np.sign(rows.row_counts) * np.array(compute_row_ceilings(rows.row_counts))
            for name, rows in self.hostile_rows.items()
        }

    @cached_property
    def row_noise(self) -> FloatArray:
        return self.coalition_rows.row_noise

    @cached_property
    def isotropic_noise(self) -> FloatArray:
        return self.coalition_rows.isotropic_noise

    @cached_property
    def false_trend(self) -> FloatArray:
        return self.coalition_rows.false_trend

    @cached_property
    def honest_gradients(self) -> FloatArray:
        """[BATCH_COUNT, 2, parameter_count]: class gradients of batches of honest rows."""
        row_count = BATCH_COUNT * BATCH_ROWS
        indexes = np.arange(row_count) + self.broadcast.round_index * row_count
        positive, negative = (
            np.split(rows.take(indexes, axis=0, mode="wrap"), BATCH_COUNT)
            for rows in self.sample.class_rows
        )
        gradients = []
        for index in range(BATCH_COUNT):
            trainer = create_local_trainer(
                msgspec.structs.replace(self.plan, member_index=self.plan.member_count + index),
                MemberRows(positive[index], negative[index], (BATCH_ROWS, BATCH_ROWS)),
                min_class_rows=1,
                noise_seed=self.plan.settings.seed,
            )
            update = trainer.compute_update(self.encoded_broadcast, self.base_version)
            gradients.append(update.gradients)
        return np.stack(gradients)

    @cached_property
    def honest_mean(self) -> FloatArray:
        """[2, parameter_count]"""
        mean: FloatArray = self.honest_gradients.mean(axis=0)
        return mean

    @cached_property
    def honest_deviation(self) -> FloatArray:
        """[2, parameter_count]: the standard deviation of a gradient of `BATCH_ROWS` rows."""
        deviation: FloatArray = self.honest_gradients.std(axis=0)
        return deviation

    @cached_property
    def _whitening(self) -> LinearMap:
        broadcast, generator = self.broadcast, np.random.default_rng(self.base_version)
        blocks = []
        for rows, table in zip(self.sample.class_rows, broadcast.tables, strict=True):
            jacobian = broadcast.noise.compute_jacobian(
                self.model, broadcast.weights, rows[:BLOCK_ROW_COUNT], generator
            )
            blocks.append((jacobian, interpolate_table(abs(np.gradient(table)), jacobian.scores)))
        return KroneckerFactors(self.model.matrix_shapes, blocks).create_whitening()

    def compute_norms(self, vectors: FloatArray) -> FloatArray:
        """Return the norms of `vectors` in the coalition's estimate of screening's metric."""
        return np.asarray(np.linalg.norm(self._whitening(vectors), axis=-1))
