"""`fedauc synth`."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

DEFAULT_DAY_COUNT = 8


class Preset(StrEnum):
    MIXED = "mixed"
    REGIONAL = "regional"
    CARDS = "cards"
    CARD_WINDOW = "card_window"
    INSTANT_SCAMS = "instant_scams"
    BANK_PILOT = "bank_pilot"
    MERCHANT_ATTACKS = "merchant_attacks"


def write_synthetic_data(
    data_directory: Annotated[Path, typer.Argument(metavar="DATA_DIR", file_okay=False)],
    preset: Annotated[
        Preset,
        typer.Option(
            help="`regional` adds categorical columns that identify members. `cards` writes one "
            "directory per day, with merchants, drift, late labels and changing members. "
            "The presets after it have weeks of payments, and a test table."
        ),
    ] = Preset.MIXED,
    members: Annotated[
        int | None, typer.Option(help="Number of members. Default: the preset's; 300 for `mixed`.")
    ] = None,
    rows: Annotated[
        int | None,
        typer.Option(
            help="Rows over all members; 100 bytes each. Default: the preset's; 40,000,000 for "
            "`mixed`."
        ),
    ] = None,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    fraud_rate: Annotated[
        float | None,
        typer.Option(
            help="Share of the rows that are fraud. Default: the preset's; 0.001 for `mixed`."
        ),
    ] = None,
    days: Annotated[
        int | None, typer.Option(help=f"Days of the `cards` preset. Default: {DEFAULT_DAY_COUNT}.")
    ] = None,
) -> None:
    """Write a synthetic consortium: each member's Parquet files and a held-out table."""
    from dataclasses import replace

    from fedauc.data.synthetic.days import HOLDOUT_ROW_COUNTS, write_days
    from fedauc.data.synthetic.window.writing import (
        WINDOW_PRESETS,
        create_default_settings,
        write_window,
    )
    from fedauc.data.synthetic.writing import SyntheticSettings, write_consortium

    is_window = preset in WINDOW_PRESETS
    defaults = create_default_settings(preset.value) if is_window else SyntheticSettings()
    members = defaults.member_count if members is None else members
    rows = defaults.row_count if rows is None else rows
    fraud_rate = defaults.fraud_rate if fraud_rate is None else fraud_rate
    settings = SyntheticSettings(
        preset=preset.value, member_count=members, row_count=rows, seed=seed, fraud_rate=fraud_rate
    )
    if preset is Preset.CARDS:
        day_count = DEFAULT_DAY_COUNT if days is None else days
        settings = replace(settings, holdout_row_counts=HOLDOUT_ROW_COUNTS)
        write_days(data_directory, settings, day_count)
        print(f"Wrote {day_count} data directories of about {rows:,} rows to {data_directory}")
        return
    if days is not None:
        raise typer.BadParameter("requires --preset cards", param_hint="--days")
    write_tables = write_window if is_window else write_consortium
    write_tables(data_directory, settings)
    print(f"Wrote {rows:,} rows of {members:,} members and the held-out table to {data_directory}")
