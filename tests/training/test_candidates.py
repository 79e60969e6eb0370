import numpy as np
import pytest

from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout import candidates
from tests.training.support import Job, create_consortium


@pytest.mark.parametrize("reference_fraction", [0, 0.5])
@pytest.mark.parametrize("worker_count", [4, 40])
def test_workers_give_the_scores_that_the_leader_would_compute(
    worker_count, reference_fraction, monkeypatch
):
    monkeypatch.setattr(candidates, "CANDIDATE_ROW_COUNT", 700)
    monkeypatch.setattr("fedauc.training.holdout.chunks.CHUNK_ROW_COUNT", 200)
    job = Job(create_consortium(), TrainingSettings(reference_fraction=reference_fraction))
    scorers = [
        job.engine.create_candidate_scorer(job.plan, job.chunks[index::worker_count])
        for index in range(worker_count)
    ]
    for _ in range(4):
        request = job.trainer.create_candidate_request(worker_count)
        results = [score_candidates(request) for score_candidates in scorers]
        problem, expected = job.trainer.create_problem(results), job.trainer.create_problem()
        np.testing.assert_array_equal(problem.row_indexes, expected.row_indexes)
        np.testing.assert_allclose(problem.local.scores, expected.local.scores, atol=1e-5)
        with pytest.raises(TrainingError, match="the workers scored"):
            job.trainer.create_problem(sorted(results)[:-1])
        job.run_round()
