"""What hostile members can still do, and what screening still costs honest ones."""

from functools import partial

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from fedauc.algorithms.pool import decode_segment
from fedauc.training.settings import TrainingSettings
from testing.in_process import run_rounds
from tests.rounds.harness import System
from tests.rounds.test_quorum import create_quorum
from tests.rounds.test_voided_scores import falsify_histogram
from tests.screening.support import SETTINGS, SmallConsortium
from tests.training.support import create_consortium

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@pytest.fixture(autouse=True)
def limit_blas_threads():
    with threadpool_limits(1):
        yield


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return SmallConsortium(tmp_path_factory.mktemp("consortium"))


@expect_failure(reason="a gradient of ordinary size is no evidence")
def test_members_that_offset_the_honest_total_are_named_within_five_rounds(consortium):
    results = consortium.run_job(["ipm_offset@2"], rounds=5)
    named = {finding.member_index for result in results for finding in result.snapshot.findings}
    assert named == set(consortium.hostile)


@expect_failure(reason="lowering a weight also removes the evidence for it")
def test_members_regain_no_weight_while_their_attack_lasts(consortium):
    results = consortium.run_job(["recall_suppression@3", "count_inflation"])
    numerators = np.array([list(item.snapshot.multipliers) for item in results])[
        :, consortium.hostile
    ]
    assert (numerators[-1] <= numerators.min(axis=0) + 1).all()


@expect_failure(reason="screening and validation protect only the AUC")
def test_small_hostile_set_removes_at_most_a_tenth_of_the_recall(consortium):
    honest, attacked = (
        consortium.run_job(attacks)[-1].metrics.recall_at_0_1_percent
        for attacks in ([], ["recall_suppression@3", "count_inflation"])
    )
    assert attacked >= 0.9 * honest


@expect_failure(reason="a pattern that the reference lacks resembles an attack")
@pytest.mark.parametrize(("distance", "slow_members"), [(2.3, ()), (4, (20,))])
def test_honest_holder_of_a_new_pattern_keeps_half_of_its_weight(distance, slow_members):
    members = create_consortium([(1500, 4000)] * 20 + [(600, 1000)])
    rows = members.members[20].positive
    rows[:] = np.random.default_rng(0).standard_normal(rows.shape)
    rows[:, 4] = distance + 0.2 * rows[:, 4]
    settings = TrainingSettings(model=SETTINGS["model"], rounds=18)
    *_, result = run_rounds(members, settings, slow_members=slow_members)
    assert result.snapshot.multipliers[20] >= 8


@expect_failure(reason="a masked histogram cannot be checked by itself")
def test_false_histogram_does_not_void_the_scores_of_honest_members():
    system = System([(4, 200)] * 15)
    system.start_job()
    system.members[0].change_update = falsify_histogram
    for _ in range(6):
        system.send_updates()
    segment = decode_segment(system.list_records()[-1].snapshot.pool_entries)
    assert 0 in segment.groups["class_index"]


@expect_failure(reason="without ceilings, a false row count cannot be told from a true one")
def test_three_silent_members_without_ceilings_do_not_stop_the_other_57():
    row_counts, is_honest = np.full((60, 2), 100), np.arange(60) >= 3
    row_counts[~is_honest] = 10**6
    quorum = create_quorum([None] * 60, row_counts, np.ones(60, bool))
    assert quorum.find_shortfall(is_honest) is None
