"""The measured margins of docs/threat-model.md, for a job's report."""

# The least count of reference fraud rows, and the AUC that hostile members cost with it.
MARGINS = (4500, 0.012), (900, 0.015), (225, 0.028)


def describe_margin(reference_fraud_row_count: int, is_screening_enabled: bool) -> str:
    if not is_screening_enabled:
        return "No margin applies against hostile members, because screening is disabled."
    prefix = f"With {reference_fraud_row_count:,} reference fraud rows,"
    for min_row_count, margin in MARGINS:
        if reference_fraud_row_count >= min_row_count:
            return (
                f"{prefix} the margin against 5% hostile members is {margin} AUC, relative to a "
                "job without those members."
            )
    return (
        f"{prefix} no margin applies against hostile members; that requires {MARGINS[-1][0]} "
        "or more."
    )
