"""Estimates the quantiles that fedauc 0.2 did not store.

See journal/bugs/deployment/old-model-statistics.md.
"""

from statistics import NormalDist

import numpy as np
from msgspec.structs import replace

from fedauc.data.features.column_statistics import QUANTILE_COUNT, TableStatistics, encode_values
from fedauc.data.features.spec import FeatureSpec, NumericFeature, normalize_column_name
from fedauc.data.fitting.profiling import QUANTILE_LEVELS

_NORMAL_SCORES = np.array(list(map(NormalDist().inv_cdf, QUANTILE_LEVELS)))
# If these quantiles enclose the median, an unchanged column's distance is below `GROSS_SHARE`.
_CENTRAL_INDEXES = [QUANTILE_COUNT // 2 - 2, QUANTILE_COUNT // 2 + 1]


def complete_statistics(spec: FeatureSpec) -> TableStatistics | None:
    """A fitted knot's output is the normal score of its rank. A declared one's may be anything."""
    if spec.statistics is None:
        return None
    columns = dict(spec.statistics.columns)
    for feature in spec.features:
        column = columns.get(key := normalize_column_name(feature.column))
        if not isinstance(feature, NumericFeature) or column is None or column.quantiles:
            continue
        indexes = np.abs(np.subtract.outer(_NORMAL_SCORES, feature.outputs)).argmin(axis=1)
        quantiles = np.sort(feature.get_knots()[indexes]).astype(np.float32)
        low, high = quantiles[_CENTRAL_INDEXES].tolist()
        if isinstance(median := column.typical_value, float) and low <= median <= high:
            columns[key] = replace(column, quantiles=encode_values(quantiles))
    return replace(spec.statistics, columns=columns)
