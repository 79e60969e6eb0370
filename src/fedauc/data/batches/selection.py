"""The columns that a caller reads from a table."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass

from fedauc.data.features.spec import FeatureSpec, NumericFeature


@dataclass(frozen=True)
class Selection:
    """Each collection holds members of `columns`."""

    columns: Sequence[str]
    number_columns: Collection[str] = ()  # Only these determine a CSV file's decimal mark.
    optional_columns: Collection[str] = ()  # Null in a file that lacks them.
    copied_columns: Collection[str] = ()  # These keep the file's type, or its text.
    # Set if every row's `number_columns` will be converted: the CSV parser then does it, faster.
    converts_all_rows: bool = False
    withheld_columns: Collection[str] = ()  # Null, even in a file that has them.
    requires_labels: bool = False  # A total row then fails for its label, and needs no search.


def select_features(
    spec: FeatureSpec,
    other_columns: Sequence[str] = (),
    copied_columns: Sequence[str] = (),
    converts_all_rows: bool = False,
) -> Selection:
    return Selection(
        list(dict.fromkeys([*other_columns, *spec.column_names, *copied_columns])),
        {feature.column for feature in spec.features if isinstance(feature, NumericFeature)},
        spec.optional_columns,
        copied_columns,
        converts_all_rows,
    )
