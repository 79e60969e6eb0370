"""A small seeded consortium, and a job that a test advances one round at a time."""

import numpy as np
from msgspec.structs import replace

from fedauc.algorithms.model import ModelSettings
from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.payload import LocalUpdate
from fedauc.training.engine import TrainingEngine
from fedauc.training.holdout.parts import LabelledRows
from fedauc.training.local import create_local_trainer
from testing.aggregation import InProcessEpoch
from testing.in_process import Consortium

INPUT_WIDTH = 6
# Unequal sizes, a fraud-only member, a fraud-free member and an empty member.
ROW_COUNTS = [(300, 0), (0, 900), (0, 0), (40, 500), (90, 60), (12, 250), (25, 100), (60, 300)]


def draw_rows(generator, row_count, is_positive):
    """Fraud has opposite signs in the first two columns, which no linear model can see."""
    rows = generator.standard_normal((row_count, INPUT_WIDTH), np.float32)
    if is_positive:
        rows[:, 0] += np.sign(rows[:, 0])
        rows[:, 1] = -rows[:, 0] + 0.4 * rows[:, 1]
    return rows


def create_consortium(row_counts=ROW_COUNTS, seed=1):
    generator = np.random.default_rng(seed)
    members = [
        MemberRows(
            draw_rows(generator, positive, True),
            draw_rows(generator, negative, False),
            (positive, negative),
        )
        for positive, negative in row_counts
    ]
    features = np.concatenate([draw_rows(generator, 300, True), draw_rows(generator, 2000, False)])
    return Consortium(
        members,
        features,
        np.arange(len(features)) < 300,
        continuous_inputs=tuple(range(INPUT_WIDTH)),
    )


def create_reference(fraud_rows, legitimate_rows):
    features = np.concatenate([fraud_rows, legitimate_rows])
    labels = np.arange(len(features)) < len(fraud_rows)
    return LabelledRows(features, labels, np.random.PCG64(1).random_raw(len(features)))


class Job:
    def __init__(self, consortium, settings, start_version=0, min_class_rows=8, weights=None):
        self.engine = TrainingEngine()
        plan, self.chunks = consortium.create_job(settings)
        row_ceilings = [rows.row_counts for rows in consortium.members]
        self.plan = replace(plan, start_version=start_version, row_ceilings=row_ceilings)
        self.members = [
            create_local_trainer(
                self.engine.create_member_plan(self.plan, index), rows, min_class_rows, noise_seed=0
            )
            for index, rows in enumerate(consortium.members)
        ]
        self.version = start_version
        self.snapshots = {
            start_version: self.engine.create_initial_snapshot(self.plan, weights, self.chunks)
        }
        self.restore_trainer()

    def restore_trainer(self):
        pool = {version: snapshot.pool_entries for version, snapshot in self.snapshots.items()}
        snapshot = self.snapshots[self.version]
        self.trainer = self.engine.create_trainer(
            self.plan, self.version, snapshot, pool, self.chunks
        )

    def compute_updates(self):
        broadcast = self.snapshots[self.version].broadcast
        return {
            index: member.compute_update(broadcast, self.version)
            for index, member in enumerate(self.members)
        }

    def apply_updates(self, updates):
        """`updates` is by member index."""
        snapshot, generator = self.snapshots[self.version], np.random.default_rng(self.version)
        epoch = InProcessEpoch(self.plan, self.version)
        self.trace = epoch.run_round(self.trainer, self.version, snapshot, updates, generator)
        result, self.trainer = self.trainer.finish_round()
        if result.is_repeated:
            self.snapshots[self.version] = replace(result, pool_entries=snapshot.pool_entries)
        else:
            self.version += 1
            self.snapshots[self.version] = result
        return result

    def run_round(self):
        return self.apply_updates(self.compute_updates())


PERCEPTRON = ModelSettings(hidden_sizes=(8, 8))


CODES = np.array([-5, 0, 0, 700], np.int16)
UPDATE = LocalUpdate(
    (9, 70), (9, 32), np.array([[1, -2, 3], [0.5, 0, 8]], np.float32), (CODES, CODES)
)
