"""Runs a model's network and rules on the batches of a table.

Every network runs in float64. So does the ONNX graph of a built-in one, so the two agree to float32
rounding whatever order their matrix products sum in.
"""

import logging
from collections.abc import Callable, Collection, Iterable, Iterator
from itertools import accumulate, pairwise, starmap
from typing import Any

import numpy as np
import pyarrow as pa

from fedauc.algorithms.column_effects import ColumnEffects
from fedauc.algorithms.model import FloatArray
from fedauc.client.model_file import TrainedModel
from fedauc.client.scoring.parallel import map_on_processes
from fedauc.client.scoring.prediction_input import PredictionInput
from fedauc.data.batches.batch import Batch
from fedauc.data.encoding.flag_check import FlagCheck, list_flag_columns
from fedauc.data.encoding.inputs import Encoder
from fedauc.data.encoding.sampling import RowSampler
from fedauc.data.features.column_statistics import MIN_ROW_COUNT, find_shifts
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.fitting.compatibility import complete_statistics
from fedauc.data.fitting.profiling import PROFILE_ROW_COUNT, profile_sample
from fedauc.data.threads import Item, Result, map_on_threads

logger = logging.getLogger(__name__)

MAX_THREAD_COUNT = 2  # More threads wait for the GIL longer than they compute.
MAX_PROCESS_COUNT = 8  # The parent cannot read and send batches for more.


def list_input_ranges(spec: FeatureSpec) -> list[slice]:
    """Return each feature's inputs."""
    offsets = accumulate((feature.width for feature in spec.features), initial=0)
    return list(starmap(slice, pairwise(offsets)))


class Scorer:
    def __init__(
        self, model: TrainedModel, allowed_modules: Collection[str], may_fork: bool = False
    ) -> None:
        self._may_fork = may_fork
        self.spec = model.feature_spec
        self.encoder = Encoder(self.spec)
        self._flag_columns = list_flag_columns(self.spec)
        self._network = model.create_network(allowed_modules)
        self._is_built_in = model.model_settings.module is None
        self._weights: Any = model.get_weights().astype(np.float64)
        self._compute_network_scores = self._network.bind_weights(self._weights)
        self._ensemble = model.decode_rules()
        self._shared_spec, self._local_scorer = model.get_shared_model().feature_spec, None
        self._shared_width = self._shared_spec.input_width
        if model.adaptation and model.adaptation.trees:
            from fedauc.client.scoring.local_trees import LocalScorer

            self._local_scorer = LocalScorer(model.adaptation.trees, self.spec)

    def compute_scores(self, inputs: FloatArray) -> FloatArray:
        rows = inputs[:, : self._shared_width]
        rows = rows if self._is_built_in else np.ascontiguousarray(rows)
        scores = self._compute_network_scores(rows)
        scores = self._ensemble.compute_scores(rows, scores) if self._ensemble else scores
        return self._local_scorer.compute_scores(inputs, scores) if self._local_scorer else scores

    def score_batch(self, batch: Batch) -> FloatArray:
        return self.compute_scores(self.encoder.encode_batch(batch))

    def create_effects(self, typical_inputs: FloatArray) -> Callable[[FloatArray], FloatArray]:
        """Return a function from inputs to how far each feature's typical value lowers a score."""
        compute_shared_effects = self._create_shared_effects(typical_inputs[: self._shared_width])
        if not (local_scorer := self._local_scorer):
            return compute_shared_effects

        def compute_effects(inputs: FloatArray) -> FloatArray:
            effects = np.zeros((len(inputs), len(self.spec.features)), np.float32)
            shared = compute_shared_effects(inputs[:, : self._shared_width])
            effects[:, : shared.shape[1]] = local_scorer.shared_weight * shared
            local_scorer.add_effects(inputs, typical_inputs, effects)
            return effects

        return compute_effects

    def _create_shared_effects(
        self, typical_inputs: FloatArray
    ) -> Callable[[FloatArray], FloatArray]:
        columns = list_input_ranges(self._shared_spec)
        network = ColumnEffects(self._network, self._weights, typical_inputs, columns)
        if not (ensemble := self._ensemble):
            return lambda inputs: network.compute_effects(inputs).T
        from fedauc.client.scoring.rule_effects import RuleEffects

        rules = RuleEffects(ensemble, self._shared_spec, typical_inputs)

        def compute_effects(inputs: FloatArray) -> FloatArray:
            effects = ensemble.network_weight * network.compute_effects(inputs).T
            return (effects + rules.compute_effects(inputs)).astype(np.float32)

        return compute_effects

    def map_items(
        self, function: Callable[[Item], Result], items: Iterable[Item]
    ) -> Iterator[tuple[Item, Result]]:
        """Call a `function` that scores rows concurrently, and yield in input order."""
        core_count = pa.cpu_count() if self._is_built_in else 1  # A module may not be thread-safe.
        if not self._may_fork or core_count <= MAX_THREAD_COUNT:
            return map_on_threads(function, items, min(core_count, MAX_THREAD_COUNT))
        # The processes then share the rules' compiled code.
        self.compute_scores(np.empty((0, self.spec.input_width), np.float32))
        return map_on_processes(function, items, min(core_count, MAX_PROCESS_COUNT))

    def map_batches(
        self, source: PredictionInput, process_batch: Callable[[Batch], Result]
    ) -> Iterator[tuple[Batch, Result]]:
        """Yield in input order, then log a warning for each shift from the held-out table."""
        flag_check = FlagCheck(self._flag_columns)
        if source.has_fewer_rows(MIN_ROW_COUNT):  # They show no shift, and repay no thread.
            for batch in source.read_batches():
                result = process_batch(batch)
                flag_check.add_batch(batch)
                yield batch, result
            flag_check.report_ambiguous_cells()
            return
        sampler = RowSampler((0, PROFILE_ROW_COUNT), seed=0)
        for batch, result in self.map_items(process_batch, source.read_batches()):
            sampler.add_batch(batch, np.zeros(len(batch), np.bool_))
            flag_check.add_batch(batch)
            yield batch, result
        flag_check.report_ambiguous_cells()
        shifts = find_shifts(profile_sample(sampler, self.spec), complete_statistics(self.spec))
        for (_, column), shift in shifts.items():
            logger.warning(
                "%s: column %r: %s the model's held-out table",
                *(source.path, column, shift.description),
            )
