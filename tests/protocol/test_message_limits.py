"""Every message between a client and a replica, with its largest size at the stated limits.

The roster is full, and each member has the longest name, the most models and ten earlier keys.
What one log entry holds counts as a whole entry, because the leader refuses a larger record.
"""

from typing import get_args

import msgspec
import pytest

from fedauc.algorithms.model import MAX_PARAMETER_COUNT
from fedauc.coordinator.api.job_reports import limit_outcomes
from fedauc.coordinator.workers.worker import MEMBER_LIMITS
from fedauc.data.features.spec import MAX_COUNTED_BUCKET_COUNT
from fedauc.deployment.control_limits import CONTROL_LIMITS
from fedauc.evaluation.refinement import MAX_CELL_COUNT
from fedauc.member.connections import REPLICA_LIMITS
from fedauc.pki.allowlist import Allowlist, KeyEntry
from fedauc.pki.identity import MAX_MODELS_PER_MEMBER, MAX_NAME_BYTES, Enrollment
from fedauc.pki.renewal import RenewalRequest
from fedauc.protocol import generation_messages as generations
from fedauc.protocol import member_messages as members
from fedauc.protocol import operator_messages as api
from fedauc.protocol.data_report import MAX_FINDING_COUNT, MAX_FINDING_LENGTH, DataFinding
from fedauc.protocol.job_report import MemberOutcome, ScreeningFinding
from fedauc.protocol.pages import MAX_PAGE_BYTES
from fedauc.replication.contract.interface import MAX_ENTRY_BYTES
from fedauc.replication.generations.fetching import MAX_RESPONSE_BYTES
from fedauc.training.holdout.chunks import MAX_CHUNK_BYTES

SMALL_BYTES = 1 << 18  # Bounds the fields that grow with neither the roster, the log nor a model.
MEMBER_COUNT, NAME, NUMBER = api.MAX_MEMBER_COUNT, "n" * MAX_NAME_BYTES, 1 << 62
TOKENS, MODEL_NAMES = (NUMBER,) * 10, [f"{index:064}" for index in range(MAX_MODELS_PER_MEMBER)]
REASON = "\N{GRINNING FACE}" * members.MAX_REASON_LENGTH
FINDING = DataFinding(kind=REASON[:40], column=REASON[:256], text=REASON[:MAX_FINDING_LENGTH])


def count_bytes(value, count=1):
    return count * len(msgspec.msgpack.encode(value))


def count_outcome_bytes():
    outcome = MemberOutcome(
        name=NAME,
        status="declined",
        detail=REASON,
        row_counts=(NUMBER, NUMBER),
        row_ceilings=(NUMBER, NUMBER),
        data_digest="d" * 64,
        software_version="v" * 40,
        update_count=NUMBER,
        class_weights=(0.1, 0.1),
        data_findings=[],
        screening_findings=[],
    )
    findings = [ScreeningFinding("exclude", "r" * 200, NUMBER, NUMBER, NUMBER)] * 3
    hostile = msgspec.structs.replace(outcome, screening_findings=findings)
    outcomes = [hostile] * (MEMBER_COUNT // 20) + [outcome] * (MEMBER_COUNT - MEMBER_COUNT // 20)
    return count_bytes(limit_outcomes(outcomes))


ENROLLMENT = Enrollment(
    NAME, NUMBER, None, NUMBER, NUMBER, TOKENS, dict.fromkeys(MODEL_NAMES, (1 << 31, 1 << 31))
)
KEY_ENTRY = KeyEntry(NUMBER, frozenset([NUMBER]), frozenset(range(NUMBER, NUMBER + 10)))
NAME_BYTES = count_bytes(NAME, MEMBER_COUNT)
ROSTER_BYTES = count_bytes(ENROLLMENT, MEMBER_COUNT)
ALLOWLIST_BYTES = count_bytes({NAME: KEY_ENTRY}, MEMBER_COUNT)
CHANGE_BYTES = count_bytes(Allowlist({"member": {NAME: KEY_ENTRY}}).list_changes(), MEMBER_COUNT)
RENEWAL_BYTES = count_bytes({NAME: RenewalRequest(bytes(30_000), *[bytes(128)] * 3)})
PAGE_BYTES = MAX_PAGE_BYTES + MAX_ENTRY_BYTES
VERSION_BYTES = count_bytes(api.MemberFinding(NAME, "exclude", "r" * 200), MEMBER_COUNT)
SUMMARY = api.MemberSummary(NAME, "v" * 40, True, 0.1, "r" * 300, 0.1, "requested", MODEL_NAMES)

# By request: the bytes of the request and of its response, beyond `SMALL_BYTES`.
OPERATOR_BYTES = {
    **dict.fromkeys(
        [
            *(api.GetStatus, api.GetAppliedIndex, api.RepeatCall, api.ListChunks, api.ListModels),
            *(api.GetStagedJob, api.GetPromotedVersion, api.PromoteVersion, api.EraseTables),
            *(api.SetRetention, api.GetErasure, generations.GetReport, generations.CheckArchive),
            *(generations.PrepareGeneration, generations.ProposeGeneration),
        ],
        (0, 0),
    ),
    api.Enroll: (ROSTER_BYTES, ALLOWLIST_BYTES + NAME_BYTES),
    api.Revoke: (CHANGE_BYTES, ALLOWLIST_BYTES),
    generations.RequireRevocations: (CHANGE_BYTES, 0),
    api.GetKeys: (0, ALLOWLIST_BYTES + ROSTER_BYTES),
    api.ListMembers: (0, count_bytes(SUMMARY, MEMBER_COUNT)),
    api.ListRenewals: (0, api.MAX_RENEWAL_COUNT * RENEWAL_BYTES),
    api.PutRenewals: (api.MAX_RENEWAL_COUNT * RENEWAL_BYTES, 0),
    api.PutChunk: (MAX_CHUNK_BYTES, 0),
    **dict.fromkeys(
        [api.AnnounceJob, api.PrepareJob, api.SubmitJob, api.StageJob],
        (MAX_ENTRY_BYTES + MAX_CHUNK_BYTES, MAX_ENTRY_BYTES),
    ),
    **dict.fromkeys(
        [api.SubmitStagedJob, api.SubmitEvaluation, api.CancelJob, api.GetEvaluation],
        (0, MAX_ENTRY_BYTES + NAME_BYTES),
    ),
    api.ListJobs: (0, PAGE_BYTES + NAME_BYTES),
    api.ListAuditEvents: (0, PAGE_BYTES),
    api.GetRecords: (0, PAGE_BYTES),
    generations.FetchEntries: (0, MAX_RESPONSE_BYTES + MAX_ENTRY_BYTES),
    # The revoked, missing and declined members, their reasons, and a page of versions.
    api.GetProgress: (0, 3 * NAME_BYTES + 2 * MAX_PAGE_BYTES + VERSION_BYTES),
    api.GetModel: (0, 2 * MAX_ENTRY_BYTES),  # The job's record, and the version's.
    api.GetJobReport: (0, count_outcome_bytes() + NAME_BYTES),
}
REPORT_BYTES = count_bytes(FINDING, MAX_FINDING_COUNT)
# Two classes of 32-bit values: gradients, counts or an evaluation's histograms.
UPDATE_BYTES = 2 * 4 * max(MAX_PARAMETER_COUNT, MAX_COUNTED_BUCKET_COUNT, MAX_CELL_COUNT)
MEMBER_BYTES = {
    members.Unsubscribe: 0,
    members.GetSchema: 0,
    members.RequestRenewal: RENEWAL_BYTES,
    members.Decline: count_bytes(REASON),
    members.DataReport: REPORT_BYTES,
    members.Subscribe: REPORT_BYTES + count_bytes(REASON),
    members.Update: UPDATE_BYTES,
    members.HelperUpload: UPDATE_BYTES,
}
REPLICA_BYTES = {
    **dict.fromkeys(
        [members.Leadership, members.Unsubscribed, members.Notice, members.RenewedCertificate], 0
    ),
    **dict.fromkeys(
        [members.Assignment, members.Schema, members.HelperKey, members.Proposal], MAX_ENTRY_BYTES
    ),
    members.Reply: 2 * MAX_ENTRY_BYTES,
    members.PromotedModel: 2 * MAX_ENTRY_BYTES,
}


def test_every_message_is_listed():
    requests = *get_args(api.OperatorRequest), *get_args(generations.GenerationRequest)
    assert set(OPERATOR_BYTES) == set(requests)
    assert set(MEMBER_BYTES) == {*get_args(members.MemberMessage), members.RequestRenewal}
    assert set(REPLICA_BYTES) == set(get_args(members.ReplicaMessage))


@pytest.mark.parametrize(
    ("byte_count", "limits"),
    [
        pytest.param(byte_count, limits, id=message_type.__name__)
        for byte_counts, limits in [
            ({key: max(item) for key, item in OPERATOR_BYTES.items()}, CONTROL_LIMITS),
            (MEMBER_BYTES, MEMBER_LIMITS),
            (REPLICA_BYTES, REPLICA_LIMITS),
        ]
        for message_type, byte_count in byte_counts.items()
    ],
)
def test_largest_message_fits_its_receivers_limit(byte_count, limits):
    assert byte_count + SMALL_BYTES <= limits.max_message_bytes
