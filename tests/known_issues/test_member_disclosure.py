"""What a replica, an operator or a model's holder can learn about one member's data."""

from functools import partial

import numpy as np
import pytest

from fedauc.masking.codec import UpdateCodec
from fedauc.masking.streams import KEY_BYTES, KeyPair, MaskStream
from fedauc.training.contract.masked_payload import Masker, admit_leader_payload
from fedauc.training.contract.settings import TrainingSettings
from testing.category_tables import create_shop_table
from testing.in_process import run_rounds
from testing.window_bank import WindowBank
from tests.data.support import fit_holdout
from tests.training.support import UPDATE, create_consortium

expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@expect_failure(reason="a waiting round opens a class whichever holders are missing")
def test_opened_sum_is_not_one_members_gradient_while_the_other_holder_is_down():
    consortium = create_consortium([(600, 200), (150, 200)] + [(0, 200)] * 4)
    results = run_rounds(consortium, TrainingSettings(rounds=4), outages={1: range(4)})
    assert max(item.trace.opened.aggregate.coefficients[0, 0] for item in results) <= 0.9


@expect_failure(reason="each job's findings show whether a value exceeds the range")
def test_findings_for_varied_ranges_do_not_reveal_a_members_largest_value(tmp_path):
    bank, low, high = WindowBank(tmp_path, day_count=2), 0, 2**16
    bank.add_day(lambda columns: {"amount": np.r_[43_210.5, columns["amount"][1:]]})
    for _ in range(16):
        middle = (low + high) / 2
        bank.fit_spec(ranges={"amount": (0, middle)})
        low, high = (middle, high) if "unreadable" in bank.run_job() else (low, middle)
    assert high != pytest.approx(43_210.5, abs=1)


@expect_failure(reason="frequent customers have the row counts of merchants")
def test_customers_with_ten_rows_under_an_unknown_name_get_no_weights(tmp_path):
    table = create_shop_table([f"Person {index % 300}" for index in range(3000)])
    table = table.append_column("kunde", table["merchant"])
    features = fit_holdout(tmp_path, table).spec.features
    assert "kunde" not in [item.column for item in features if getattr(item, "bucket_count", 0)]


@expect_failure(reason="the masks hide an update from each holder, but not from both")
def test_leader_with_the_helpers_secret_cannot_read_an_update():
    draw_secret = np.random.default_rng(0).bytes
    helper_keys, codec = KeyPair(draw_secret(KEY_BYTES)), UpdateCodec(3, (10.0, 10.0))
    masker = Masker(helper_keys.public_key, 0, draw_secret)
    data = masker.mask_for_leader(UPDATE, 0, codec.gradient_norms)
    payload = admit_leader_payload(data, 0, codec.encoded_length, helper_keys.public_key)
    stream = MaskStream(helper_keys.derive_mask_key(payload.header[-KEY_BYTES:], 0))
    values = payload.share.get_gradient(0) - stream.expand_gradient_mask(0, 0, codec.encoded_length)
    expected = UPDATE.encode_gradients(codec, 0)[0]
    assert values.view(np.int32) != pytest.approx(expected, abs=1)
