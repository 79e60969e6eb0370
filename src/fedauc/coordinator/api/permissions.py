"""An analyst or an auditor may make only the requests that this module grants to its role."""

from collections.abc import Callable

from fedauc.errors import FedaucError
from fedauc.pki.identity import Identity
from fedauc.protocol import operator_messages as api

_READS = (
    api.GetStatus
    | api.GetAppliedIndex
    | api.GetKeys
    | api.ListMembers
    | api.ListJobs
    | api.ListModels
    | api.GetProgress
    | api.GetModel
    | api.GetJobReport
    | api.GetEvaluation
    | api.GetPromotedVersion
    | api.GetStagedJob
    | api.GetErasure
)
_RULES = {
    "analyst": "an analyst may only read jobs and models, submit a job with promote = false or "
    "an evaluation, and cancel its own jobs",
    "auditor": "an auditor may only read",
}


class PermissionDeniedError(FedaucError):
    """The sender's role does not allow the request."""


def require_permission(
    sender: Identity, request: api.OperatorRequest, get_job: Callable[[int], api.Job]
) -> None:
    if not _is_permitted(sender, request, get_job):
        raise PermissionDeniedError(
            f"{type(request).__name__} is refused for {sender.role} {sender.name!r}: "
            f"{_RULES[sender.role]}"
        )


def _is_permitted(
    sender: Identity, request: api.OperatorRequest, get_job: Callable[[int], api.Job]
) -> bool:
    if sender.role == "operator" or isinstance(request, _READS):
        return True
    match sender.role, request:
        case "auditor", api.GetRecords() | api.ListAuditEvents():  # The log has held-out rows.
            return True
        case "analyst", api.ListChunks() | api.PutChunk():
            return True
        case "analyst", api.Enroll([]):  # A submission sends its empty roster.
            return True
        case "analyst", (
            api.AnnounceJob(spec=spec)
            | api.SubmitJob(spec=spec)
            | api.PrepareJob(api.SubmitJob(spec=spec))
            | api.StageJob(api.SubmitJob(spec=spec))
        ):
            return not spec.promote
        case "analyst", api.SubmitStagedJob():  # Only the key that staged a job can submit it.
            return True
        case "analyst", api.SubmitEvaluation():
            return True
        case "analyst", api.CancelJob(job_id):
            author = get_job(job_id).author
            return author is not None and (author.role, author.name) == (sender.role, sender.name)
    return False
