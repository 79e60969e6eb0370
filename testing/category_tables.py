"""Tables with rare text values, and the features that earlier releases fitted on them."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from fedauc.data.features.value_matching import KeyRules, ValueMatcher


def list_shops(shop_count: int) -> list[str]:
    """Return the cells of `shop_count` rare values and a frequent one."""
    return [f"Shop {index}" for index in range(shop_count)] * 6 + ["Mall"] * 1000


def create_shop_table(names: Sequence[str]) -> pa.Table:
    indexes = np.arange(len(names))
    return pa.table({"amount": indexes % 50 / 3, "merchant": names, "label": indexes % 7 == 0})


def compute_digests(texts: Sequence[str], bit_count: int) -> tuple[int, ...]:
    """Return the values that release 0.3 stored in place of rare `texts`."""
    hash_text, modulus = ValueMatcher((), 0, KeyRules(False, False)).hash_text, 1 << bit_count
    return tuple(modulus + hash_text(text) % modulus for text in texts)
