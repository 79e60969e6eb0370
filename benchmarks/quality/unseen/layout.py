"""Writes a pooled table in the directory layout that `fedauc simulate` reads."""

from pathlib import Path

import pandas as pd


def write_consortium(
    output_directory: Path, training: pd.DataFrame, holdout: pd.DataFrame, member_column: str
) -> None:
    """Write one file per value of `member_column`, which is not a feature."""
    member_directory = output_directory / "members"
    member_directory.mkdir(parents=True)
    for member, rows in training.groupby(member_column):
        path = member_directory / f"member_{member:04}.parquet"
        rows.drop(columns=member_column).to_parquet(path, index=False)
    holdout.drop(columns=member_column).to_parquet(
        output_directory / "holdout.parquet", index=False
    )
    counts = training.groupby(member_column)["label"].sum()
    small_counts = counts[counts.between(1, 7)]
    print(
        f"{output_directory.name}: {len(counts)} members, {len(training)} rows, "
        f"{counts.sum()} positive; {len(small_counts)} members with 1-7 positive rows hold "
        f"{small_counts.sum() / counts.sum():.1%} of them; "
        f"held-out: {len(holdout)} rows, {holdout['label'].sum()} positive"
    )
