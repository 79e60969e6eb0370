"""Wrong results and needless reads of the search for changed labels."""

import numpy as np

from fedauc.member import lost_labels
from tests.known_issues.test_reading_and_export import expect_failure
from tests.member.support import ROW_COUNT, WindowBank
from tests.member.test_rewritten_labels import export_files, set_labels


@expect_failure("one expired fraud row starts a search, although a fault needs 13")
def test_window_is_not_read_again_for_one_expired_fraud_row(tmp_path, monkeypatch):
    searched_paths, count_matching_rows = [], lost_labels.count_matching_rows

    def record_search(partition, hashes):
        searched_paths.append(partition.path)
        return count_matching_rows(partition, hashes)

    monkeypatch.setattr(lost_labels, "count_matching_rows", record_search)
    bank = WindowBank(tmp_path, day_count=0)
    rows = set_labels(bank.draw_table(None, 7000, 0), np.arange(7000) == 0)
    for offset in 0, 100:
        parts = {f"part-{index}": rows.slice(offset + 600 * index, 600) for index in range(10)}
        export_files(bank, parts)
    assert len(searched_paths) <= 1


@expect_failure("one confirmed row of a small replaced file marks the merged file as relabelled")
def test_merged_case_files_with_one_confirmed_case_are_used(tmp_path):
    bank = WindowBank(tmp_path, day_count=0)
    days = {f"day-{day}": bank.draw_table(fraud_count=0) for day in range(3)}
    cases = bank.draw_table(None, 400, 400)
    earlier = set_labels(cases, np.arange(400) > 0)
    export_files(bank, days | {f"cases-{day}": earlier.slice(10 * day, 10) for day in range(40)})
    assert export_files(bank, days | {"merged": cases}) == 3 * ROW_COUNT + 400
