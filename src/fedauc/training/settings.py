"""The training settings of a job. Each field is a top-level key of the job file."""

from typing import Annotated

import msgspec
from msgspec import Meta

from fedauc.algorithms.model import ModelSettings
from fedauc.algorithms.objectives import ObjectiveName
from fedauc.screening.settings import ScreeningSettings

FINAL_ROUNDS_FRACTION = 0.15
RowCount = Annotated[int, Meta(ge=1, le=10_000_000)]


class TrainingSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    objective: ObjectiveName = "pairwise"
    rounds: Annotated[int, Meta(ge=1, le=1_000_000)] = 200
    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    learning_rate: Annotated[float, Meta(gt=0, le=1)] = 0.15
    # Multiplies the strength that the count of fraud rows implies; 0 switches it off.
    regularization: Annotated[float, Meta(ge=0, le=2)] = 1.0
    # The rows of each class that one round uses, divided among the members by their shares.
    positive_batch_rows: RowCount = 20_000
    negative_batch_rows: RowCount = 64_000
    # Above 1, members take local steps with a control variate. That gained nothing in rounds and
    # multiplies members' compute (journal/local-steps.md); use it only to compare with FeDXL.
    local_steps: Annotated[int, Meta(ge=1, le=64)] = 1
    max_update_age: Annotated[int, Meta(ge=0, le=64)] = 24  # In versions.
    # The age that pacing allows slow members in the job's last rounds; see `get_paced_age`.
    final_update_age: Annotated[int, Meta(ge=0, le=64)] = 2
    max_score_age: Annotated[int, Meta(ge=1, le=128)] = 32  # In versions.
    pool_capacity: RowCount = 500_000
    model: ModelSettings = msgspec.field(default_factory=ModelSettings)
    screening: ScreeningSettings = msgspec.field(default_factory=ScreeningSettings)

    def get_paced_age(self, round_index: int) -> int:
        """Return the age within which pacing keeps slow members, after `round_index` rounds.

        Staleness in the last rounds decides the final quality; earlier staleness costs little.
        """
        if round_index < (1 - FINAL_ROUNDS_FRACTION) * self.rounds:
            return self.max_update_age
        return min(self.final_update_age, self.max_update_age)
