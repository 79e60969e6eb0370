"""Wrong tables and files that fedauc 0.4 refused, with rules that also refused valid ones."""

import pyarrow as pa
import pytest

from fedauc.algorithms.comparison import Estimate
from fedauc.client.jobs.check import check_job
from fedauc.protocol.job import JobSpec
from testing.split_tables import create_table, write_table
from testing.window_bank import WindowBank
from tests.rounds.harness import System
from tests.rounds.promotions import ROW_COUNTS, review_with_member_aucs, run_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no earlier table gives a size")
@pytest.mark.parametrize("copy_count", [2, 10])
def test_first_table_of_repeated_rows_is_a_fault(tmp_path, copy_count):
    table = pa.concat_tables([create_table(0, 4000 // copy_count)] * copy_count)
    assert check_job(JobSpec(holdout=str(write_table(tmp_path / "rows.parquet", table)))).has_fault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="drift is only a finding")
@pytest.mark.parametrize("column", ["amount", "label"])
def test_negated_or_inverted_day_is_left_out_without_ranges(tmp_path, column):
    (bank := WindowBank(tmp_path)).run_job()
    findings = bank.run_day(lambda c: {column: ~c[column] if column == "label" else -c[column]})
    assert any(findings.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is within two standard errors")
def test_fall_of_the_members_auc_by_0_015_on_2000_scores_prevents_a_promotion(monkeypatch):
    run_job(system := System(ROW_COUNTS))
    difference = Estimate(0, 0.001, -0.002, 0.002)
    monkeypatch.setattr(
        "fedauc.rounds.policy.model_comparison.compare_auc", lambda *scores: difference
    )
    run_job(system, warm_start_version=4)
    aucs = (0.83,) * 6 + (0.815, 0.815)
    assert not review_with_member_aucs(system, monkeypatch, aucs, auc=0.7).is_promoted
