"""Computes the recorded figures again, from exported models and newly drawn copies of the rows."""

import re
from itertools import combinations

import numpy as np
import pyarrow as pa
from sklearn.metrics import roc_auc_score, roc_curve

from benchmarks.faults.independent.history import History
from benchmarks.faults.independent.tables import HOLDOUT_SOURCE, ModelData
from fedauc.api import Predictor, load_model

MAX_METRIC_ERROR = 2e-6  # The workers add the same terms in another order.
MAX_EVALUATION_ERROR = 0.0002


def check_figures(history: History) -> None:
    for data in history.settings.list_models():
        _check_recorded_metrics(history, data)
        for event in history.events["evaluated"]:
            if event.model == data.name:
                _check_evaluation(history, data, event.day, event.result)
    _check_margins(history)


def _get_export_path(history: History, model_name: str, version: int):
    return history.settings.directory / "exports" / f"{model_name}-{version}.safetensors"


def _score_table(path, table: pa.Table) -> tuple[np.ndarray, np.ndarray]:
    return table["label"].to_numpy(), Predictor(load_model(path)).score_table(table)[
        "score"
    ].to_numpy()


def _get_day(job: dict) -> int:
    return int(job["request_id"].removeprefix("day-"))


def _check_recorded_metrics(history: History, data: ModelData) -> None:
    """A version's figures are those of its model, on the table at the time of the submission."""
    versions = history.models[data.name].versions
    for number, version in enumerate(versions, 1):
        metrics = version.record["metrics"]
        history.require(0 <= metrics["auc"] <= 1, "metrics", (data.name, number))
        if (path := _get_export_path(history, data.name, number)).exists():
            table = data.create_table(HOLDOUT_SOURCE, _get_day(version.job))
            labels, scores = _score_table(path, table)
            rates, recalls, _ = roc_curve(labels, scores, drop_intermediate=False)
            auc_error = abs(roc_auc_score(labels, scores) - metrics["auc"])
            row_error = (
                abs(recalls[rates <= 0.01].max() - metrics["recall_at_1_percent"]) * labels.sum()
            )
            is_true = auc_error <= MAX_METRIC_ERROR and row_error < 1.5
            history.require(is_true, "metrics", (data.name, number, auc_error, row_error))
            history.counts["versions scored again"] += 1


def _check_evaluation(history: History, data: ModelData, day: int, result: dict) -> None:
    """A member has the days 0 and `day`. It may count the former only if it never trained."""
    label, tables = f"evaluation {result['job_id']}", []
    trained = {
        version.job["names"][update[0]]
        for version in history.models[data.name].versions[: result["version"]]
        for update in version.record["updates"]
    }
    for member in result["members"]:
        source, counts = data.list_members().index(member["name"]), tuple(member["row_counts"])
        history.counts[f"members in evaluations: {member['status']}"] += 1
        days = [day] + [0] * (member["name"] not in trained)
        matches = [
            subset
            for size in range(len(days) + 1)
            for subset in combinations(days, size)
            if counts
            == tuple(sum((np.array(data.count_rows(source, item)) for item in subset), np.zeros(2)))
        ]
        if not history.require(matches, "evaluation", (label, member)):
            return
        tables += [data.create_table(source, item) for item in matches[0]]
    table = pa.concat_tables(tables)
    labels, scores = _score_table(_get_export_path(history, data.name, result["version"]), table)
    channels = table["channel"].to_numpy()
    parts = [(result, channels != "")]
    parts += [(figures, channels == name) for name, figures in result["segments"].items()]
    for figures, is_selected in parts:
        if figures["auc"] is None:
            continue
        part_labels, part_scores = labels[is_selected], scores[is_selected]
        error = abs(roc_auc_score(part_labels, part_scores) - figures["auc"])
        counts = figures["legitimate_row_count"], figures["fraud_row_count"]
        is_true = counts == tuple(np.bincount(part_labels))
        is_true &= error <= min(MAX_EVALUATION_ERROR, figures["max_auc_error"] + 1e-9)
        for alerts in figures["thresholds"]:
            alert_count = np.count_nonzero(part_scores[part_labels == 1] > alerts["score"])
            is_true &= abs(alert_count - alerts["recall"] * counts[1]) < 1.5
        history.require(is_true, "evaluation", (label, counts, error))
    history.counts["evaluations"] += 1


def _check_margins(history: History) -> None:
    """Compare each attacked job with the first honest one, on a table that neither has seen."""
    data = history.settings.list_models()[0]
    table, honest_auc = data.create_table(HOLDOUT_SOURCE, 9999), None
    for event in [event for event in history.events["finished"] if event.model == data.name]:
        auc = roc_auc_score(
            *_score_table(_get_export_path(history, data.name, event.version), table)
        )
        name = history.jobs[event.job_id]["spec"]["name"]
        print(f"job {event.job_id} ({name}): test AUC {auc:.4f}")
        if "attacked" not in name:
            honest_auc = honest_auc or auc
        elif honest_auc and event.margin and not event.margin.startswith("No margin"):
            margin = float(re.search(r"0\.\d+", event.margin).group())
            history.require(honest_auc - auc <= margin, "margin", (honest_auc - auc, event))
