"""Whole boosting stages with a small hostile set."""

import numpy as np
from msgspec.structs import replace

from testing.boosted_jobs import create_settings
from testing.hostile_members import create_hostile_factory
from testing.in_process import run_rounds

NETWORK_ROUND_COUNT, BOOSTING_ROUND_COUNT = 6, 24
SETTINGS = create_settings(
    rounds=NETWORK_ROUND_COUNT + BOOSTING_ROUND_COUNT, boosting_rounds=BOOSTING_ROUND_COUNT
)
# Enough fraud rows for the least noise. The hostile members have a tenth of each class.
ROW_COUNTS, HOSTILE_MEMBERS = [(2000, 3000)] * 2 + [(1000, 1500)] * 36, (0, 1)


def run_stage(consortium, attacks, start_version=NETWORK_ROUND_COUNT, **settings):
    create_trainer = create_hostile_factory(consortium, HOSTILE_MEMBERS, attacks, start_version)
    options = {"create_trainer": create_trainer, "evaluation_interval": 1000}
    return list(run_rounds(consortium, replace(SETTINGS, **settings), **options))[
        NETWORK_ROUND_COUNT:
    ]


def get_multipliers(results):
    return np.array([list(result.snapshot.multipliers) for result in results]) / 16
