"""The nodes that the leader grows before the first round, under the real masks and screening."""

import pytest

from testing.boosted_jobs import create_rule_consortium, create_settings
from testing.in_process import run_rounds

# Three rounds count the values, and the fourth is the first with probes.
SETTINGS, FIRST_RULE_INDEX = create_settings(rounds=16, boosting_rounds=12), 7


@pytest.fixture(autouse=True)
def _lower_job_sizes(monkeypatch):
    monkeypatch.setattr("fedauc.trees.growth_rates.FRAUD_ROW_COUNTS", (1, 2))


def list_rule_counts(**options):
    results = run_rounds(create_rule_consortium(), SETTINGS, **options)
    return [result.snapshot.rule_count for result in results]


def test_first_round_with_probes_adds_rules_also_after_an_election():
    rule_counts = list_rule_counts()
    assert rule_counts[FIRST_RULE_INDEX - 1] == 0 < rule_counts[FIRST_RULE_INDEX]
    assert list_rule_counts(resumes=True) == rule_counts


def test_job_with_an_absent_member_starts_from_the_root():
    rule_counts = [count for count in list_rule_counts(outages={3: range(16)}) if count is not None]
    assert rule_counts[:2] == [0, 0]


def test_job_whose_prompt_rounds_lacked_rows_starts_from_the_root():
    settings = create_settings(rounds=18, boosting_rounds=12)  # Only four network rounds wait.
    results = list(run_rounds(create_rule_consortium(), settings, slow_members={3}))
    assert results[FIRST_RULE_INDEX + 2].snapshot.rule_count == 0
