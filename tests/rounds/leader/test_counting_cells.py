from fedauc.trees.columns import count_codes, list_feature_inputs
from tests.rounds.counting_job import CountingJob
from tests.training.regional_merchants import create_counting_consortium


def test_job_whose_network_has_no_signal_counts_each_code_in_its_own_cell(tmp_path, monkeypatch):
    monkeypatch.setattr("fedauc.trees.count_tables.MIN_CELL_COUNT", 1000)
    consortium = create_counting_consortium(tmp_path)
    snapshot = CountingJob(consortium, monkeypatch).system.list_records()[-1].snapshot
    assert snapshot.sum_subject == "fold 0"
    assert snapshot.gradient_length > count_codes(list_feature_inputs(consortium.spec)[-1])
