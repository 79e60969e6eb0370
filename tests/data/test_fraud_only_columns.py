import numpy as np
import pyarrow as pa
import pytest

from tests.data.test_model_file_lineage import create_file_spec


@pytest.mark.parametrize("legitimate_share", [0, 0.001, 0.05])
def test_sparse_monotonic_functions_make_no_key_public(tmp_path, legitimate_share):
    generator = np.random.default_rng(0)
    amounts = generator.lognormal(3.5, 1, 60_000).round(2)
    labels = generator.random(len(amounts)) < 0.008
    is_empty = generator.random(len(amounts)) >= np.where(labels, 0.5, legitimate_share)
    columns = {f"x{power}": pa.array(amounts**power, mask=is_empty) for power in range(2, 8)}
    columns |= {"amount": amounts, "hour": generator.integers(0, 24, len(amounts))}
    spec = create_file_spec(tmp_path, pa.table(columns | {"label": labels}))
    assert not any(item.keys for item in spec.split.tables[0].classes)
