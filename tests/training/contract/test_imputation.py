from dataclasses import replace

import msgspec
import numpy as np
import pytest

from fedauc.training.contract.broadcast import decode_broadcast
from fedauc.training.contract.imputation import (
    MIN_ROW_COUNT,
    fit_column_models,
    impute_rows,
    list_optional_inputs,
)
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import load_consortium, run_rounds
from testing.optional_tables import COLUMN_KINDS, write_optional_tables

SETTINGS = TrainingSettings(rounds=10)


def create_consortium(directory, *arguments, **options):
    write_optional_tables(directory, *arguments, **options)
    return load_consortium(directory, SETTINGS, optional_columns=("device",))


@pytest.mark.parametrize("kind", COLUMN_KINDS)
@pytest.mark.parametrize(
    ("missing_share", "correlation", "absent_share"), [(0.01, 0, 1), (0.01, 0.8, 0.9), (0, 0, 1)]
)
def test_fraud_unit_without_an_optional_column_keeps_half_of_its_weight(
    tmp_path, kind, missing_share, correlation, absent_share
):
    consortium = create_consortium(tmp_path, kind, missing_share, correlation, absent_share)
    snapshots = [result.snapshot for result in run_rounds(consortium, SETTINGS)]
    assert not any(snapshot.findings for snapshot in snapshots)
    assert np.mean([snapshot.multipliers[5] for snapshot in snapshots]) >= 8


def test_job_without_optional_columns_names_no_member_in_its_broadcasts(tmp_path):
    consortium = create_consortium(tmp_path, "number", 0.01)
    spec = msgspec.structs.replace(consortium.spec, optional_columns=())
    *_, result = run_rounds(replace(consortium, spec=spec), SETTINGS)
    assert result.snapshot.multipliers[5] < 4
    assert decode_broadcast(result.snapshot.broadcast).imputation is None


@pytest.mark.parametrize("kind", COLUMN_KINDS)
def test_imputed_rows_have_the_means_and_missing_share_of_the_reference(tmp_path, kind):
    consortium = create_consortium(tmp_path, kind, 0.2, correlation=0.8)
    (column,), reference = list_optional_inputs(consortium.spec), consortium.holdout_features
    rows = reference.copy()
    column.get_block(rows)[::2] = column.missing_encoding
    is_present = ~column.find_missing_rows(rows)
    impute_rows(rows, fit_column_models([column], reference), np.random.default_rng(0))
    np.testing.assert_array_equal(rows[is_present], reference[is_present])
    np.testing.assert_allclose(rows.mean(axis=0), reference.mean(axis=0), atol=0.03)
    assert column.find_missing_rows(rows).mean() == pytest.approx(0.2, abs=0.02)
    assert not fit_column_models([column], reference[: MIN_ROW_COUNT - 1])
