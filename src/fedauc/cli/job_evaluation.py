"""Prints the result of `fedauc job evaluate`."""

from fedauc.algorithms.thresholds import ALERT_RATE
from fedauc.cli.options import print_table
from fedauc.cli.progress import MAX_LISTED_MEMBERS
from fedauc.errors import escape_text
from fedauc.evaluation.refinement import MAX_AUC_ERROR
from fedauc.evaluation.result import EvaluationResult, Figures


def print_evaluation(result: EvaluationResult) -> None:
    print(
        f"job {result.job_id} evaluated version {result.version} of model {result.model_name} on "
        f"{result.fraud_row_count:,} fraud and {result.legitimate_row_count:,} legitimate rows of "
        f"{result.member_count} of {len(result.members)} members\n"
        f"AUC {result.auc:.4f}  recall {result.recall_at_0_1_percent:.3f} at 0.1% false positives "
        f"and {result.recall_at_1_percent:.3f} at 1%"
    )
    if (error := result.max_auc_error or 0) > MAX_AUC_ERROR:
        print(f"rows in one bin count as ties, which changes the AUC by at most {error:.4f}")
    if drift := result.drift:
        print(
            f"score drift since job {drift.job_id} (version {drift.version}): population "
            f"stability index {drift.population_stability_index:.4f}"
        )
    _print_thresholds(result)
    if result.segments:
        names = [
            f"{result.settings.segment_column}",
            "fraud",
            "legitimate",
            "AUC",
            "recall at 0.1%",
        ]
        rows = [[value, *_list_cells(figures)] for value, figures in result.segments.items()]
        print()
        print_table([*names, "threshold's recall", "threshold's false positives"], rows)
    others = [member for member in result.members if member.status != "counted" or member.detail]
    print()
    for member in others[:MAX_LISTED_MEMBERS]:
        print(escape_text(f"{member.name}: {member.detail or 'did not answer'}"))
    if len(others) > MAX_LISTED_MEMBERS:
        print(f"--json lists {len(others) - MAX_LISTED_MEMBERS} more such members")
    print(result.margin)


def _print_thresholds(result: EvaluationResult) -> None:
    column = result.settings.weight_column
    names = ["threshold for", "false positives", "alert rate", "recall", f"recall by {column}"]
    rows: list[list[object]] = [
        [
            f"{100 * item.stated_false_positive_rate:g}%",
            _format_value(item.false_positive_rate, ".3%"),
            _format_value(item.alert_rate, ".3%"),
            _format_value(item.recall, ".3f"),
            _format_value(item.weighted_recall, ".3f"),
        ]
        for item in result.thresholds
    ]
    column_count = len(names) - (column is None)
    print()
    print_table(names[:column_count], [row[:column_count] for row in rows])


def _list_cells(figures: Figures) -> list[object]:
    alerts = (item for item in figures.thresholds if item.stated_false_positive_rate == ALERT_RATE)
    alert = next(alerts, None)
    return [
        _format_value(figures.fraud_row_count, ","),
        _format_value(figures.legitimate_row_count, ","),
        _format_value(figures.auc, ".4f"),
        _format_value(figures.recall_at_0_1_percent, ".3f"),
        _format_value(alert.recall, ".3f") if alert else "",
        _format_value(alert.false_positive_rate, ".3%") if alert else "",
    ]


def _format_value(value: float | None, format_spec: str) -> str:
    return "withheld" if value is None else format(value, format_spec)
