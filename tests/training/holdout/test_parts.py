"""The parts of the held-out table, and the scores of their rows."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fedauc.data.features.spec import FeatureSettings
from fedauc.data.holdout.reading import read_holdout
from fedauc.training.contract.interface import TrainingError
from fedauc.training.contract.settings import TrainingSettings
from fedauc.training.holdout import candidates
from fedauc.training.holdout.chunks import Part, decode_part
from fedauc.training.holdout.optional_columns import clear_optional_inputs
from fedauc.training.holdout.parts import LabelledRows, encode_holdout, split_holdout
from tests.training.support import Job, create_consortium

HASHES = np.random.PCG64(0).random_raw(4000)


def create_table(identifiers):
    """A row's only feature is its identifier, which also determines its hash and label."""
    return LabelledRows(
        identifiers[:, None].astype(np.float32), identifiers % 10 == 0, HASHES[identifiers]
    )


def list_parts(*arguments):
    chunks = encode_holdout(*split_holdout(*arguments)).chunks
    return {part: set(np.concatenate(decode_part(chunks, part, 1)).ravel()) for part in Part}


def test_row_is_in_the_same_single_part_of_every_table():
    parts = list_parts(create_table(np.arange(4000)), None)
    assert sum(map(len, parts.values())) == 4000
    assert len(parts[Part.REPORT]) == pytest.approx(2000, rel=0.05)
    copies = np.random.default_rng(0).integers(4000, size=3000)
    for part, identifiers in list_parts(create_table(copies), None).items():
        assert identifiers <= parts[part]


def test_separate_reference_table_leaves_the_report_whole_and_shares_no_row_with_it():
    parts = list_parts(create_table(np.arange(2000)), None, create_table(np.arange(1500, 4000)))
    assert parts[Part.REPORT] == set(range(2000))
    assert parts[Part.STEP] | parts[Part.VALIDATION] == set(range(2000, 4000))


def test_reference_table_that_repeats_the_held_out_table_is_refused():
    with pytest.raises(TrainingError, match="every row of `reference`"):
        split_holdout(create_table(np.arange(99)), None, create_table(np.arange(99)))


def test_report_keeps_both_classes_of_a_table_with_one_fraud_row():
    for start in range(0, 100, 10):
        report, _ = split_holdout(create_table(np.arange(start, start + 10)), None)
        assert set(report.labels) == {False, True}


@pytest.mark.parametrize("reference_fraction", [0, 0.5])
@pytest.mark.parametrize("worker_count", [4, 40])
def test_workers_give_the_scores_that_the_leader_would_compute(
    worker_count, reference_fraction, monkeypatch
):
    monkeypatch.setattr(candidates, "CANDIDATE_ROW_COUNT", 700)
    monkeypatch.setattr("fedauc.training.holdout.chunks.CHUNK_ROW_COUNT", 200)
    job = Job(create_consortium(), TrainingSettings(reference_fraction=reference_fraction))
    scorers = [
        job.engine.create_candidate_scorer(job.plan, job.chunks[index::worker_count])
        for index in range(worker_count)
    ]
    for _ in range(4):
        request = job.trainer.create_candidate_request(worker_count)
        results = [score_candidates(request) for score_candidates in scorers]
        job.trainer.start_round(results)
        problem = job.trainer._problem
        job.trainer.start_round()
        expected = job.trainer._problem
        np.testing.assert_array_equal(problem.row_indexes, expected.row_indexes)
        np.testing.assert_allclose(problem.local.scores, expected.local.scores, atol=1e-5)
        with pytest.raises(TrainingError, match="the workers scored"):
            job.trainer.start_round(sorted(results)[:-1])
        job.run_round()


def test_cleared_inputs_equal_those_of_a_file_without_the_optional_columns(tmp_path):
    generator, path = np.random.default_rng(0), tmp_path / "holdout.parquet"
    optional = {
        "risk": generator.normal(size=2000),
        "attempts": generator.choice([1, 2, 3, np.nan], 2000),
        "channel": generator.choice(["web", "shop", None], 2000),
        "mcc_code": generator.choice([5411, 5812, 6011], 2000),
    }
    required = {"balance": generator.normal(size=2000), "label": np.arange(2000) % 2}
    settings = FeatureSettings(optional=tuple(optional))
    pq.write_table(pa.table(required | optional), path)
    holdout = read_holdout(path, "label", settings)
    clear_optional_inputs(holdout.spec, holdout.features)
    pq.write_table(pa.table(required), path)
    expected = read_holdout(path, "label", settings, holdout.spec).features
    np.testing.assert_array_equal(holdout.features, expected)
