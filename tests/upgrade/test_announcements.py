"""The two announcement records of format 5 decode as `SumAnnounced`."""

import msgspec
import pytest

from fedauc.rounds.state.records import SumAnnounced, decode_record, is_chunk_entry

FOLD_FIELDS = {"fold_index": 0, "member_indexes": [1, 4], "terms": b"terms"}
EVALUATION_FIELDS = {"weights_digest": "ab12", "row_counts": {"bank": (50, 200)}, "parts": None}


@pytest.mark.parametrize(
    ("record_type", "fields", "expected"),
    [
        ("CountAnnounced", FOLD_FIELDS, SumAnnounced(7, "fold 0", [1, 4], b"terms")),
        (
            "EvaluationAnnounced",
            EVALUATION_FIELDS,
            SumAnnounced(7, "ab12", row_counts={"bank": (50, 200)}),
        ),
    ],
)
def test_announcement_of_format_5_keeps_its_content(record_type, fields, expected):
    entry = msgspec.msgpack.encode({"type": record_type, "job_id": 7, "format_version": 5} | fields)
    assert decode_record(entry) == msgspec.structs.replace(expected, format_version=5)
    assert is_chunk_entry(entry) is False
