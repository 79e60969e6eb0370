"""What every kind of round promises. A new kind adds its broadcasts to the fixture `cases`."""

import math
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.evaluation.holders import add_absence_bin
from fedauc.evaluation.layout import EvaluationSettings, EvaluationTask, create_layout
from fedauc.training.contract.interface import MemberPlan
from fedauc.training.contract.request import read_envelope
from fedauc.training.engine import TrainingEngine
from fedauc.training.kinds import ROUND_KINDS, decode_round_request
from fedauc.training.local import MemberTrainer
from fedauc.training.member.data import MemberData
from fedauc.wire import UnsupportedFeatureError
from testing.count_sums import METRICS, create_rows
from testing.in_process import run_rounds
from tests.training.regional_merchants import SETTINGS, create_counting_consortium

ROW_COUNT = 40  # Per class, each of which is measured alone.


class Cases(NamedTuple):
    plan: MemberPlan
    rows: MemberRows
    broadcasts: dict[str, bytes]  # The last one of each kind.


@pytest.fixture(scope="module")
def cases(tmp_path_factory):
    consortium, broadcasts = create_counting_consortium(tmp_path_factory.mktemp("kinds")), {}
    settings = msgspec.structs.replace(SETTINGS, rounds=15, boosting_rounds=12)
    for result in run_rounds(consortium, settings, evaluation_interval=100):
        if not result.snapshot.is_final:
            broadcasts[read_envelope(result.snapshot.broadcast).kind] = result.get_broadcast()
    segments = EvaluationSettings(version=1, segment_column="x", segment_values=("a", "b", "c"))
    task = EvaluationTask(add_absence_bin(create_layout(segments, METRICS)))
    broadcasts["evaluation"] = msgspec.msgpack.encode(task)
    plan = TrainingEngine().create_member_plan(consortium.create_job(settings)[0], 0)
    return Cases(plan, consortium.members[0], broadcasts)


def measure_row_term(cases, kind_name, class_index, row_index):
    """Return the norm of the vector of a member that has only one row, and adds no noise."""
    kind, envelope = ROUND_KINDS[kind_name], read_envelope(cases.broadcasts[kind_name])
    request, sizes = kind.decode_request(envelope.request), (1 - class_index, class_index)
    class_rows = (rows[row_index:][:size] for rows, size in zip(cases.rows[:2], sizes, strict=True))
    scored_rows = create_rows(np.array([not class_index]), np.array([row_index / 10]))
    scored_rows.segment_indexes[:], scored_rows.amounts[:] = row_index % 4 - 1, 0
    member = kind.create_member(
        MemberData(cases.plan, MemberRows(*class_rows, sizes), 1, [scored_rows])
    )
    update = member.compute_update(
        request, envelope.increments, np.random.default_rng(row_index), 1
    )
    vector = update.gradients[class_index]
    return np.linalg.norm(vector.view(np.int32) if kind_name == "evaluation" else vector)


def test_each_kind_has_a_case(cases):
    assert cases.broadcasts.keys() == ROUND_KINDS.keys()


# tests/training/contract/test_sum_noise.py measures a network's rows, in the norm of their metric.
@pytest.mark.parametrize("kind_name", sorted(ROUND_KINDS.keys() - {"network"}))
@pytest.mark.parametrize("class_index", [0, 1])
def test_no_row_exceeds_the_sensitivity(cases, kind_name, class_index, monkeypatch):
    monkeypatch.setattr(
        "fedauc.training.contract.histogram_noise.HistogramNoise.add_noise", lambda *_: None
    )
    limit = decode_round_request(cases.broadcasts[kind_name]).row_sensitivities[class_index]
    norms = [measure_row_term(cases, kind_name, class_index, index) for index in range(ROW_COUNT)]
    assert 0 < max(norms) <= (1 + 1e-3) * limit < math.inf


@pytest.mark.parametrize("kind_name", ROUND_KINDS)
@pytest.mark.parametrize("change", [{"kind": "profile"}, {"profile": 1}])
def test_member_refuses_an_unknown_kind_or_field(cases, kind_name, change):
    fields = msgspec.msgpack.decode(read_envelope(cases.broadcasts[kind_name]).request)
    with pytest.raises(UnsupportedFeatureError, match="'profile'"):
        MemberTrainer(cases.plan, cases.rows, 1).compute_update(
            msgspec.msgpack.encode(fields | change), 0
        )
