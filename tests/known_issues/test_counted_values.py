"""What a large job's counting rounds reveal about single values."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from benchmarks.privacy.count_recovery import record_fraud_shares
from fedauc.algorithms.metrics import compute_metrics
from fedauc.data.encoding.rows import MemberRows
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import SubmitJob
from fedauc.rounds.leader.training_driver import TrainingDriver
from fedauc.rounds.state.records import ChunkStored, compute_digest
from fedauc.training.contract.boosting_broadcast import decode_boosting_broadcast
from fedauc.trees.columns import compute_codes, count_codes, list_feature_inputs
from fedauc.trees.request import decode_request
from testing.job_records import create_start_record
from tests.rounds.harness import System
from tests.training.regional_merchants import (
    NETWORK_ROUND_COUNT,
    SETTINGS,
    create_counting_consortium,
)

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    return create_counting_consortium(tmp_path_factory.mktemp("regions"))


def start_counting_job(consortium):
    """Member 3 has 3% of the rows. The newest committed version requests the counts of fold 0."""
    first = consortium.members[0]
    member_rows = [
        *consortium.members,
        MemberRows(first.positive[:1200], first.negative[:1200], (1200, 1200)),
    ]
    system = System([rows.row_counts for rows in member_rows])
    for member, rows in zip(system.members, member_rows, strict=True):
        member.rows = rows
    (plan, chunks), coordinator = consortium.create_job(SETTINGS), system.coordinator
    for chunk in chunks:
        coordinator.propose_record(ChunkStored(chunk, "default"))
    system.run_until_idle()
    digests = list(map(compute_digest, chunks))
    spec = JobSpec(**asdict(SETTINGS))
    request = SubmitJob("request", spec, consortium.spec, plan.probe_rows, digests)
    coordinator.propose_record(create_start_record(request, coordinator, system.engine, 0.0))
    system.run_until_idle()
    for _ in range(NETWORK_ROUND_COUNT):
        system.send_updates()
    broadcast = decode_boosting_broadcast(system.list_records()[-1].snapshot.broadcast)
    if decode_request(broadcast.request).fold_index != 0:
        pytest.fail(f"the round on version {NETWORK_ROUND_COUNT} does not count fold 0")
    return system


@expect_failure(reason="only the committed snapshot records that a fold was opened")
def test_fold_is_not_opened_with_two_member_sets_after_a_restart(consortium, monkeypatch):
    system, opened_member_sets = start_counting_job(consortium), set()
    apply_sum = TrainingDriver.apply_sum

    def record_sum(driver, opened, timer):
        if opened.aggregate.gradients.any():
            opened_member_sets.add(tuple(opened.summaries.member_indexes.tolist()))
        return apply_sum(driver, opened, timer)

    monkeypatch.setattr(TrainingDriver, "apply_sum", record_sum)
    system.log.has_majority = False
    system.send_updates()
    system.log.has_majority = True
    system.restart()
    for member in system.members[:3]:
        member.connect()
    system.send_updates(range(3))
    system.run_until_idle(60)
    if (state := system.get_status().job.state) != "running":
        pytest.fail(f"the job's state is {state}, expected running")
    assert len(opened_member_sets) <= 1


@expect_failure(reason="each job has new noise, so it averages out")
def test_counts_of_three_jobs_do_not_show_which_bucket_has_one_fraud_row(consortium):
    merchant = list_feature_inputs(consortium.spec)[-1]
    rows = np.concatenate([member.positive for member in consortium.members])
    counts = np.bincount(compute_codes(merchant, rows), minlength=count_codes(merchant))
    shares = np.mean(
        [record_fraud_shares(consortium, replace(SETTINGS, seed=seed)) for seed in range(3)], 0
    )
    assert (
        compute_metrics(np.float32(shares[counts == 1]), np.float32(shares[counts == 0])).auc < 0.75
    )
