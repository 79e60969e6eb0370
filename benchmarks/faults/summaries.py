"""The JSON line and the exit status with which a check of a distributed run ends."""

import json
from typing import NoReturn

import typer

MAX_LISTED_VIOLATIONS = 10


def summarize_violations(violations: list[str]) -> dict[str, object]:
    return {
        "violation_count": len(violations),
        "first_violations": violations[:MAX_LISTED_VIOLATIONS],
    }


def exit_with_summary(summary: dict[str, object]) -> NoReturn:
    """`summary` includes the result of `summarize_violations`."""
    print(json.dumps(summary))
    raise typer.Exit(bool(summary["violation_count"]))
