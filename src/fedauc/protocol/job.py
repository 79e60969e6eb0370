"""The job file: what to train, and when a round may commit.

Only `convert_settings` refuses unknown keys. The settings structs ignore them, because they are
also decoded from log records that another release wrote.
"""

import os
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
import numpy as np

from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.features.spec import FeatureSettings
from fedauc.data.features.split import MEMBER_ROWS_FRACTION
from fedauc.data.storage.locations import join_location
from fedauc.errors import FedaucError, report_file_errors
from fedauc.pki.identity import DEFAULT_MODEL, MODEL_NAME_PATTERN
from fedauc.training.contract.settings import TrainingSettings
from fedauc.wire import find_unknown_fields

Settings = TypeVar("Settings")
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
ModelName = Annotated[str, msgspec.Meta(pattern=MODEL_NAME_PATTERN)]
Fraction = Annotated[float, msgspec.Meta(gt=0, le=1)]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=86_400)]

_REMOVED_KEYS = {
    *("local_steps", "max_update_age", "final_update_age", "receipt_delay_seconds"),
    *(f"screening.{key}" for key in ("influence", "collusion", "work_audit", "scaling_audit")),
}


class JobFileError(FedaucError):
    """The job file is not valid."""


class JobSpec(TrainingSettings, frozen=True, kw_only=True):
    """The keys of a job file. docs/reference/job-keys.md describes them."""

    name: Name = "retrain"
    model_name: ModelName = DEFAULT_MODEL
    label: Name = "label"
    holdout: str | None = None
    reference: str | None = None  # A table of trusted rows, in place of a share of `holdout`.
    id_column: Name | None = None  # The transaction ID, in every table. It is never a feature.
    has_immutable_rows: bool = False  # Declares that a held-out row's values never change.
    split_column: Name | None = None  # Rows with the same value are in the same held-out part.
    time_column: Name | None = None  # Rows of one day are in the same part. Default: inferred.
    # Declares whether members' files hold rows of `holdout`. With None, the members find out.
    has_member_rows: bool | None = None
    warm_start_version: (
        Annotated[int, msgspec.Meta(ge=1, le=1 << 62)] | Literal["latest"] | None
    ) = None
    promote: bool = True  # If False, the job is a trial: only `fedauc promote` can promote it.
    features: FeatureSettings = msgspec.field(default_factory=FeatureSettings)
    csv: CsvSettings = UNDECLARED  # Of `holdout` and `reference`.

    quorum_fraction: Fraction = 2 / 3
    quorum_weight_fraction: Fraction = 0.5
    connect_timeout_seconds: Seconds = 5.0
    load_timeout_seconds: Seconds = 30.0
    straggler_timeout_seconds: Seconds = 0.25
    slow_member_timeout_seconds: Seconds = 6.0
    round_deadline_seconds: Annotated[float, msgspec.Meta(gt=0, le=30 * 86_400)] = 6 * 3600.0

    def __post_init__(self) -> None:
        if [*self.label_delay_days] != sorted(self.label_delay_days):
            raise ValueError(
                f"label_delay_days is {[*self.label_delay_days]}; expected ascending order"
            )
        if self.has_member_rows and self.reference_fraction is None:
            msgspec.structs.force_setattr(self, "reference_fraction", MEMBER_ROWS_FRACTION)

    def get_training_settings(self) -> TrainingSettings:
        names = TrainingSettings.__struct_fields__
        return TrainingSettings(**{name: getattr(self, name) for name in names})


class ExplicitDefaultModelJobSpec(JobSpec, frozen=True, kw_only=True):
    """A job file whose `[model]` keys equal the defaults, so no other size may replace them.

    A field would change the encoding of `JobSpec`, and so the digests of stored requests.
    """


def load_job_spec(path: Path) -> JobSpec:
    """Read a job file. A relative path is resolved against the file's directory."""
    try:
        with report_file_errors(path):
            text = path.read_text(encoding="utf-8-sig")
        fields = msgspec.toml.decode(text)
        spec = convert_settings(fields, JobSpec)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise JobFileError(f"{path}: {error}") from error
    if fields.get("model") and spec.model == JobSpec().model:
        spec = ExplicitDefaultModelJobSpec(**msgspec.structs.asdict(spec))
    holdout, reference = (
        name and join_location(path.parent, name) for name in (spec.holdout, spec.reference)
    )
    return msgspec.structs.replace(spec, holdout=holdout, reference=reference)


def convert_settings(fields: dict[str, Any], settings_type: type[Settings]) -> Settings:
    """Raise `msgspec.ValidationError` for an invalid value or an unknown key."""
    settings = msgspec.convert(fields, settings_type)
    if problems := [_describe_unknown_key(key) for key, _ in find_unknown_fields(fields, settings)]:
        raise msgspec.ValidationError("; ".join(problems))
    return settings


def _describe_unknown_key(key: str) -> str:
    if key in _REMOVED_KEYS:
        return f"key `{key}` was removed after fedauc 0.1.0; delete it (see CHANGELOG.md)"
    if key == "holdout_source":
        return (
            "`holdout_source` is not supported: a job cannot hold out rows at the members; "
            "delete the key, and set `holdout` to a labelled table that the operator holds"
        )
    return f"unknown field `{key}`"


def validate_job_spec(spec: JobSpec) -> JobSpec:
    """Apply the job file's types and limits, which constructing a `JobSpec` does not."""

    def convert_value(value: object) -> object:
        if isinstance(value, np.generic):
            return value.item()
        if isinstance(value, os.PathLike):
            return os.fspath(value)
        raise TypeError(f"a value has the unsupported type {type(value).__name__}")

    try:
        return convert_settings(msgspec.to_builtins(spec, enc_hook=convert_value), type(spec))
    except (msgspec.ValidationError, TypeError) as error:
        raise JobFileError(f"invalid JobSpec: {error}") from error
