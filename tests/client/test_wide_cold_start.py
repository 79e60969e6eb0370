"""A cold start on over 1,024 numeric columns has squares, as far as the parameter limit allows."""

import numpy as np
import pytest

from fedauc.algorithms.factory import add_square_terms, create_spec_model
from fedauc.algorithms.model import MAX_PARAMETER_COUNT, ModelSettings
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.data.features.spec import FeatureSpec, NumericFeature
from fedauc.protocol.job import JobSpec
from tests.data.support import write_parquet


def test_table_of_over_1024_numeric_columns_has_squares(tmp_path):
    numbers = np.random.default_rng(0).normal(size=(1025, 60))
    table = {f"x{index}": values for index, values in enumerate(numbers)}
    path = write_parquet(tmp_path / "holdout.parquet", table | {"label": np.arange(60) % 2})
    spec = read_job_holdout(JobSpec(holdout=str(path)), None).spec
    assert np.sum(create_spec_model(ModelSettings(), spec).term_orders == 1) == 1025


@pytest.mark.parametrize(
    ("column_count", "unit_count", "square_count"),
    [(1024, 40, 1024), (1466, 40, 1466), (2048, 40, 885), (1100, 128, 252), (1400, 128, 0)],
)
def test_squares_stay_within_the_parameter_limit(column_count, unit_count, square_count):
    knots, settings = (-1.0, 0.0, 1.0), ModelSettings(unit_count=unit_count)
    features = tuple(NumericFeature(f"x{index}", knots, knots) for index in range(column_count))
    model = create_spec_model(settings, add_square_terms(settings, FeatureSpec(features)))
    assert np.sum(model.term_orders == 1) == square_count
    assert model.parameter_count <= MAX_PARAMETER_COUNT
