import random

import msgspec
import pytest

from fedauc.coordinator.dashboard.view import list_promoted_versions
from fedauc.protocol.operator_messages import ManualPromotion
from fedauc.rounds.state.records import VersionPromoted
from tests.rounds.harness import System


@pytest.mark.parametrize("seed", range(5))
def test_promotions_are_listed_in_log_order_whatever_their_times(seed):
    generator, system = random.Random(seed), System()
    system.start_job(rounds=3)
    for _ in range(3):
        system.send_updates()
    state, expected = system.coordinator.get_model().state, [3]
    for index in range(6):
        expected.append(generator.choice(sorted({1, 2, 3} - {expected[-1]})))
        promotion = ManualPromotion(expected[-1], "admin", generator.uniform(0, 2), str(index))
        system.coordinator.propose_record(VersionPromoted(promotion))
        system.run_until_idle()
    jobs = [msgspec.structs.replace(job, advanced_at=1.0) for job in state.jobs]
    assert list_promoted_versions(jobs, state.manual_promotions, state.promoted_version) == expected
