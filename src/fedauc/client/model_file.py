"""A committed version with everything that scoring needs, stored as safetensors.

- The file holds the named tensors, and one JSON metadata entry with the format version.
- A model file is data. The PyTorch module that it names is imported only if the caller lists it
  in `allowed_modules`.
- A model file may leave the consortium, so it has only the spec that members receive.
- An adapted model contains its shared model unchanged. Its features start with the shared ones.
"""

import errno
import os
from collections.abc import Collection
from datetime import date
from math import prod
from pathlib import Path

import msgspec
import numpy as np
import safetensors
import safetensors.numpy
from msgspec.structs import replace

from fedauc.algorithms.calibration import Calibration
from fedauc.algorithms.comparison import Estimate
from fedauc.algorithms.factory import create_spec_model
from fedauc.algorithms.metrics import Metrics
from fedauc.algorithms.model import FloatArray, Model, ModelSettings, ModuleSignature
from fedauc.algorithms.thresholds import MAX_FALSE_POSITIVE_RATE, Threshold
from fedauc.arguments import list_names
from fedauc.data.features.spec import FeatureSpec
from fedauc.data.storage.locations import parse_location
from fedauc.errors import FedaucError, report_file_errors
from fedauc.protocol.stored_model import Lineage, create_member_spec
from fedauc.trees.columns import Column
from fedauc.trees.ensemble import Ensemble, decode_ensemble

# Each version only adds fields with defaults or value types, so the same structs decode them all.
FORMAT_VERSION = 6
_METADATA_KEY = "fedauc"
_FLAT_TENSOR_NAME = "weights"
_ENSEMBLE_TENSOR_NAME = "fedauc/ensemble"


class ModelFileError(FedaucError):
    """The model cannot be read or used."""


class LocalTrees(msgspec.Struct, frozen=True):
    """The score is `shared_weight` times the shared score, plus the trees' sum."""

    shared_weight: float
    columns: tuple[Column, ...]  # The trees read their bins. The numeric ones come first.
    booster: bytes  # LightGBM's text format in zlib, whose checksum protects LightGBM's parser.


class AdaptationReport(msgspec.Struct, frozen=True, kw_only=True):
    """How `adapt_model` decided. Each pair of row counts is (fraud, legitimate)."""

    outcome: str
    auc_gain: Estimate | None = None  # Of the trees on the validation rows, even if not kept.
    private_columns: list[str] = []  # Features only if the trees are kept.
    ignored_columns: dict[str, str] = {}  # Why each other column of the table is no feature.
    time_column: str | None
    last_training_day: date | None = None
    last_day: date | None
    training_row_counts: tuple[int, int] = (0, 0)
    validation_row_counts: tuple[int, int] = (0, 0)
    validation_note: str = ""  # Whether those rows have trained the shared model.
    threshold_row_counts: tuple[int, int] = (0, 0)
    fraud_rate: float | None
    amount_column: str | None

    def list_facts(self) -> dict[str, str]:
        facts, rows = {"Outcome": self.outcome}, "{:,} fraud and {:,} legitimate rows".format
        if gain := self.auc_gain:
            facts["AUC gain"] = f"{gain.value:+.4f} ({gain.low:+.4f} to {gain.high:+.4f})"
        if self.last_training_day:
            facts["Training"] = f"{rows(*self.training_row_counts)} up to {self.last_training_day}"
            facts["Validation"] = f"{rows(*self.validation_row_counts)}. {self.validation_note}"
            facts["Private columns"] = ", ".join(self.private_columns) or "none"
        if unused := [f"{name} ({reason})" for name, reason in self.ignored_columns.items()]:
            facts["Unused columns"] = ", ".join(unused)
        if self.amount_column:
            facts["Expected loss"] = f"{self.amount_column} at the fraud rate {self.fraud_rate:.3g}"
        return facts | {"Thresholds": rows(*self.threshold_row_counts)}


class Adaptation(msgspec.Struct, frozen=True):
    report: AdaptationReport
    shared_feature_count: int
    shared_metrics: Metrics | None
    trees: LocalTrees | None  # None if the shared model gives the score.
    loss_thresholds: list[Threshold] = []  # Of the expected loss, at the report's `fraud_rate`.


class TrainedModel(msgspec.Struct, frozen=True, kw_only=True):
    version: int
    job_name: str
    feature_spec: FeatureSpec
    model_settings: ModelSettings
    weights: bytes  # The flat float32 vector.
    label: str
    metrics: Metrics | None = None
    ensemble: bytes = b""  # The encoded rules. Empty if the network alone gives the score.
    lineage: Lineage | None = None  # Releases before 0.7.0 did not store it.
    adaptation: Adaptation | None = None  # If set, `metrics` are those of the bank's rows.

    def get_shared_model(self) -> "TrainedModel":
        if not (adaptation := self.adaptation):
            return self
        features = self.feature_spec.features[: adaptation.shared_feature_count]
        spec = replace(self.feature_spec, features=features)
        return replace(self, feature_spec=spec, metrics=adaptation.shared_metrics, adaptation=None)

    def get_weights(self) -> FloatArray:
        return np.frombuffer(self.weights, np.float32)

    def get_threshold(
        self, false_positive_rate: float, thresholds: list[Threshold] | None = None
    ) -> float:
        """Return the score that this share of the legitimate held-out rows exceeded."""
        thresholds = (
            self._get_calibrated_metrics()[0].thresholds if thresholds is None else thresholds
        )
        rates = [threshold.false_positive_rate for threshold in thresholds]
        if not 0 < false_positive_rate <= MAX_FALSE_POSITIVE_RATE:
            raise ModelFileError(
                f"false-positive rate {false_positive_rate:g}: expected a share above 0 and at "
                f"most {MAX_FALSE_POSITIVE_RATE:g}, such as 0.001 for 0.1%"
            )
        if not rates or false_positive_rate < rates[0]:
            source = "adaptation" if self.adaptation else "held-out table"
            raise ModelFileError(
                f"false-positive rate {false_positive_rate:g}: the model's {source} had too "
                "few legitimate rows" + (f" for a rate below {rates[0]:g}" if rates else "")
            )
        scores = [threshold.score for threshold in thresholds]
        return float(np.float32(np.interp(np.log(false_positive_rate), np.log(rates), scores)))

    def get_calibration(self) -> Calibration:
        return self._get_calibrated_metrics()[1]

    def _get_calibrated_metrics(self) -> tuple[Metrics, Calibration]:
        if self.metrics is None or self.metrics.calibration is None:
            raise ModelFileError(
                f"version {self.version} was stored without thresholds and a calibration; "
                "a job that warm-starts from it records them"
            )
        return self.metrics, self.metrics.calibration

    def create_network(self, allowed_modules: Collection[str] = ()) -> Model:
        module = self.model_settings.module
        if module and module not in list_names(allowed_modules):
            raise ModelFileError(
                f"the model runs the Python code {module!r}; "
                f"if you trust it, pass --allow-module {module} (allowed_modules in Python)"
            )
        network = create_spec_model(self.model_settings, self.get_shared_model().feature_spec)
        if len(self.weights) != 4 * network.parameter_count:
            raise ModelFileError(
                f"the model has {len(self.weights) // 4} weights, "
                f"but its network has {network.parameter_count} parameters"
            )
        return network

    def decode_rules(self) -> Ensemble | None:
        """Return None if the network alone gives the score."""
        if not self.ensemble:
            return None
        try:
            ensemble = decode_ensemble(self.ensemble)
            ensemble.check_inputs(self.get_shared_model().feature_spec.input_width)
        except ValueError as error:
            raise ModelFileError(f"the model's rules are invalid: {error}") from error
        return ensemble

    def split_weights(self, network: Model) -> dict[str, FloatArray]:
        """Return the network's named parameters."""
        shapes = network.parameter_shapes
        parts = np.split(self.get_weights(), np.cumsum(list(map(prod, shapes.values())))[:-1])
        return {name: part.reshape(shapes[name]) for name, part in zip(shapes, parts, strict=True)}


class _Envelope(msgspec.Struct):
    format_version: int


class _Metadata(_Envelope):
    tensor_names: list[str]  # In the order of the weight vector.
    model: TrainedModel  # Without its weights and its ensemble.
    has_ensemble: bool = False


def save_model(
    model: TrainedModel,
    path: str | Path,
    allowed_modules: Collection[str] = (),
    *,
    is_durable: bool = True,
) -> None:
    """Only a module knows its parameter names. If it is not allowed, write one flat tensor."""
    if model.model_settings.module in (None, *list_names(allowed_modules)):
        tensors = model.split_weights(model.create_network(allowed_modules))
    else:
        tensors = {_FLAT_TENSOR_NAME: model.get_weights()}
    spec = create_member_spec(model.feature_spec)
    description = replace(model, feature_spec=spec, weights=b"", ensemble=b"")
    metadata = _Metadata(FORMAT_VERSION, list(tensors), description, bool(model.ensemble))
    rules = {_ENSEMBLE_TENSOR_NAME: np.frombuffer(model.ensemble, np.uint8)}
    content = safetensors.numpy.save(
        tensors | rules if model.ensemble else tensors,
        {_METADATA_KEY: msgspec.json.encode(metadata).decode()},
    )
    write_model_file(path, content, is_durable)


def write_model_file(path: str | Path, content: bytes, is_durable: bool = True) -> None:
    with report_file_errors(path):
        if Path(path).is_dir():
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR))
        with parse_location(path).replace_file(is_durable) as temporary_path:
            temporary_path.write_bytes(content)


def load_model(path: str | Path) -> TrainedModel:
    try:
        with (
            parse_location(path).fetch_file() as local_path,
            safetensors.safe_open(local_path, framework="numpy") as file,
        ):
            metadata = _decode_metadata(path, file.metadata() or {})
            tensors = [file.get_tensor(name) for name in metadata.tensor_names]
            ensemble = b""
            if metadata.has_ensemble:
                ensemble = file.get_tensor(_ENSEMBLE_TENSOR_NAME).tobytes()
    except (safetensors.SafetensorError, msgspec.DecodeError, OSError, TypeError) as error:
        raise ModelFileError(f"{path}: cannot read the safetensors model: {error}") from error
    if not all(tensor.dtype == np.float32 and np.isfinite(tensor).all() for tensor in tensors):
        raise ModelFileError(f"{path}: every weight must be a finite float32")
    model = replace(
        metadata.model,
        model_settings=_restore_signature(metadata, tensors),
        weights=b"".join(tensor.tobytes() for tensor in tensors),
        ensemble=ensemble,
    )
    try:
        model.decode_rules()
    except ModelFileError as error:
        raise ModelFileError(f"{path}: {error}") from error
    return model


def _restore_signature(metadata: _Metadata, tensors: list[FloatArray]) -> ModelSettings:
    """A module of 0.3.0 or earlier has no signature, but its file may name the tensors."""
    settings, names = metadata.model.model_settings, metadata.tensor_names
    if not settings.module or settings.module_signature or names == [_FLAT_TENSOR_NAME]:
        return settings
    shapes = [(name, tensor.shape) for name, tensor in zip(names, tensors, strict=True)]
    if metadata.model.feature_spec.list_lookup_inputs():
        shapes.pop()
    return replace(settings, module_signature=ModuleSignature(tuple(shapes)))


def _decode_metadata(path: str | Path, entries: dict[str, str]) -> _Metadata:
    if _METADATA_KEY not in entries:
        raise ModelFileError(f"{path}: not a fedauc model; metadata {_METADATA_KEY!r} is missing")
    version = msgspec.json.decode(entries[_METADATA_KEY], type=_Envelope).format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise ModelFileError(
            f"{path}: format version {version}; this release reads 1 to {FORMAT_VERSION}"
        )
    return msgspec.json.decode(entries[_METADATA_KEY], type=_Metadata)
