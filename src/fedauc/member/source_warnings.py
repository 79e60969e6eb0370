"""Explains why a member with valid files contributes fewer rows than its owner expects."""


def list_source_warnings(row_counts: tuple[int, int], min_class_rows: int) -> list[str]:
    warnings = [
        f"{count} {name} rows are fewer than min_class_rows={min_class_rows}, "
        "so this member withholds both classes and sends empty updates"
        for name, count in zip(("fraud", "legitimate"), row_counts, strict=True)
        if 0 < count < min_class_rows
    ]
    if not any(row_counts):
        warnings.append("the files hold no rows, so this member sends empty updates")
    return warnings
