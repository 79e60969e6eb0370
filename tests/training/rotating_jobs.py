"""A consortium whose small members rotate both of their terms."""

from msgspec.structs import replace

from fedauc.training.contract.settings import TrainingSettings
from testing.boosted_jobs import SMALL_NETWORK

# A boosting round rotates only the small members' fraud terms.
LARGE_MEMBER_COUNT, SMALL_MEMBER_COUNT = 10, 36
ROW_COUNTS = [(20_000, 20_000)] * LARGE_MEMBER_COUNT + [(16, 180)] * SMALL_MEMBER_COUNT
SMALL_MEMBERS = range(LARGE_MEMBER_COUNT, len(ROW_COUNTS))
BATCH_SETTINGS = {"positive_batch_rows": 50_000, "negative_batch_rows": 50_000}


def create_settings(**changes):
    settings = TrainingSettings(model=SMALL_NETWORK, boosting_rounds=0, rounds=30, **BATCH_SETTINGS)
    return replace(settings, **changes)
