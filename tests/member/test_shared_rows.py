"""A member reports its matches of the report filter, and whether chance explains them."""

import numpy as np
import pyarrow as pa
import pytest

from fedauc.deployment.config import MemberConfig, ReplicaAddress
from fedauc.member.data_loader import DataLoader
from fedauc.protocol.data_report import (
    LABEL_RATE,
    MAX_FINDING_COUNT,
    SHARED_ROWS,
    DataFinding,
    select_reported_findings,
)
from testing.card_tables import ID_COLUMN
from testing.split_tables import create_table, read_table, renumber_rows, set_column, write_table


def create_report(directory, spec, table, fraud_limit):
    write_table(directory / "rows.parquet", table)
    replicas = [ReplicaAddress("127.0.0.1", 1, 2, 3)]
    config = MemberConfig(
        directory=directory, cluster_id="", replicas=replicas, data="rows.parquet"
    )
    loader = DataLoader(config)
    return loader.register_rows(loader.load_rows(1, "label", spec, (fraud_limit, 1000), 0))


def create_fraud_rows(seed, row_count):
    table = renumber_rows(create_table(seed, row_count), (seed + 1) * 10**7)
    return set_column(table, "label", np.ones(row_count, np.bool_))


@pytest.mark.parametrize("is_shared", [False, True])
def test_large_member_reports_a_table_that_samples_one_percent_of_its_rows(tmp_path, is_shared):
    table = create_table(0, 3000)
    spec = read_table(tmp_path, table, id_column=ID_COLUMN).spec
    rows = pa.concat_tables([create_fraud_rows(1, 60_000), *[table] * is_shared])
    findings = create_report(tmp_path, spec, rows, 10**5).findings
    counts = [item.fraud_count for item in findings if item.kind == SHARED_ROWS]
    assert counts == [pytest.approx(300, abs=100)] * is_shared


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("split_column", [None, "card_id"])
def test_false_match_rate_is_that_of_the_members_sample(tmp_path, seed, split_column):
    table = create_table(seed, 1000)
    spec = read_table(tmp_path, table, id_column=ID_COLUMN, split_column=split_column).spec
    sample_size = 10_000 * (seed + 1)
    matches = create_report(
        tmp_path, spec, create_fraud_rows(seed, 60_000), sample_size
    ).filter_matches
    expected_count = matches.row_count * matches.false_match_rate
    assert matches.row_count == sample_size
    assert abs(matches.match_count - expected_count) <= 3.5 * expected_count**0.5


@pytest.mark.parametrize("seed", range(5))
def test_report_keeps_the_findings_on_which_the_leader_decides(seed):
    required = [DataFinding(kind=kind, text="") for kind in (LABEL_RATE, SHARED_ROWS)]
    required += [DataFinding(kind="scale", text=str(index), direction=1) for index in range(20)]
    findings = required + [DataFinding(kind="consent", text=str(index)) for index in range(60)]
    np.random.default_rng(seed).shuffle(findings)
    selected = select_reported_findings(findings)
    assert len(selected) == MAX_FINDING_COUNT and set(required) <= set(selected)
    assert selected == sorted(selected, key=findings.index)
