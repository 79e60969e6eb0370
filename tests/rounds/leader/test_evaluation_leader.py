from types import SimpleNamespace

import pytest

from fedauc.evaluation.result import MemberCounts
from fedauc.rounds.leader.evaluation_leader import EvaluationLeader
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings


@pytest.mark.parametrize(("earlier_job_id", "has_report"), [(6, True), (7, False)])
def test_refusal_refers_only_to_the_report_of_another_job(earlier_job_id, has_report):
    """A refinement has its own job's coarse counts in the history."""
    leader = SimpleNamespace(
        _job=SimpleNamespace(job_id=7, plan=SimpleNamespace(settings=TrainingSettings())),
        _history=SimpleNamespace(row_counts={earlier_job_id: dict.fromkeys("abc", (50, 500))}),
    )
    members = [MemberCounts(name, "counted", (50, 500)) for name in "ab"]
    with pytest.raises(TrainingError, match="could reveal the rows of c") as error:
        EvaluationLeader._require_difference(leader, [*members, MemberCounts("c", "missing")])
    assert ("fedauc job report" in str(error.value)) == has_report
