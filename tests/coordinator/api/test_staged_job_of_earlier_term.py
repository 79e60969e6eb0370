"""A replica that leads again still offers a staged job, which an earlier term may have started."""

import asyncio
from types import SimpleNamespace

from fedauc.coordinator.api.submissions import Submissions
from fedauc.pki.identity import DEFAULT_MODEL, Enrollment
from fedauc.protocol.job import JobSpec
from fedauc.protocol.operator_messages import StageJob, SubmitJob
from fedauc.rounds.state.records import MembersEnrolled
from fedauc.rounds.state.replicated_state import ClusterState


def test_staged_job_ends_with_the_term_of_its_leader(monkeypatch):
    state = ClusterState()
    state.apply_record(MembersEnrolled([Enrollment("bank", 1, (900, 9000))]), b"")
    coordinator = SimpleNamespace(state=state, serving_term=1)
    submissions = Submissions(coordinator, None, None)
    monkeypatch.setattr(submissions, "prepare_job", lambda request: None)
    operator = SimpleNamespace(key_token=1)
    request = StageJob(SubmitJob("request", JobSpec(), None, b"", []), "digest")

    async def get_staged_job_in_later_term():
        await submissions.stage_job(request, operator)
        coordinator.serving_term = 3
        return submissions.get_staged_job(DEFAULT_MODEL, operator)

    assert asyncio.run(get_staged_job_in_later_term()) is None
