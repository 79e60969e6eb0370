"""The measured margins of docs/design/threat-model.md, for a job's report and for the tests."""

from typing import NamedTuple


class Margin(NamedTuple):
    """The AUC that 5% hostile members cost with at least `min_row_count` reference fraud rows."""

    min_row_count: int
    small_set: float  # Against a job in which they are honest.
    large_set: float  # Against a job without them.


RECALL_SHARE = 0.4  # The margin of the recall at 0.1% false positives, for a small set.
MARGINS = Margin(4500, 0.009, 0.014), Margin(900, 0.012, 0.015), Margin(225, 0.019, 0.019)
WORKING_SET_MARGINS = (Margin(4500, 0.009, 0.016),)


def get_margin(reference_fraud_row_count: int, has_working_set: bool = False) -> Margin | None:
    margins = WORKING_SET_MARGINS if has_working_set else MARGINS
    return next((item for item in margins if reference_fraud_row_count >= item.min_row_count), None)
