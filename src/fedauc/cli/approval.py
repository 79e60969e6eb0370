"""`fedauc review`, `fedauc approve` and `fedauc rollback`."""

import logging
import shlex
from typing import TYPE_CHECKING, Annotated

import typer

from fedauc.cli import options
from fedauc.cli.options import MemberDirectory, MemberModelName, print_json, print_table
from fedauc.errors import escape_text

if TYPE_CHECKING:
    from fedauc.client.scoring.evaluation import Evaluation

VERDICTS = {
    "first": "The model in use is better.",
    "second": "The candidate is better.",
    None: "These rows show no clear difference.",
}


def show_review(
    directory: MemberDirectory,
    data: options.MemberData = None,
    model: MemberModelName = None,
    is_json_output: options.JsonOutput = False,
) -> None:
    """Compare a member's candidate with its model in use, on rows that trained neither."""
    from fedauc.member.approval import review_candidate

    logging.basicConfig(format="warning: %(message)s")
    review = review_candidate(directory, data, model_name=model, may_fork=True)
    if is_json_output:
        print_json(review)
        return
    print(f"in use: {review.model_id or 'no model'}\ncandidate: {review.candidate_id}\n")
    if review.evaluations:
        _print_results(review.evaluations)
    else:
        print(escape_text(f"No comparison: {review.note}"))
    if comparison := review.comparison:
        change = comparison.auc_difference
        print(
            f"\nThe candidate changes the AUC by {change.value:+.4f} (95% interval "
            f"{change.low:+.4f} to {change.high:+.4f}). {VERDICTS[comparison.better_model]}"
        )
    arguments = [str(directory), review.candidate_id, *(["--model", model] if model else [])]
    command = f"To use the candidate: fedauc approve {escape_text(shlex.join(arguments))}"
    print("\nThe candidate is in use." if review.is_approved else f"\n{command}")


def _print_results(results: "list[Evaluation]") -> None:
    from fedauc.algorithms.thresholds import COMPARED_RATES

    counts = results[-1].fraud_row_count, results[-1].legitimate_row_count
    print("New rows: {:,} fraud and {:,} legitimate".format(*counts))
    rows: list[list[object]] = [
        ["AUC", *(f"{item.auc.value:.4f}" if item.auc else "-" for item in results)]
    ]
    for rate in COMPARED_RATES:
        outcomes = [
            next((x for x in item.thresholds if x.stated_false_positive_rate == rate), None)
            for item in results
        ]
        for name, style in ("recall", ".3f"), ("false_positive_rate", ".3%"):
            values = (getattr(outcome, name, None) for outcome in outcomes)
            cells = ("-" if value is None else format(value, style) for value in values)
            rows.append([f"{name.replace('_', ' ')} at the threshold for {100 * rate:g}%", *cells])
    print_table(["", *["in use", "candidate"][-len(results) :]], rows)


def approve_model(
    directory: MemberDirectory,
    candidate_id: Annotated[str, typer.Argument(metavar="ID", help="From `fedauc review`.")],
    model: MemberModelName = None,
) -> None:
    """Replace a member's model.safetensors with the reviewed candidate."""
    from fedauc.member.approval import approve_candidate

    approve_candidate(directory, candidate_id, model_name=model)
    print(f"{candidate_id} is in use")


def restore_model(directory: MemberDirectory, model: MemberModelName = None) -> None:
    """Return a member to the model that its newest approval replaced."""
    from fedauc.member.approval import roll_back_model

    print(f"{roll_back_model(directory, model_name=model)} is in use")
