import threading

import numpy as np
import pytest

from fedauc.rounds.member_outcomes import MemberOutcomes
from tests.client.test_table_verdicts import create_models, create_table, list_verdicts
from tests.rounds.harness import System, generate_rows
from tests.rounds.test_job_outcomes import get_outcomes
from tests.rounds.test_promotion_alerts import FEATURES, run_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a first table has no baseline")
def test_first_table_whose_legitimate_rows_include_fraud_is_not_promoted():
    features = FEATURES.copy()
    features[-1500:] = generate_rows(9, 1500, 1)
    assert not run_job(System([(60, 4000)] * 10), features=features).is_promoted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="too few alerts to be significant")
def test_small_table_with_unreported_fraud_is_refused(tmp_path):
    models = create_models(create_table(0, 800, 21_000), tmp_path / "first.parquet")
    table = create_table(1, 800, 21_000)
    labels = table["label"].to_numpy() & (np.random.default_rng(0).random(len(table)) > 0.45)
    table = table.drop("label").append_column("label", [labels])
    assert list_verdicts(models, table, tmp_path) == [True] * 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it grows with the members' findings")
def test_job_report_is_not_built_on_the_event_loop(monkeypatch):
    def record_thread(*arguments):
        threads.append(threading.current_thread())
        return list_outcomes(*arguments)

    system, threads, list_outcomes = System(), [], MemberOutcomes.list_outcomes
    system.start_job()
    monkeypatch.setattr(MemberOutcomes, "list_outcomes", record_thread)
    get_outcomes(system)
    assert threads and threading.current_thread() not in threads
