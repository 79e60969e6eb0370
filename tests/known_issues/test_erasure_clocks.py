import pytest

from fedauc.coordinator.api.erasure import create_requested_erasure
from fedauc.protocol.audit import Author
from fedauc.protocol.operator_messages import EraseTables
from fedauc.rounds.state.records import ChunkStored
from fedauc.rounds.state.replicated_state import ClusterState

DAY_SECONDS, UPLOAD_TIME = 86_400, 2e9


@pytest.mark.parametrize(
    "offset_day_count",
    [
        0,
        pytest.param(
            5,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no later entry contradicts its time"
            ),
        ),
    ],
)
def test_last_upload_is_erased_by_its_true_date(offset_day_count):
    state, leader_time = ClusterState(), UPLOAD_TIME + offset_day_count * DAY_SECONDS
    state.apply_record(
        ChunkStored(b"rows", author=Author("operator", "admin", 1, leader_time)), b""
    )
    now = UPLOAD_TIME + 10 * DAY_SECONDS
    record = create_requested_erasure(state, EraseTables(UPLOAD_TIME + DAY_SECONDS, now), now)
    assert record.last_index >= state.applied_index
