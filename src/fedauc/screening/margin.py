"""The measured margins of docs/threat-model.md, for a job's report and for the tests."""

from typing import NamedTuple


class Margin(NamedTuple):
    """The AUC that 5% hostile members cost with at least `min_row_count` reference fraud rows."""

    min_row_count: int
    small_set: float  # Against a job in which they are honest.
    large_set: float  # Against a job without them.


MARGINS = Margin(4500, 0.009, 0.014), Margin(900, 0.012, 0.015), Margin(225, 0.019, 0.019)


def get_margin(reference_fraud_row_count: int) -> Margin | None:
    return next((item for item in MARGINS if reference_fraud_row_count >= item.min_row_count), None)


def describe_margin(reference_fraud_row_count: int, is_screening_enabled: bool) -> str:
    if not is_screening_enabled:
        return "No margin applies against hostile members, because screening is disabled."
    prefix = f"With {reference_fraud_row_count:,} reference fraud rows,"
    if margin := get_margin(reference_fraud_row_count):
        return (
            f"{prefix} the margin against 5% hostile members is {margin.large_set} AUC, relative "
            "to a job without those members. A table with a working set has a wider one."
        )
    return (
        f"{prefix} no margin applies against hostile members; that requires "
        f"{MARGINS[-1].min_row_count} or more."
    )
