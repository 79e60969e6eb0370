"""The public Python API. docs/operators/jobs.md has an example."""

from importlib import import_module
from typing import TYPE_CHECKING

from fedauc.client.card import ModelCard, create_model_card
from fedauc.client.jobs.check import JobCheck
from fedauc.client.model_file import TrainedModel, load_model, save_model
from fedauc.client.operator.cluster import Cluster, JobError
from fedauc.client.prediction import Predictor, predict_table
from fedauc.client.scoring.evaluation import Comparison, Evaluation, compare_models, evaluate_model
from fedauc.data.csv.settings import CsvSettings
from fedauc.errors import FedaucError
from fedauc.evaluation.result import EvaluationResult
from fedauc.member.approval import Review, approve_candidate, review_candidate, roll_back_model
from fedauc.member.consent import extend_consent
from fedauc.member.drift import DriftReport, measure_drift
from fedauc.member.trained_rows import TrainedRowNotes
from fedauc.protocol.audit import AuditEvent
from fedauc.protocol.job import JobSpec
from fedauc.protocol.job_report import JobReport, MemberOutcome
from fedauc.protocol.operator_messages import (
    Job,
    JobStatus,
    MemberSummary,
    ModelSummary,
    Progress,
    Promotion,
    StagedJob,
    VersionSummary,
)

if TYPE_CHECKING:
    from fedauc.client.adaptation.fitting import adapt_model
    from fedauc.client.onnx.export import export_onnx

__all__ = [
    "AuditEvent",
    "Cluster",
    "Comparison",
    "CsvSettings",
    "DriftReport",
    "Evaluation",
    "EvaluationResult",
    "FedaucError",
    "Job",
    "JobCheck",
    "JobError",
    "JobReport",
    "JobSpec",
    "JobStatus",
    "MemberOutcome",
    "MemberSummary",
    "ModelCard",
    "ModelSummary",
    "Predictor",
    "Progress",
    "Promotion",
    "Review",
    "StagedJob",
    "TrainedModel",
    "TrainedRowNotes",
    "VersionSummary",
    "adapt_model",
    "approve_candidate",
    "compare_models",
    "create_model_card",
    "evaluate_model",
    "export_onnx",
    "extend_consent",
    "load_model",
    "measure_drift",
    "predict_table",
    "review_candidate",
    "roll_back_model",
    "save_model",
]


def __getattr__(name: str) -> object:
    """Import Numba and `onnx` on use: both are large, and protobuf versions can conflict."""
    modules = {"adapt_model": "adaptation.fitting", "export_onnx": "onnx.export"}
    if name not in modules:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"fedauc.client.{modules[name]}"), name)
