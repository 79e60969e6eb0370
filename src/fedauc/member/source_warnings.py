"""Explains why a member with valid files contributes fewer rows than its owner expects."""

from fedauc.data.sources import describe_skipped_files, list_source_files


def list_source_warnings(
    source: str, row_counts: tuple[int, int], min_class_rows: int
) -> list[str]:
    warnings = [
        f"{count} {name} rows are fewer than min_class_rows={min_class_rows}, "
        "so this member withholds both classes and sends empty updates"
        for name, count in zip(("fraud", "legitimate"), row_counts, strict=True)
        if 0 < count < min_class_rows
    ]
    if not any(row_counts):
        warnings.append("the files hold no rows, so this member sends empty updates")
    if paths := list_source_files(source).skipped_paths:
        warnings.append(describe_skipped_files(paths))
    return warnings
