"""After any faults, members, evaluators and readers of the log agree on each boosted version."""

from collections import Counter
from itertools import pairwise

import msgspec
import numpy as np

from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import compute_metrics
from fedauc.algorithms.model import compute_precise_scores
from fedauc.rounds.state.record_reader import RecordReader
from fedauc.rounds.state.records import VersionCommitted, decode_record
from fedauc.training.contract.increments import Increments
from fedauc.trees.ensemble import NETWORK_ALONE, decode_ensemble
from testing.deterministic.consortium import Consortium
from testing.deterministic.scheduler import ViolationError


def check_boosted_versions(
    entries: list[bytes], reader: RecordReader, consortium: Consortium, counts: Counter[str]
) -> None:
    records = [item for item in map(decode_record, entries) if isinstance(item, VersionCommitted)]
    increments: Increments = ()
    for record in records:
        snapshot, version = record.snapshot, record.version
        increments = increments * (snapshot.increment_count > 1) + snapshot.increments[-1:]
        if consortium.received_increments[record.job_id, version] - {increments}:
            raise ViolationError(f"a member had other increments than version {version}")
        model = reader.read_model(version)
        ensemble = decode_ensemble(model.ensemble) if model.ensemble else NETWORK_ALONE
        network = create_spec_model(model.model_settings, model.feature_spec)
        weights = np.frombuffer(model.weights, np.float32)
        fraud, legitimate = (
            ensemble.compute_scores(rows, compute_precise_scores(network, weights, rows))
            for rows in consortium.report_rows
        )
        # The workers add the same float64 terms in another order, which can change a last bit.
        expected, actual = map(_list_numbers, (compute_metrics(fraud, legitimate), record.metrics))
        if len(expected) != len(actual) or not np.allclose(expected, actual, rtol=1e-5, atol=1e-6):
            raise ViolationError(f"version {version} does not record its exported model's metrics")
        if (snapshot.rule_count or 0) != len(ensemble.values):
            raise ViolationError(f"version {version} records rule_count={snapshot.rule_count}")
        counts["version with rules"] += bool(len(ensemble.values))
    for parent, record in pairwise(records):
        roles = [(item.leader, item.masking.helper) for item in (parent, record)]
        if parent.job_id == record.job_id and roles[0] != roles[1]:
            count = parent.snapshot.increment_count
            counts["boosting round of a new leader or helper"] += count > 0
            counts["first boosting round of a new leader or helper"] += count == 1


def _list_numbers(value: object) -> list[float]:
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.astuple(value)
    if isinstance(value, list | tuple):
        return [number for item in value for number in _list_numbers(item)]
    return [value] if isinstance(value, int | float) else []
