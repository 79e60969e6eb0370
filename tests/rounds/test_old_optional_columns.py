import numpy as np
from msgspec.structs import replace

from fedauc.protocol.operator_messages import Promotion
from tests.rounds.harness import System
from tests.rounds.test_promotion import ROW_COUNTS
from tests.rounds.test_promotion_alerts import FEATURES, run_job


def test_optional_column_that_the_model_of_0_3_did_not_need_is_checked():
    system, features = System(ROW_COUNTS), FEATURES * np.float32([1, 0.05])
    run_job(system, features=features, optional_columns=("b",))
    jobs = system.coordinator.get_model().state.jobs
    jobs[-1] = replace(jobs[-1], promotion=Promotion(True, "as 0.3.0 recorded it"))
    assert not run_job(system, optional_columns=("b",)).is_promoted
