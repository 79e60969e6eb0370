"""A member takes part in a job only if it has every feature that the job requires.

A feature is a behavior of the member that a job relies on. Once it is released, its name keeps its
meaning, so a changed behavior gets a new name.
"""

from collections.abc import Sequence

from fedauc.errors import FedaucError
from fedauc.wire import require_no_names

# Every job requires these. The first stands for the plans, requests and payloads of release 0.7.0.
MEMBER_FEATURES = ("rounds_7",)
_RETIRED_FEATURE = "masked_payload_4"  # Every job of releases 0.5.0 and 0.6.0 requires it.


def require_features(names: Sequence[str]) -> None:
    if _RETIRED_FEATURE in names:
        raise FedaucError("the replicas run a release before 0.7.0; upgrade the replicas first")
    require_no_names("feature", [name for name in names if name not in MEMBER_FEATURES])
