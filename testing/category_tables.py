"""Tables with rare text values, and the features that earlier releases fitted on them."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from fedauc.algorithms.factory import transfer_weights
from fedauc.client.model_file import TrainedModel
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.features.value_matching import KeyRules, ValueMatcher
from fedauc.data.holdout.reading import read_holdout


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


def start_warm(
    directory: Path, parent: TrainedModel, table: pa.Table, **settings: Any
) -> TrainedModel:
    """Return the initial model of a warm start from `parent` on `table`."""
    pq.write_table(table, path := directory / "next.parquet")
    old_spec = parent.feature_spec
    spec = read_holdout(path, "label", FeatureSettings(**settings), parent_spec=old_spec).spec
    weights = transfer_weights(parent.model_settings, old_spec, spec, parent.weights)
    return replace(parent, feature_spec=spec, weights=weights)


def remove_long_hashes(model: TrainedModel) -> TrainedModel:
    """Return the model as release 0.5.0 reads it. All its features must be categorical."""
    features = tuple(replace(f, has_long_hashes=False) for f in model.feature_spec.features)
    return replace(model, feature_spec=replace(model.feature_spec, features=features))
