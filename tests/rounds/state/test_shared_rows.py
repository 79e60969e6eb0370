"""Every version's model says whether members held report rows of its job or of an ancestor."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedauc.data.features.hash_filter import create_hash_filter
from fedauc.pki.identity import Enrollment
from fedauc.protocol.data_report import SHARED_ROWS, DataFinding, DataReport, FilterMatches
from fedauc.rounds.state.shared_rows import SharedRowCounter, create_shared_row_counter
from testing.split_tables import create_table, read_table
from tests.rounds import promotions
from tests.rounds.harness import FEATURE_SPEC, System
from tests.rounds.job_steps import finish_job, report_data

FINDING = DataFinding(kind=SHARED_ROWS, text="report rows", fraud_count=10)


@pytest.mark.parametrize("seed", range(6))
def test_mark_survives_each_end_of_a_job_and_passes_to_its_descendants(monkeypatch, tmp_path, seed):
    split = read_table(tmp_path, create_table(0)).spec.split
    monkeypatch.setattr(promotions, "FEATURE_SPEC", replace(FEATURE_SPEC, split=split))
    system, generator = System(promotions.ROW_COUNTS), np.random.default_rng(seed)
    expected_marks = {}
    for job_index, end in enumerate(generator.permutation(["finish", "override", "cancel"] * 2)):
        parent = int(generator.choice([0, *expected_marks]))
        promotions.start_job(system, rounds=2, warm_start_version=parent or None)
        is_shared = generator.random() < 0.4
        report_data(system.members[0], findings=[FINDING] * is_shared)
        system.send_updates()
        job = system.get_status().job
        assert job.last_version > job.start_version
        if end == "cancel":
            system.coordinator.abort_job(job.job_id, "cancelled", "")
            system.run_until_idle()
        elif end == "override":
            promotions.promote_version(system, job.last_version, str(job_index))
        finish_job(system, range(10))
        for version in range(job.start_version + 1, system.get_status().job.last_version + 1):
            expected_marks[version] = is_shared or expected_marks.get(parent, False)
    reader = system.coordinator.get_model().record_reader
    splits = {version: reader.read_model(version).feature_spec.split for version in expected_marks}
    assert {key: item.has_member_rows for key, item in splits.items()} == expected_marks
    assert all(item.chance_match_share is None for item in splits.values())  # 0.5 would refuse it.


def create_reports(seed, shared_count, member_count=1000):
    """Of the members' million fraud rows, `shared_count` are among the 5,000 report rows."""
    generator = np.random.default_rng(seed)
    hashes = generator.integers(0, 2**64, 1_005_000, np.uint64)
    report_filter = create_hash_filter(hashes[:5000])
    is_match = report_filter.match_hashes(generator.permutation(hashes[5000 - shared_count :]))
    parts = np.split(is_match, np.sort(generator.choice(10**6, member_count - 1, False)) + 1)
    rate = report_filter.compute_false_match_rate()
    return {
        f"bank_{index}": DataReport(
            job_id=1,
            row_counts=(len(part), 0),
            filter_matches=FilterMatches(len(part), int(part.sum()), rate),
        )
        for index, part in enumerate(parts)
    }


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("shared_count", [0, 1000, 5000])
def test_small_sample_of_a_million_fraud_rows_is_found_in_the_sum_of_the_matches(
    seed, shared_count
):
    counter = SharedRowCounter()
    counter.add_reports(create_reports(seed, shared_count), [])
    assert counter.is_table_shared(5000) == bool(shared_count)
    assert counter.shared_count == pytest.approx(shared_count, abs=400)


@pytest.mark.parametrize(("shared_count", "match_count"), [(0, 10**9), (5000, 0)])
def test_false_counts_of_one_member_do_not_decide(shared_count, match_count):
    reports, counter = create_reports(0, shared_count), SharedRowCounter()
    matches = FilterMatches(10**9, match_count, float(not match_count))
    reports["hostile"] = DataReport(job_id=1, row_counts=(10**9, 0), filter_matches=matches)
    counter.add_reports(reports, [Enrollment("hostile", 1, (100 if match_count else 10**6, 0))])
    assert counter.is_table_shared(5000) == bool(shared_count)


@pytest.mark.parametrize(("copy_count", "is_shared"), [(0, True), (150, False)])
def test_rows_without_an_id_may_match_as_often_as_the_tables_own_rows_do(
    tmp_path, copy_count, is_shared
):
    table = create_table(0, 6000)
    spec = read_table(tmp_path, table.take(np.r_[:6000, :copy_count])).spec
    matches = FilterMatches(100_000, 2000, 0.01)
    counter = create_shared_row_counter(spec)
    report = DataReport(job_id=1, row_counts=(100_000, 0), filter_matches=matches)
    counter.add_reports({"bank": report}, [])
    assert counter.is_table_shared(600) == is_shared


def test_table_from_one_small_member_is_shared():
    roster = [Enrollment(f"bank_{index}", index, (3000, 0)) for index in range(40)]
    reports = {item.name: DataReport(job_id=1, row_counts=(2000, 0)) for item in roster}
    reports["bank_0"] = replace(reports["bank_0"], findings=[replace(FINDING, fraud_count=1000)])
    counter = SharedRowCounter()
    counter.add_reports(reports, roster)
    assert counter.is_table_shared(1000)
