import numpy as np
import pytest

from fedauc.training.contract.interface import TrainingError
from fedauc.training.holdout.chunks import Part, decode_part
from fedauc.training.holdout.parts import LabelledRows, encode_holdout, split_holdout

HASHES = np.random.PCG64(0).random_raw(4000)


def create_table(identifiers):
    """A row's only feature is its identifier, which also determines its hash and label."""
    return LabelledRows(
        identifiers[:, None].astype(np.float32), identifiers % 10 == 0, HASHES[identifiers]
    )


def list_parts(*arguments):
    chunks = encode_holdout(*split_holdout(*arguments)).chunks
    return {part: set(np.concatenate(decode_part(chunks, part, 1)).ravel()) for part in Part}


def test_row_is_in_the_same_single_part_of_every_table():
    parts = list_parts(create_table(np.arange(4000)), None)
    assert sum(map(len, parts.values())) == 4000
    assert len(parts[Part.REPORT]) == pytest.approx(2000, rel=0.05)
    copies = np.random.default_rng(0).integers(4000, size=3000)
    for part, identifiers in list_parts(create_table(copies), None).items():
        assert identifiers <= parts[part]


def test_separate_reference_table_leaves_the_report_whole_and_shares_no_row_with_it():
    parts = list_parts(create_table(np.arange(2000)), None, create_table(np.arange(1500, 4000)))
    assert parts[Part.REPORT] == set(range(2000))
    assert parts[Part.STEP] | parts[Part.VALIDATION] == set(range(2000, 4000))


def test_reference_table_that_repeats_the_held_out_table_is_refused():
    with pytest.raises(TrainingError, match="every row of `reference`"):
        split_holdout(create_table(np.arange(99)), None, create_table(np.arange(99)))


def test_report_keeps_both_classes_of_a_table_with_one_fraud_row():
    for start in range(0, 100, 10):
        report, _ = split_holdout(create_table(np.arange(start, start + 10)), None)
        assert set(report.labels) == {False, True}
