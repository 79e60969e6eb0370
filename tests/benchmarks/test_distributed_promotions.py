import math

import msgspec
import pytest

from benchmarks.faults.distributed_promotions import (
    UNREADABLE_VERSION,
    Operation,
    PromotionHistory,
    identify_model,
)
from fedauc.simulation.checker import records
from tests.simulation.checker.support import record_history

CALLS = [Operation("operator", "promote", 10, 11, 2), Operation("operator", "promote", 20, 21, 1)]


def encode_promotion(version, attempt_id):
    promotion = records.ManualPromotion(version, attempt_id)
    return msgspec.msgpack.encode(records.VersionPromoted(records.RECORD_FORMAT_VERSION, promotion))


FIRST, SECOND = encode_promotion(2, "first"), encode_promotion(1, "second")


@pytest.mark.parametrize(
    ("entries", "is_valid"),
    [
        ([FIRST, SECOND, FIRST], True),
        ([FIRST], False),
        ([SECOND, FIRST], False),
        ([FIRST, SECOND, encode_promotion(2, "third")], False),
    ],
    ids=["retried", "lost", "reordered", "repeated"],
)
def test_log_must_hold_exactly_the_confirmed_promotions(entries, is_valid):
    assert (PromotionHistory(entries, CALLS, {}).violations == []) == is_valid


def test_job_must_not_override_an_operator():
    *entries, last_entry = (
        item for item in record_history().entries if b"VersionCommitted" in item
    )
    job_end_times = {records.decode_record(last_entry).version: math.inf}
    assert not PromotionHistory([*entries, last_entry, FIRST], CALLS[:1], job_end_times).violations
    assert PromotionHistory([*entries, FIRST, last_entry], CALLS[:1], job_end_times).violations


@pytest.mark.parametrize(
    ("kind", "times_and_models", "is_valid"),
    [
        ("read", [(5, 0), (15, 2), (20.5, 2), (20.6, 1), (25, 1)], True),
        ("stale_read", [(25, 2), (26, 1)], True),
        ("read", [(25, 2)], False),
        ("stale_read", [(25, 1), (26, 2)], False),
        ("stale_read", [(15, 1)], False),
        ("stale_read", [(25, 1, 12345)], False),
        ("stale_read", [(25, UNREADABLE_VERSION)], False),
    ],
    ids=["current", "lagging", "stale", "reversed", "premature", "other weights", "unreadable"],
)
def test_reads_must_follow_the_promotions(kind, times_and_models, is_valid):
    history = PromotionHistory([FIRST, SECOND], CALLS, {})
    reads = [Operation("bank", kind, time, time, *model) for time, *model in times_and_models]
    history.check_reads(reads, clock_error_seconds=0.1)
    assert (history.violations == []) == is_valid


def test_empty_model_file_is_unreadable():
    assert identify_model(b"")[0] == UNREADABLE_VERSION
