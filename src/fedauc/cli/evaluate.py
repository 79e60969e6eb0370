"""`fedauc evaluate` and `fedauc compare`."""

import logging
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli.csv_option import CsvOptions, parse_csv_options
from fedauc.cli.model_options import AllowedModules
from fedauc.cli.options import JsonOutput, ModelName, open_cluster, print_json, print_table
from fedauc.errors import FedaucError
from fedauc.pki.identity import DEFAULT_MODEL

if TYPE_CHECKING:
    from fedauc.client.evaluation import Comparison, Evaluation
    from fedauc.client.model_file import TrainedModel

ModelArgument = Annotated[
    str, typer.Argument(metavar="MODEL", help="A safetensors file or a version number.")
]
TableArgument = Annotated[Path, typer.Argument(help="Labelled rows: a file, directory or glob.")]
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


def show_evaluation(
    model: ModelArgument,
    table: TableArgument,
    label: LabelColumn = None,
    operator: OptionalOperator = None,
    model_name: ModelName = DEFAULT_MODEL,
    allow_module: AllowedModules = None,
    csv: CsvOptions = None,
    all_rows: AllRows = False,
    json_output: JsonOutput = False,
) -> None:
    """Measure a model and its alert thresholds on the rows of TABLE."""
    from fedauc.client.evaluation import evaluate_model

    logging.basicConfig(format="warning: %(message)s")
    evaluation = evaluate_model(
        _resolve_model(model, operator, model_name),
        table,
        allow_module or (),
        label=label,
        all_rows=all_rows,
        csv=parse_csv_options(csv),
    )
    if json_output:
        print_json(evaluation)
        return
    for result in filter(None, [evaluation.all_rows, evaluation]):
        _print_metrics({"model": result}, is_untrained=bool(result.all_rows))
        _print_thresholds(result)
        print()
    _print_limits("" if evaluation.all_rows else evaluation.note)


def _print_thresholds(evaluation: "Evaluation") -> None:
    rows: list[list[object]] = [
        [
            f"{100 * outcome.stated_false_positive_rate:g}%",
            f"{outcome.score:.4f}",
            "-" if outcome.false_positive_rate is None else f"{outcome.false_positive_rate:.3%}",
            "-" if outcome.recall is None else f"{outcome.recall:.3f}",
        ]
        for outcome in evaluation.thresholds
        if outcome.stated_false_positive_rate <= MAX_PRINTED_RATE
    ]
    if rows:
        print()
        print_table(["threshold for", "score above", "false positives here", "recall here"], rows)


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
    """Compare two models on the same rows, with a paired confidence interval."""
    from fedauc.client.evaluation import compare_models

    logging.basicConfig(format="warning: %(message)s")
    models = (
        _resolve_model(first, operator, model_name),
        _resolve_model(second, operator, model_name),
    )
    comparison = compare_models(
        *models,
        table,
        allow_module or (),
        label=label,
        all_rows=all_rows,
        csv=parse_csv_options(csv),
    )
    if json_output:
        print_json(comparison)
        return
    for result in filter(None, [comparison.all_rows, comparison]):
        _print_metrics({"first": result.first, "second": result.second}, bool(result.all_rows))
        _print_difference(result)
        print()
    _print_limits("" if comparison.all_rows else comparison.first.note)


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


def _print_limits(selection_error: str) -> None:
    if selection_error:
        print(f"Rows that the split rule never trains on: no result, because {selection_error}")
    print(MEMBER_ROWS_WARNING)


def _print_metrics(evaluations: dict[str, "Evaluation"], is_untrained: bool) -> None:
    first = next(iter(evaluations.values()))
    print(
        f"{'Rows that the split rule never trains on' if is_untrained else 'All rows'}: "
        f"{first.fraud_row_count:,} fraud and {first.legitimate_row_count:,} legitimate rows"
    )
    if is_untrained:
        print(
            "; ".join(filter(None, [f"{first.excluded_row_count:,} rows are left out", first.note]))
        )
    rows: list[list[object]] = [
        [
            name,
            evaluation.version,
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
