"""A few members with random rows, their payloads, and random job submissions."""

from collections import defaultdict
from random import Random

import numpy as np
from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.data.encoding.rows import MemberRows
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.pki.identity import Enrollment
from fedauc.protocol.job import JobSpec
from fedauc.protocol.member_messages import Assignment, RoundModel
from fedauc.protocol.operator_messages import Baseline, SubmitJob
from fedauc.rounds.state.records import compute_digest
from fedauc.training.contract.increments import Increments, join_broadcast
from fedauc.training.contract.interface import Engine
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.engine import TrainingEngine
from fedauc.training.holdout.chunks import Part, encode_holdout_chunks
from fedauc.training.holdout.parts import select_probe_rows
from fedauc.training.local import create_local_trainer
from testing.deterministic.tracing_engine import TracingEngine, create_update

_INPUT_WIDTH = 3
_FEATURE_SPEC = FeatureSpec(
    tuple(NumericFeature(f"x{index}", (0.0, 1.0), (0.0, 1.0)) for index in range(_INPUT_WIDTH))
)


class Consortium:
    def __init__(self, random: Random, uses_real_engine: bool, has_boosting: bool = False) -> None:
        self.uses_real_engine, self.has_boosting = uses_real_engine, has_boosting
        self._random = random
        self._generator = np.random.default_rng(random.getrandbits(32))
        row_counts = [(40, 0), (0, 200)]
        row_counts += [
            (random.randint(1, 60), random.randint(50, 400)) for _ in range(random.randint(1, 4))
        ]
        self.enrollments = [
            Enrollment(f"member_{index}", index + 1, counts)
            for index, counts in enumerate(row_counts)
        ]
        self._quorum_fraction = random.choice((0.5, 2 / 3, 2 / 3, 1.0))
        is_small = (2 * np.array(row_counts[-1]) < np.sum(row_counts, axis=0)).all()
        self.is_last_member_optional = bool(is_small) and self._quorum_fraction < 1
        self._rows = [self._draw_member_rows(counts) for counts in row_counts]
        features = np.concatenate(self._draw_member_rows((4, 12))[:2])
        self.chunks = encode_holdout_chunks(features, np.arange(len(features)) < 4)
        self._probe_rows = select_probe_rows(features.__getitem__, len(features))
        self.report_rows = np.split(features, [4])
        for part in (Part.VALIDATION, Part.STEP) if has_boosting else ():
            features = np.concatenate(self._draw_member_rows((40, 120))[:2])
            self.chunks[:0] = encode_holdout_chunks(features, np.arange(160) < 40, part)
        # By job ID and base version: all increments that a member computed an update from.
        self.received_increments = defaultdict[tuple[int, int], set[Increments]](set)

    def create_engine(self) -> Engine:
        return TrainingEngine() if self.uses_real_engine else TracingEngine()

    def create_request(self, job_id: int, promoted_version: int) -> SubmitJob:
        random = self._random
        spec = JobSpec(
            rounds=random.randint(2, 16),
            min_sum_rows=1,
            max_score_age=random.choice((2, 32)),
            model=ModelSettings(hidden_sizes=(4,)),
            quorum_fraction=self._quorum_fraction,
            connect_timeout_seconds=0.3,
            load_timeout_seconds=0.6,
            straggler_timeout_seconds=random.choice((0.01, 0.25)),
            slow_member_timeout_seconds=random.choice((0.05, 0.6)),
        )
        if self.has_boosting:  # Short stages, so that many faults fall on their boundary.
            count = random.randint(1, 10)
            spec = replace(spec, rounds=count + random.randint(1, 3), boosting_rounds=count)
        digests = [compute_digest(chunk) for chunk in self.chunks]
        baseline = Baseline(promoted_version, error="not scored") if promoted_version else None
        return SubmitJob(
            f"request {job_id}", spec, _FEATURE_SPEC, self._probe_rows, digests, baseline=baseline
        )

    def compute_update(self, assignment: Assignment, model: RoundModel) -> LocalUpdate:
        member_index = assignment.plan.member_index
        rows = self._rows[member_index]
        if not self.uses_real_engine:
            return create_update(member_index, model.version, rows.row_counts)
        assert model.broadcast is not None
        trainer = create_local_trainer(assignment.plan, rows, noise_seed=0)
        if model.digest:
            self.received_increments[model.job_id, model.version].add(model.increments)
        else:  # The history checker compares a proposal's own increment, if its update counts.
            self.received_increments[model.job_id, model.version - 1].add(model.increments[:-1])
        broadcast = join_broadcast(model.broadcast, model.increments)
        return trainer.compute_update(broadcast, model.version)

    def _draw_member_rows(self, row_counts: tuple[int, int]) -> MemberRows:
        positive, negative = (
            self._generator.standard_normal((count, _INPUT_WIDTH), np.float32)
            for count in row_counts
        )
        return MemberRows(positive + np.float32(1), negative, row_counts)
