from types import SimpleNamespace

import pytest

from fedauc.evaluation.result import MemberCounts
from fedauc.rounds.leader.evaluation_driver import EvaluationDriver
from fedauc.rounds.state.records import EvaluationCommitted
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings


@pytest.mark.parametrize(("earlier_job_id", "has_report"), [(6, True), (7, False)])
def test_refusal_refers_only_to_the_report_of_another_job(earlier_job_id, has_report):
    """A refinement has its own job's coarse counts in the history."""
    driver = SimpleNamespace(
        _job=SimpleNamespace(job_id=7, plan=SimpleNamespace(settings=TrainingSettings())),
        _history=SimpleNamespace(row_counts={earlier_job_id: dict.fromkeys("abc", (50, 500))}),
        _announcements=[],
    )
    members = [MemberCounts(name, "counted", (50, 500)) for name in "ab"]
    with pytest.raises(TrainingError, match="could reveal the rows of c") as error:
        EvaluationDriver._require_difference(driver, [*members, MemberCounts("c", "missing")])
    assert ("fedauc job report" in str(error.value)) == has_report


@pytest.mark.parametrize("status", ["missing", "declined"])
def test_refinement_that_lacks_members_does_not_replace_the_previous_count(status):
    members = [MemberCounts(name, "counted", (50, 500)) for name in "abcd"]
    record = SimpleNamespace(result=SimpleNamespace(members=members))
    driver = SimpleNamespace(get_fallback_record=lambda: record)
    EvaluationDriver._require_earlier_members(driver, members)
    others = [*members[:2], *(MemberCounts(name, status) for name in "cd")]
    with pytest.raises(TrainingError, match="c did not count its rows again"):
        EvaluationDriver._require_earlier_members(driver, others)


def test_history_has_the_evaluations_of_other_versions_with_equal_weights():
    def read_record(index):
        yield from ()
        return EvaluationCommitted(0, 0, [], None, result=index)

    results, jobs = (
        [],
        [
            SimpleNamespace(
                last_index=index,
                evaluated_version=version,
                evaluation=SimpleNamespace(weights_digest=digest),
            )
            for index, (version, digest) in enumerate([(3, "equal"), (4, "other"), (5, "")])
        ],
    )
    driver = SimpleNamespace(
        _state=SimpleNamespace(list_finished_evaluations=lambda: jobs, announcement_indexes={}),
        _layout=SimpleNamespace(settings=SimpleNamespace(version=5)),
        _history=SimpleNamespace(add_result=lambda result, *_: results.append(result)),
        _weights_digest="equal",
        _read_record=read_record,
        _refinement=None,
    )
    list(EvaluationDriver.load_state(driver, None))
    assert results == [0, 2]  # Release 0.5.0 stored no digest.
