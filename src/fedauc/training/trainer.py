"""The leader's side of a round: weight the updates, take the step, and build the next tables.

Everything that a later round depends on is in the snapshot, so a restored trainer continues
bit-identically. Nothing here sees a held-out label.
"""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedauc.algorithms.descent import Descent, DescentState
from fedauc.algorithms.input_noise import InputNoise, compute_noise_basis
from fedauc.algorithms.model import FloatArray, Model
from fedauc.algorithms.objectives import compute_class_scales
from fedauc.algorithms.pool import GROUP_DTYPE, Segment
from fedauc.algorithms.regularization import Strengths, compute_strengths, compute_width_ratio
from fedauc.screening.admission import compute_class_weights
from fedauc.screening.interface import Finding, Step
from fedauc.screening.screen import Screen
from fedauc.training.aggregator import Summaries, combine_partial_sums, decode_summaries
from fedauc.training.broadcast import Broadcast, encode_broadcast
from fedauc.training.interface import Snapshot, TrainingError, TrainingPlan
from fedauc.training.score_tables import ScoreTables

FORMAT_VERSION = 2
WAITING_ROUND_INTERVAL = 8


class TrainerState(msgspec.Struct):
    """The content of `Snapshot.state`. An empty field has its value at the start of a job."""

    format_version: int
    descent: DescentState
    row_counts: bytes = b""  # uint32 [member_count, 2], as last declared.
    last_rounds: bytes = b""  # uint32 [member_count]: the job's round count at each last update.
    score_tables: bytes = b""  # Includes the dual variables.
    screen: bytes = b""


class RoundTrainer:
    def __init__(
        self,
        plan: TrainingPlan,
        model: Model,
        version: int,
        weights: bytes,
        state: TrainerState,
        pool: Mapping[int, bytes],
        context: bytes = b"",
    ) -> None:
        if state.format_version != FORMAT_VERSION:
            raise TrainingError(f"the state format is {state.format_version}, not {FORMAT_VERSION}")
        self._settings, self._model, self._version = plan.settings, model, version
        self._round_index = version - plan.start_version
        member_count = len(plan.row_ceilings)
        self._row_ceilings = np.array(
            [ceilings or (np.nan, np.nan) for ceilings in plan.row_ceilings], np.float64
        ).reshape(-1, 2)
        self._probe_rows = np.frombuffer(plan.probe_rows, np.float32).reshape(-1, plan.input_width)
        self._noise_basis = compute_noise_basis(self._probe_rows)

        row_counts = bytearray(state.row_counts or 8 * member_count)
        self._row_counts = np.frombuffer(row_counts, np.uint32).reshape(-1, 2)
        self._last_rounds = np.frombuffer(
            bytearray(state.last_rounds or 4 * member_count), np.uint32
        )
        self._descent = Descent(model, self._settings.rounds, weights, state.descent)
        self._tables = ScoreTables(self._settings, state.score_tables, pool)
        self._screen = Screen(
            self._settings.screening, model, self._probe_rows, member_count, state.screen, context
        )

        # The open round. These values are those of the initial snapshot.
        self._class_totals = np.nansum(self._row_ceilings, axis=0)
        self._coefficients = np.empty((0, 2), np.float32)
        self._aggregate = np.zeros((2, model.parameter_count), np.float32)
        self._gradient = np.zeros(model.parameter_count, np.float32)

    def create_initial_snapshot(self) -> Snapshot:
        self._advance_tables(np.empty(0, np.int64))
        return self._encode_snapshot(b"", [])

    def compute_coefficients(
        self,
        member_indexes: NDArray[np.int64],
        base_versions: NDArray[np.int64],
        summaries: Sequence[bytes],
    ) -> FloatArray:
        decoded = decode_summaries(summaries)
        ages = self._version - base_versions
        self._row_counts[member_indexes] = decoded.row_counts
        all_weights = compute_class_weights(self._row_counts.astype(float), self._row_ceilings)
        self._class_totals = all_weights.sum(axis=0)
        self._require_both_classes()
        class_weights = all_weights[member_indexes]
        self._decision = self._screen.screen_updates(
            member_indexes, ages, class_weights, decoded.statistics
        )

        # A late update makes up for part of the rounds that its member missed while computing it.
        # With their full weight, one stale gradient dominates its round (journal/staleness.md). A
        # member that reports every round gains nothing by naming an old base version.
        missed_rounds = np.minimum(ages, self._round_index - self._last_rounds[member_indexes])
        self._last_rounds[member_indexes] = self._round_index + 1
        class_weights *= (self._decision.multipliers * np.sqrt(1 + missed_rounds))[:, None]
        totals = class_weights.sum(axis=0)
        self._coefficients = (class_weights / np.where(totals > 0, totals, 1)).astype(np.float32)
        means = self._tables.compute_mean_coefficients(decoded, ages, self._decision.score_range)
        self._class_scales = compute_class_scales(
            self._settings.objective,
            np.vecdot(means.T, self._coefficients.T),
            self._tables.get_mean_score(),
        )
        self._open_scores = decoded, member_indexes, base_versions
        return self._coefficients

    def apply_step(self, partial_sums: Sequence[bytes]) -> bytes:
        self._aggregate, self._moments = combine_partial_sums(partial_sums, len(self._gradient))
        self._previous_iterate = self._descent.iterate
        self._gradient = np.zeros_like(self._gradient)
        if self._coefficients.any(axis=0).all():  # One class alone gives no gradient of a ranking.
            self._gradient = self._class_scales @ self._aggregate
            self._descent.apply_gradient(
                self._gradient, self._round_index, self._compute_strengths()
            )
        if not np.isfinite(self._descent.average).all():
            raise TrainingError(f"the weights after version {self._version} are not finite")
        return self._descent.average.tobytes()

    def create_snapshot(self) -> Snapshot:
        self._version += 1
        self._round_index += 1
        segment = self._create_segment(*self._open_scores)
        self._tables.add_scores(self._version, segment, self._decision.score_range)
        self._advance_tables(self._decision.excluded_members)
        self._screen.record_step(
            Step(
                self._previous_iterate,
                self._descent.iterate,
                self._aggregate,
                self._moments,
                self._tables.get_tables(),
            )
        )
        return self._encode_snapshot(segment.encode_entries(), self._decision.findings)

    def _require_both_classes(self) -> None:
        for total, name in zip(self._class_totals, ("fraud", "legitimate"), strict=True):
            if total == 0 and self._round_index == 0:
                raise TrainingError(
                    f"no member reported {name} rows, and AUC training requires both classes; "
                    "check the label column, the row ceilings and each member's min_class_rows"
                )

    def _compute_strengths(self) -> Strengths:
        return compute_strengths(
            float(self._class_totals.min()),
            self._tables.pair_error,
            self._probe_rows.shape[1],
            compute_width_ratio(self._model.matrix_shapes),
            self._settings.regularization,
        )

    def _create_segment(
        self,
        summaries: Summaries,
        member_indexes: NDArray[np.int64],
        base_versions: NDArray[np.int64],
    ) -> Segment:
        is_kept = self._coefficients > 0
        update_indexes, class_indexes = np.nonzero(is_kept)
        groups = np.empty(len(update_indexes), GROUP_DTYPE)
        groups["scoring_version"] = base_versions[update_indexes]
        groups["member_index"] = member_indexes[update_indexes]
        groups["weight"] = self._coefficients[is_kept]
        groups["score_count"] = summaries.score_counts[is_kept]
        groups["class_index"] = class_indexes
        return Segment(
            groups, summaries.score_codes[is_kept.repeat(summaries.score_counts.ravel())]
        )

    def _advance_tables(self, excluded_members: NDArray[np.int64]) -> None:
        probe_scores = self._model.compute_scores(self._descent.iterate, self._probe_rows)
        if not np.isfinite(probe_scores).all():
            raise TrainingError(f"version {self._version} gives scores that are not finite")
        is_excluded = np.zeros(len(self._row_counts), bool)
        is_excluded[excluded_members] = True
        # Old tables are kept back to the oldest version that a member may still be working on.
        ages = self._round_index - self._last_rounds
        max_age = int(ages[ages <= self._settings.max_update_age].max(initial=0))
        self._tables.advance_tables(self._version, probe_scores, is_excluded, max_age)

    def _encode_snapshot(self, pool_entries: bytes, findings: list[Finding]) -> Snapshot:
        strengths, pool = self._compute_strengths(), self._tables.pool
        broadcast = Broadcast(
            round_index=self._round_index,
            class_totals=(float(self._class_totals[0]), float(self._class_totals[1])),
            input_noise=InputNoise(
                self._noise_basis, strengths.continuous_noise, strengths.indicator_noise
            ),
            dropout=strengths.dropout,
            tables=self._tables.get_tables(),
            weights=self._descent.iterate,
            control_variate=self._gradient[: None if self._settings.local_steps > 1 else 0],
        )
        state = TrainerState(
            FORMAT_VERSION,
            self._descent.finish_round(),
            self._row_counts.tobytes(),
            self._last_rounds.tobytes(),
            self._tables.encode_state(),
            self._screen.encode_state(),
        )
        return Snapshot(
            weights=self._descent.average.tobytes(),
            broadcast=encode_broadcast(broadcast),
            context=self._screen.encode_context(),
            state=msgspec.msgpack.encode(state),
            pool_entries=pool_entries,
            pool_versions=pool.get_versions(),
            pool_size=pool.size,
            pool_mean_age=pool.mean_age,
            coefficients=self._coefficients.tobytes(),
            aggregate=self._aggregate.tobytes(),
            findings=findings,
            is_final=self._round_index >= self._settings.rounds,
            is_waiting_round=self._round_index % WAITING_ROUND_INTERVAL == 0,
        )
