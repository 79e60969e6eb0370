"""`fedauc evaluate` and `fedauc compare`."""

import logging
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli.csv_option import CsvOptions, parse_csv_options
from fedauc.cli.model_options import AllowedModules, AmountColumn
from fedauc.cli.options import JsonOutput, ModelName, open_cluster, print_json, print_table
from fedauc.errors import FedaucError
from fedauc.pki.identity import DEFAULT_MODEL

if TYPE_CHECKING:
    from fedauc.client.model_file import TrainedModel
    from fedauc.client.scoring.evaluation import Comparison, Evaluation, ThresholdOutcome
    from fedauc.member.trained_rows import TrainedRowNotes

ModelArgument = Annotated[
    str, typer.Argument(metavar="MODEL", help="A safetensors file or a version number.")
]
TableArgument = Annotated[
    str, typer.Argument(help="Labelled rows: a file, directory, glob or URL.")
]
LabelColumn = Annotated[str | None, typer.Option(help="The label column. Default: the model's.")]
OptionalOperator = Annotated[
    Path | None,
    typer.Option(envvar="FEDAUC_OPERATOR", help="The operator directory, for a version number."),
]
AllRows = Annotated[bool, typer.Option("--all-rows", help="Print only the result for all rows.")]
MAX_PRINTED_RATE = 0.05
MEMBER_ROWS_WARNING = (
    "warning: members train on their own files whatever the split rule selects, so each result is "
    "optimistic if a member's file held these rows during the training; use later rows"
)
RESERVED_ROWS_WARNING = "warning: the result for all rows is optimistic if members trained on them"


def show_evaluation(
    model: ModelArgument,
    table: TableArgument,
    label: LabelColumn = None,
    operator: OptionalOperator = None,
    model_name: ModelName = DEFAULT_MODEL,
    allow_module: AllowedModules = None,
    csv: CsvOptions = None,
    all_rows: AllRows = False,
    by: Annotated[str | None, typer.Option(help="Add a result per value of this column.")] = None,
    weight_column: Annotated[
        str | None, typer.Option(help="Add the recall weighted by this column, such as the amount.")
    ] = None,
    amount_column: AmountColumn = None,
    fraud_rate: Annotated[
        float | None, typer.Option(help="With --amount-column: the traffic's share of fraud.")
    ] = None,
    json_output: JsonOutput = False,
) -> None:
    """Measure a model and its alert thresholds on the rows of TABLE."""
    from fedauc.client.scoring.evaluation import evaluate_model
    from fedauc.client.scoring.expected_loss import ExpectedLoss

    logging.basicConfig(format="warning: %(message)s")
    evaluation = evaluate_model(
        trained_model := _resolve_model(model, operator, model_name),
        table,
        allow_module or (),
        label=label,
        all_rows=all_rows,
        csv=parse_csv_options(csv),
        by=by,
        weight_column=weight_column,
        amount_column=amount_column,
        fraud_rate=fraud_rate,
        may_fork=True,
        notes=find_notes([model]),
    )
    if json_output:
        print_json(evaluation)
        return
    for result in filter(None, [evaluation.all_rows, evaluation]):
        _print_metrics({"model": result}, is_untrained=bool(result.all_rows))
        _print_thresholds(result.thresholds, "score", amount_column or weight_column)
        _print_thresholds(result.loss_thresholds, "expected loss", amount_column)
        _print_segments(result, by, amount_column or weight_column)
        print()
    if amount_column and not ExpectedLoss(trained_model, amount_column, fraud_rate).thresholds:
        print(
            "warning: the thresholds by expected loss are fitted to these rows; see `fedauc adapt`"
        )
    _print_limits("" if evaluation.all_rows else evaluation.note, [trained_model])


def _print_thresholds(
    outcomes: "list[ThresholdOutcome]", name: str, weight_column: str | None
) -> None:
    rows: list[list[object]] = [
        [
            f"{100 * outcome.stated_false_positive_rate:g}%",
            f"{outcome.score:.4f}",
            *_format_outcome(outcome, weight_column),
        ]
        for outcome in outcomes
        if outcome.stated_false_positive_rate <= MAX_PRINTED_RATE
    ]
    if rows:
        print()
        names = ["threshold for", f"{name} above", "false positives here", "recall here"]
        print_table(names + [f"by {weight_column}"] * bool(weight_column), rows)


def _print_segments(evaluation: "Evaluation", by: str | None, weight_column: str | None) -> None:
    """Each segment gets the threshold for ALERT_RATE, or else the lowest rate above it."""
    from fedauc.algorithms.thresholds import ALERT_RATE

    if not (by and evaluation.segments):
        return
    rates = [outcome.stated_false_positive_rate for outcome in evaluation.thresholds]
    indexes = [index for index, rate in enumerate(rates) if rate >= ALERT_RATE][:1]
    rows: list[list[object]] = [
        [
            value or "(empty)",
            f"{item.fraud_row_count:,}",
            f"{item.legitimate_row_count:,}",
            f"{item.auc.value:.4f}" if item.auc else "-",
            *(cell for i in indexes for cell in _format_outcome(item.thresholds[i], weight_column)),
        ]
        for value, item in evaluation.segments.items()
    ]
    names = [by, "fraud", "legitimate", "AUC"]
    print()
    if indexes:
        print(f"At the threshold for {100 * rates[indexes[0]]:g}% false positives:")
        names += ["false positives", "recall", *[f"by {weight_column}"] * bool(weight_column)]
    print_table(names, rows)


def _format_outcome(outcome: "ThresholdOutcome", weight_column: str | None) -> list[str]:
    values = [(outcome.false_positive_rate, ".3%"), (outcome.recall, ".3f")]
    values += [(outcome.weighted_recall, ".3f")] * bool(weight_column)
    return ["-" if value is None else format(value, style) for value, style in values]


def show_comparison(
    first: ModelArgument,
    second: ModelArgument,
    table: TableArgument,
    label: LabelColumn = None,
    operator: OptionalOperator = None,
    model_name: ModelName = DEFAULT_MODEL,
    allow_module: AllowedModules = None,
    csv: CsvOptions = None,
    all_rows: AllRows = False,
    json_output: JsonOutput = False,
) -> None:
    """Compare two models on the same rows, with a paired confidence interval.

    One MODEL may be column:NAME, a column of TABLE with your own scores, higher for fraud.
    """
    from fedauc.client.scoring.evaluation import SCORE_COLUMN, compare_models

    logging.basicConfig(format="warning: %(message)s")
    first_model, second_model = (
        name if SCORE_COLUMN.fullmatch(name) else _resolve_model(name, operator, model_name)
        for name in (first, second)
    )
    comparison = compare_models(
        first_model,
        second_model,
        table,
        allow_module or (),
        label=label,
        all_rows=all_rows,
        csv=parse_csv_options(csv),
        may_fork=True,
        notes=find_notes([first, second]),
    )
    if json_output:
        print_json(comparison)
        return
    for result in filter(None, [comparison.all_rows, comparison]):
        _print_metrics({"first": result.first, "second": result.second}, bool(result.all_rows))
        _print_difference(result)
        print()
    _print_limits("" if comparison.all_rows else comparison.first.note, [first_model, second_model])


def _print_difference(comparison: "Comparison") -> None:
    difference, better = comparison.auc_difference, comparison.better_model
    print(
        f"\nAUC of the second minus the first: {difference.value:+.4f} "
        f"(95% interval {difference.low:+.4f} to {difference.high:+.4f})"
    )
    print(f"The {better} model is better." if better else "The table shows no clear difference.")


def _resolve_model(name: str, operator: Path | None, model_name: str) -> "TrainedModel":
    from fedauc.client.model_file import load_model

    if not name.isdecimal():
        return load_model(name)
    if operator is None:
        raise FedaucError(f"version {name} requires --operator; for a file, write ./{name}")
    with open_cluster(operator) as cluster:
        return cluster.get_model(int(name), model_name)


def find_notes(names: list[str]) -> "TrainedRowNotes | None":
    """Return those beside the first model file that is in a member's directory."""
    from fedauc.member.trained_rows import TRAINED_DIRECTORY, TrainedRowNotes

    paths = (Path(name) for name in names if not name.isdecimal() and Path(name).is_file())
    directories = (path.resolve().parent for path in paths)
    return next((TrainedRowNotes(x) for x in directories if (x / TRAINED_DIRECTORY).is_dir()), None)


def _print_limits(selection_error: str, models: "list[TrainedModel | str]") -> None:
    if selection_error:
        print(f"Rows that the split rule never trains on: no result, because {selection_error}")
    has_reserved_rows = all(isinstance(m, str) or m.feature_spec.member_rule for m in models)
    print(RESERVED_ROWS_WARNING if has_reserved_rows else MEMBER_ROWS_WARNING)
    reports = [m.adaptation.report for m in models if not isinstance(m, str) and m.adaptation]
    if days := [report.last_day for report in reports if report.last_day]:
        print(f"warning: any row up to {max(days)} may have trained the adaptation")


def _print_metrics(evaluations: dict[str, "Evaluation"], is_untrained: bool) -> None:
    first = next(iter(evaluations.values()))
    title = "Rows that the split rule never trains on" if is_untrained else "All rows"
    if first.member_row_count:
        title = f"Without the {first.member_row_count:,} rows that this member has trained on"
    print(
        f"{title}: "
        f"{first.fraud_row_count:,} fraud and {first.legitimate_row_count:,} legitimate rows"
    )
    if first.merged_row_count and not is_untrained:
        print(f"{first.merged_row_count:,} more rows repeat the ID of one of these")
    if is_untrained:
        print(
            "; ".join(filter(None, [f"{first.excluded_row_count:,} rows are left out", first.note]))
        )
    rows: list[list[object]] = [
        [
            name,
            "column" if evaluation.version is None else evaluation.version,
            f"{auc.value:.4f}",
            f"{auc.low:.4f}-{auc.high:.4f}",
            f"{metrics.recall_at_0_1_percent:.3f}",
            f"{metrics.recall_at_1_percent:.3f}",
        ]
        for name, evaluation in evaluations.items()
        if (auc := evaluation.auc) and (metrics := evaluation.metrics)
    ]
    if rows:
        print_table(["", "version", "AUC", "95% interval", "recall at 0.1%", "at 1%"], rows)
    else:
        print("AUC is not defined without rows of both classes")
