import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fedauc.api import JobSpec
from fedauc.client.jobs.report_inputs import ReportInputs
from fedauc.client.jobs.submission import read_job_holdout
from fedauc.training.holdout import chunks
from fedauc.training.holdout.parts import compute_report_mask, encode_table
from tests.client.jobs.holdout_verdicts import create_table
from tests.client.support import create_basis_model


@pytest.mark.parametrize("block_row_count", [70, 300, 1000, 10_000])
@pytest.mark.parametrize("shared_count", [0, 3, 7])
def test_inputs_from_chunks_equal_those_of_the_encoder(
    tmp_path, monkeypatch, shared_count, block_row_count
):
    def read_table(seed):
        table = create_table(seed)
        channels = [f"{text}{seed}" for text in table["channel"].to_pylist()]
        table = table.drop_columns("channel").append_column("channel", [channels])
        pq.write_table(table, path := tmp_path / f"{seed}.parquet")
        return read_job_holdout(JobSpec(holdout=str(path)), None)

    monkeypatch.setattr(chunks, "CHUNK_ROW_COUNT", 300)
    holdout, other_spec = read_table(0), read_table(1).spec
    features = holdout.spec.features[:shared_count] + other_spec.features[shared_count:]
    model = create_basis_model(replace(other_spec, features=features[::-1]))
    stream, is_report = encode_table(holdout, None), compute_report_mask(holdout, None, False)
    report_chunks = list(stream.chunks)[stream.reference_chunk_count :]

    inputs = ReportInputs(model, holdout, is_report, report_chunks)
    starts = range(0, is_report.sum(), block_row_count)
    blocks = [slice(start, start + block_row_count) for start in starts]
    parts = [inputs.complete_block(block, inputs.encode_block(block)) for block in blocks]
    expected = holdout.encode_rows(np.flatnonzero(is_report), model.feature_spec)
    np.testing.assert_array_equal(np.concatenate(parts), expected)
    encoded_width = sum(item.width for item in features[shared_count:])
    assert inputs.encode_block(blocks[0]).shape[1] == encoded_width
