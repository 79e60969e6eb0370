import copy
import zlib

import pytest

from fedauc.protocol.operator_messages import ManualPromotion, Promotion
from fedauc.rounds.state.records import VersionPromoted, encode_record
from fedauc.simulation.checker.events import ModelFileInspected, ModelFileWritten, PromotionObserved
from tests.simulation.checker.support import record_history


def append_promotion(history, version, attempt_id):
    promotion = ManualPromotion(version, "admin", 0.0, attempt_id)
    history.entries.append(encode_record(VersionPromoted(promotion)))
    return len(history.entries)


@pytest.fixture(scope="module")
def recorded_history():
    """An operator promotes version 4 and rolls back to version 2. One member follows."""
    history = record_history()
    for version in (4, 2):
        log_index = append_promotion(history, version, str(version))
        crc32 = zlib.crc32(history.find_record(version=version).snapshot.weights)
        history.events += [
            PromotionObserved(0.0, log_index, version),
            ModelFileWritten(0.0, "bank_0", log_index, version, crc32),
            ModelFileInspected(0.0, "bank_0", log_index, version, crc32),
        ]
    return history


@pytest.fixture
def history(recorded_history):
    return copy.deepcopy(recorded_history)


def test_rollback_and_a_retry_without_effect_violate_nothing(history):
    history.events.append(PromotionObserved(0.0, append_promotion(history, 4, "4"), 2))
    assert history.list_violations() == []


@pytest.mark.parametrize(
    ("event_type", "changes", "rule"),
    [
        (PromotionObserved, {"version": 4}, "promotion-read"),
        (ModelFileWritten, {"version": 3}, "model-file-origin"),
        (ModelFileWritten, {"weights_crc32": 1}, "model-file-origin"),
        (ModelFileWritten, {"log_index": 999}, "model-file-origin"),
        (ModelFileInspected, {"version": 4}, "model-file-convergence"),
        (ModelFileInspected, {"weights_crc32": 1}, "model-file-convergence"),
    ],
)
def test_falsified_event_violates_its_rule(history, event_type, changes, rule):
    history.replace_event(history.find_event(event_type, version=2), **changes)
    assert history.find_violated_rules() == {rule}


def test_file_that_undoes_a_rollback_violates_the_order(history):
    history.events.append(history.find_event(ModelFileWritten, version=4))
    assert history.find_violated_rules() == {"model-file-order"}


def test_promotion_of_an_unknown_version_lacks_evidence(history):
    append_promotion(history, 99, "unknown")
    assert history.find_violated_rules() == {"promotion-evidence"}


def test_promotion_before_the_end_of_a_job_lacks_evidence(history):
    history.replace_record(history.find_record(version=3), promotion=Promotion(True, ""))
    assert history.find_violated_rules() == {"promotion-evidence"}
