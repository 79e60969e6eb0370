"""A working set selects single terms and pairs. See docs/design/wide-tables.md."""

import numpy as np
import pytest

from fedauc.data.encoding.rows import MemberRows
from fedauc.training.contract.settings import TrainingSettings
from testing.in_process import Consortium, run_rounds


def measure_auc(column_count):
    """The first three columns of a fraud row have a positive product."""
    generator = np.random.default_rng(0)

    def draw_classes(*row_counts):
        fraud, legitimate = (generator.standard_normal((n, column_count), "f4") for n in row_counts)
        fraud[:, 0] *= np.sign(fraud[:, :3].prod(axis=1))
        return fraud, legitimate

    members = [MemberRows(*draw_classes(1000, 2000), (1000, 2000)) for _ in range(6)]
    features, labels = np.vstack(draw_classes(2000, 6000)), np.arange(8000) < 2000
    consortium = Consortium(members, features, labels, None, tuple(range(column_count)))
    settings = TrainingSettings(rounds=20, boosting_rounds=0)
    *_, result = run_rounds(consortium, settings, evaluation_interval=99)
    return result.metrics.auc


WIDE_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no term is significant")


@pytest.mark.parametrize("column_count", [6, pytest.param(100, marks=WIDE_MARK)])
def test_network_learns_a_product_of_three_columns(column_count):
    assert measure_auc(column_count) > 0.7  # The best possible is 0.75.
