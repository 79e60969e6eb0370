"""A bank's review, approval and rollback of promoted models, with `require_approval = true`.

The member process then writes only `CANDIDATE_FILE`, and only this module writes `MODEL_FILE`.
Its atomic replacement is the one step that changes the model in use, so a crash leaves the old
model or the new one. The numbered files of `REPLACED_DIRECTORY` are a stack of the earlier models.
A crash can leave the model in use on top of it, which a rollback skips.

An ID holds a file's digest. So it names one model, also after a restore has reused its version.
"""

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from fedauc.client.model_file import ModelFileError, TrainedModel, load_model, write_model_file
from fedauc.client.scoring.evaluation import Comparison, Evaluation, compare_models, evaluate_model
from fedauc.data.errors import DataError
from fedauc.data.tables.reading import Dataset
from fedauc.deployment.config import MemberConfig, load_member_config
from fedauc.errors import FedaucError
from fedauc.files import hold_directory_lock, sync_path
from fedauc.member.promoted_model import CANDIDATE_FILE, MODEL_FILE
from fedauc.member.trained_rows import TrainedRowNotes

REPLACED_DIRECTORY = "replaced"
MAX_REPLACED_COUNT = 32
ID_DIGEST_LENGTH = 12


class ApprovalError(FedaucError):
    """The model in use is unchanged."""


class Review(msgspec.Struct):
    candidate_id: str
    model_id: str | None  # Of the model in use, if there is a readable one.
    is_approved: bool  # Whether the candidate is the model in use.
    evaluations: list[Evaluation] = []  # On new rows: of any other model in use, and the candidate.
    comparison: Comparison | None = None  # Of those two, if the new rows have both classes.
    note: str = ""  # Why there is no evaluation.


class _LoadedFile(NamedTuple):
    model: TrainedModel
    content: bytes

    @property
    def model_id(self) -> str:
        return f"{self.model.version}-{_compute_digest(self.content)}"


def review_candidate(
    directory: str | Path,
    data: str | Path | None = None,
    *,
    model_name: str | None = None,
    may_fork: bool = False,
) -> Review:
    """`data` replaces that of member.toml. Files and rows that trained a model are left out."""
    config = _load_config(directory, model_name)
    candidate, current = _load_candidate(config), _load_current_file(config)
    is_approved = current is not None and current.model == candidate.model
    review = Review(candidate.model_id, current.model_id if current else None, is_approved)
    models = [current.model, candidate.model] if current and not is_approved else [candidate.model]
    notes, modules = TrainedRowNotes(config.state_directory), config.allowed_modules
    try:
        columns = [name for model in models for name in model.feature_spec.column_names]
        dataset = Dataset(data or config.get_source(), columns, config.csv)
        checksums = notes.list_earlier_files(max(model.version for model in models))
        dataset.files = [file for file in dataset.files if file.compute_checksum() not in checksums]
        if not dataset.files:
            raise DataError("earlier jobs have used every file; wait for a new one")
        options: dict[str, Any] = {"label": models[-1].label, "notes": notes, "may_fork": may_fork}
        if len(models) == 2:
            with suppress(DataError):  # Such as for rows of one class. Others recur below.
                result = compare_models(models[0], models[1], dataset, modules, **options)
                # Without `all_rows`, the result itself has all rows, also the trained ones.
                review.comparison = result if result.all_rows else None
        if comparison := review.comparison:
            review.evaluations = [comparison.first, comparison.second]
        else:
            review.evaluations = [evaluate_model(x, dataset, modules, **options) for x in models]
    except DataError as error:
        if data:
            raise
        review.note = str(error)
    return review


def approve_candidate(
    directory: str | Path, candidate_id: str, *, model_name: str | None = None
) -> None:
    """Put the candidate into use, if it is still the one with this `Review.candidate_id`."""
    config = _load_config(directory, model_name)
    with _lock_stack(config) as paths:
        candidate, current = _load_candidate(config), _load_current_file(config)
        if candidate_id != candidate.model_id:
            raise ApprovalError(
                f"the candidate, which is version {candidate.model.version}, does not have the ID "
                f"{candidate_id!r}; run `fedauc review`, and pass the whole ID that it prints"
            )
        if not current or current.model != candidate.model:
            number = int(paths[-1].name[:8]) + 1 if paths else 1
            prefix = f"{number:08d}-{current.model.version}" if current else "unreadable"
            _replace_model(config, candidate, prefix)
            _delete_files(paths[:-MAX_REPLACED_COUNT])


def roll_back_model(directory: str | Path, *, model_name: str | None = None) -> str:
    """Restore the model that the newest approval replaced, and return its ID."""
    config = _load_config(directory, model_name)
    with _lock_stack(config) as paths:
        current = _load_current_file(config)
        earlier_paths = [x for x in paths if not current or x.stem[9:] != current.model_id]
        if not earlier_paths:
            raise ApprovalError("there is no earlier model, which an approval has replaced")
        earlier = _load_file(path := earlier_paths[-1])
        if earlier.model_id != path.stem[9:]:
            raise ApprovalError(f"{path} is damaged; delete it to return to the model before it")
        prefix = f"rejected-{current.model.version}" if current else "unreadable"
        _replace_model(config, earlier, prefix)
        _delete_files(paths[paths.index(path) :])
    return earlier.model_id


def _load_config(directory: str | Path, model_name: str | None) -> MemberConfig:
    config = load_member_config(Path(directory)).select_one_model(model_name)
    if not config.require_approval:
        raise ApprovalError(
            "this member uses each promoted model at once; to approve them, set "
            f"require_approval = true in {config.directory / 'member.toml'}, and restart it"
        )
    return config


def _load_file(path: Path) -> _LoadedFile:
    """The member may replace the file between two reads."""
    while True:
        loaded = _LoadedFile(content=path.read_bytes(), model=load_model(path))
        if loaded.content == path.read_bytes():
            return loaded


def _load_candidate(config: MemberConfig) -> _LoadedFile:
    if not (path := config.state_directory / CANDIDATE_FILE).exists():
        raise ApprovalError(
            f"{path} does not exist; a member that was started with require_approval = true "
            "writes it once a version is promoted"
        )
    return _load_file(path)


def _load_current_file(config: MemberConfig) -> _LoadedFile | None:
    with suppress(FileNotFoundError, ModelFileError):
        return _load_file(config.state_directory / MODEL_FILE)
    return None


def _replace_model(config: MemberConfig, loaded: _LoadedFile, copy_prefix: str) -> None:
    if (path := config.state_directory / MODEL_FILE).exists():
        name = f"{copy_prefix}-{_compute_digest(content := path.read_bytes())}.safetensors"
        write_model_file(config.state_directory / REPLACED_DIRECTORY / name, content)
    write_model_file(path, loaded.content)


def _compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:ID_DIGEST_LENGTH]


@contextmanager
def _lock_stack(config: MemberConfig) -> Iterator[list[Path]]:
    """Yield the numbered files, oldest first."""
    (directory := config.state_directory / REPLACED_DIRECTORY).mkdir(parents=True, exist_ok=True)
    with hold_directory_lock(directory, ApprovalError("another approval or rollback is running")):
        yield sorted(directory.glob("[0-9]" * 8 + "-*.safetensors"))


def _delete_files(paths: list[Path]) -> None:
    for path in paths:
        path.unlink()
        sync_path(path.parent)
