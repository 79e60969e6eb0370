"""The split of a model that stored none. Coordinators use this, so it needs no PyArrow."""

from fedauc.data.features.spec import FeatureSpec
from fedauc.data.features.split import Split, SplitRule


def get_split(spec: FeatureSpec, split_column: str | None, reference_fraction: float) -> Split:
    """fedauc 0.2 stored no split, so the given settings are assumed. 0.1 had no reference rows."""
    if spec.split or spec.statistics is None:
        return spec.split or Split()
    constant = tuple(name for name, reason in spec.ignored_columns.items() if reason == "constant")
    columns = tuple(spec.column_names)
    return Split((SplitRule(columns, split_column, reference_fraction, constant_columns=constant),))
