import numpy as np
import pytest

from fedauc.data.features.hash_filter import create_hash_filter
from fedauc.protocol.data_report import DataReport, FilterMatches
from fedauc.rounds.state.shared_rows import SharedRowCounter


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="chance matches vary by as much")
def test_report_that_shares_a_tenth_of_its_rows_with_a_million_is_found():
    hashes = np.random.default_rng(0).integers(0, 2**64, 1_002_000, np.uint64)
    report_filter = create_hash_filter(hashes[:2000])
    is_match = report_filter.match_hashes(hashes[1800:])
    rate = report_filter.compute_false_match_rate()
    matches = FilterMatches(len(is_match), int(is_match.sum()), rate)
    counter = SharedRowCounter()
    report = DataReport(job_id=1, row_counts=(len(is_match), 0), filter_matches=matches)
    counter.add_reports({"bank": report}, [])
    assert counter.is_table_shared(2000)
