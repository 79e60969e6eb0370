import random

import pytest

from fedauc.coordinator.dashboard.view import list_evaluation_points, select_current_job
from fedauc.evaluation.figures import summarize_result
from fedauc.protocol.operator_messages import ManualPromotion
from tests.coordinator.dashboard.support import create_job, create_result


@pytest.mark.parametrize("seed", range(10))
def test_each_day_keeps_its_last_evaluation_of_the_promoted_version(seed):
    generator, jobs, promotions, expected = random.Random(seed), [], [], {}
    for index in range(1, 100):
        version = generator.randint(1, 3)
        if generator.random() < 0.2:
            promotions.append(ManualPromotion(version, "admin", 0, "", index))
            continue
        summary = summarize_result(create_result(index, version, 0.9, hours=4 * index))
        fields = {"submit_index": index, "evaluated_version": version, "evaluation": summary}
        jobs.append(create_job(3, index, 3, **fields))
        is_promoted = bool(promotions) and promotions[-1].version == version
        expected[summary.created_at // 86_400, is_promoted] = index
    points = list_evaluation_points(jobs, promotions, 0)
    assert {(point.day, point.is_promoted): point.job_id for point in points} == expected
    for job in jobs:
        points = list_evaluation_points(jobs, promotions, job.job_id)
        assert job.job_id in [point.job_id for point in points]


@pytest.mark.parametrize("seed", range(10))
def test_current_job_is_the_running_one_or_else_the_last_that_ended(seed):
    generator = random.Random(seed)
    *ended_ids, running_id, queued_id, evaluation_id = generator.sample(range(1, 8), 7)
    jobs = [
        create_job(0, job_id, state=generator.choice(["finished", "failed"]), last_index=index + 1)
        for index, job_id in enumerate(ended_ids)
    ]
    jobs.append(create_job(0, queued_id, state="queued", last_index=9))
    jobs.append(create_job(0, evaluation_id, evaluated_version=1, last_index=9))
    assert select_current_job(jobs).job_id == ended_ids[-1]
    assert select_current_job([*jobs, create_job(0, running_id)]).job_id == running_id
