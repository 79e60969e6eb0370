"""consent.toml: the label and the columns that jobs may use, and the findings that are waived.

Invariant: `Consent.check_request` has accepted every column that a job reads, whatever its role.

The member's first job pins what the file does not state yet. After that job, an absent entry allows
nothing. The file is read before each attempt to join a job, so an edit needs no restart.
"""

import fcntl
import os
from collections.abc import Callable, Iterable, Sequence
from itertools import takewhile
from pathlib import Path
from typing import Literal

import msgspec
import tomli_w

from fedauc.arguments import list_names
from fedauc.data.features.spec import TEMPORARY_REASONS, FeatureSpec, normalize_column_name
from fedauc.data.partitions.samples import ColumnRequest, create_request
from fedauc.deployment.config import JobMinimums, MemberConfig, load_member_config
from fedauc.errors import FedaucError
from fedauc.files import replace_file
from fedauc.member.data_history import HISTORY_FILE
from fedauc.training.contract.settings import TrainingSettings

CONSENT_FILE = "consent.toml"
MAX_LISTED_COLUMN_COUNT = 5
WAIVABLE_KINDS = (
    *("scale", "distribution", "missing_values", "unknown_values", "zero_values", "flag_spelling"),
    *("label_rate", "label_excess", "label_offset", "label_spelling"),
    *("unchanged", "volume", "copies"),
)


class ConsentError(FedaucError):
    """The job uses a column or a setting without consent, or the file is invalid."""


class Consent(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1, 2, 3] = 3  # Format 2 added `other_labels`, and 3 `id_column`.
    label: str | None = None  # None until the first job, and empty if it was withdrawn.
    other_labels: list[str] = []
    columns: list[str] | None = None
    id_column: str | None = None  # Allowed as a key of the rows, and not as a feature.
    allowed_findings: list[str] = []  # Each is `kind` or `kind:column`.

    def check_job(self, label: str, spec: FeatureSpec) -> list[str]:
        """Return the optional columns that the member must withhold from the job."""
        request = self.check_request(create_request(label, spec), spec.optional_columns)
        return list(request.withheld_columns)

    def check_request(
        self, request: ColumnRequest, optional_columns: Iterable[str]
    ) -> ColumnRequest:
        """Return `request` with its `optional_columns` withheld unless they have consent."""
        if not self.allows_label(request.label):
            pinned = repr(self.label) if self.label else f"none in its {CONSENT_FILE}"
            raise ConsentError(
                f"no consent to the label {request.label!r}; this member pinned {pinned}, and its "
                "owner can add another with `fedauc allow --label`"
            )
        # The row counts and the report filter depend on a key's values.
        if keys := self._list_refused_keys(request):
            role = "id_column" if keys[0] == request.id_column else "the split's key column"
            raise ConsentError(
                f"no consent to {role} {keys[0]!r}; the member's owner can add it with "
                "`fedauc allow --column`"
            )
        columns = self.list_refused_columns(request.columns or ())
        if required := _exclude_names(columns, optional_columns):
            raise ConsentError(
                f"no consent to {len(required)} of the job's columns "
                f"({', '.join(map(repr, required[:MAX_LISTED_COLUMN_COUNT]))}); the member's owner "
                "can run `fedauc allow --column`, or the job can list them in features.optional"
            )
        return msgspec.structs.replace(request, withheld_columns=tuple(columns))

    def allows_label(self, label: str) -> bool:
        return self.label is None or not _exclude_names([label], [self.label, *self.other_labels])

    def list_refused_columns(self, columns: Iterable[str]) -> list[str]:
        return [] if self.columns is None else _exclude_names(columns, self.columns)

    def _list_refused_keys(self, request: ColumnRequest) -> list[str]:
        # A key cannot be withheld, so it needs consent even if it is an optional feature.
        keys = msgspec.structs.replace(request, columns=()).list_key_columns()
        if self.columns is None:  # Only an `id_column` that the owner has written restricts a key.
            keys = [request.id_column] if request.id_column and self.id_column else []
        return _exclude_names(keys, filter(None, [self.id_column, *(self.columns or ())]))

    def pin_job(self, label: str, spec: FeatureSpec) -> "Consent":
        # A column that is ignored for one of these reasons may be a feature tomorrow.
        unused_columns = [
            name for name, reason in spec.ignored_columns.items() if reason in TEMPORARY_REASONS
        ]
        keys = _exclude_names(
            create_request(label, spec).list_key_columns(), [spec.id_column or ""]
        )
        columns = spec.column_names + keys + unused_columns
        return self.fill_pins(Consent(label=label, columns=columns, id_column=spec.id_column))

    def fill_pins(self, pins: "Consent") -> "Consent":
        """`id_column` is pinned only with `columns`, so that no later job can add or restore it."""
        pinnable = ["label", "columns", "id_column"] if self.columns is None else ["label"]
        names = [name for name in pinnable if getattr(self, name) is None]
        fields = {name: getattr(pins, name) for name in ("format_version", *names)}
        return msgspec.structs.replace(self, **fields)

    def allows_finding(self, kind: str, column: str) -> bool:
        names = [kind, f"{kind}:{column}"]
        return _exclude_names(names, self.allowed_findings) != names


def check_job_settings(settings: TrainingSettings, config: MemberConfig) -> None:
    module = settings.model.module
    if module and module not in config.allowed_modules:
        raise ConsentError(f"model.module={module!r} is not in this member's allowed_modules")
    for key, minimum in msgspec.structs.asdict(config.job_minimums or JobMinimums()).items():
        if not (value := getattr(settings, key)) >= minimum:
            raise ConsentError(
                f"{key}={value:g} could reveal rows; this member requires at least {minimum:g}, "
                f"unless its owner lowers job_minimums.{key} in member.toml"
            )


def require_moved_consent(config: MemberConfig) -> None:
    """A new `state_directory` must not let the next job pin other columns."""
    path = config.state_directory / CONSENT_FILE
    original = config.directory / path.relative_to(config.state_root)
    if original.exists() and not path.exists():
        raise ConsentError(f"member.toml sets state_directory, so copy {original} to {path}")


def load_consent(directory: Path) -> Consent:
    """After the first job, or in an empty file, an absent `label` or `columns` allows none."""
    is_pinned = (directory / HISTORY_FILE).exists()  # It is written after the pins.
    try:
        text = (directory / CONSENT_FILE).read_text(encoding="utf-8-sig")
        consent = msgspec.toml.decode(text, type=Consent)
        is_pinned |= not text  # A failed write in place has truncated it.
    except FileNotFoundError:
        consent = Consent()
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConsentError(f"{CONSENT_FILE}: {error}") from error
    return consent.fill_pins(Consent(label="", columns=[]) if is_pinned else Consent())


def save_consent(directory: Path, consent: Consent) -> None:
    fields = {
        key: value for key, value in msgspec.structs.asdict(consent).items() if value is not None
    }
    with replace_file((directory / CONSENT_FILE).resolve()) as temporary_path:
        temporary_path.write_text(tomli_w.dumps(fields), encoding="utf-8")


def modify_consent(config: MemberConfig, modify: Callable[[Consent], Consent]) -> Consent:
    """Read, modify and write the file under an exclusive lock, and return the result.

    The lock is on member.toml: each write replaces the inode of consent.toml, and a running member
    holds the directory's lock.
    """
    directory = config.state_directory
    with (config.directory / f"{MemberConfig.role}.toml").open("rb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        previous = load_consent(directory)
        consent = modify(previous)
        if consent != previous:
            path = directory / CONSENT_FILE
            new_paths = list(takewhile(lambda item: not item.exists(), [path, *path.parents]))
            save_consent(directory, consent)
            for new_path in reversed(new_paths) if os.geteuid() == 0 else ():
                owner = new_path.parent.stat()  # The service's user must be able to write them.
                os.chown(new_path, owner.st_uid, owner.st_gid, follow_symlinks=False)
        return consent


def extend_consent(
    directory: str | Path,
    *,
    label: str | None = None,
    columns: Sequence[str] = (),
    findings: Sequence[str] = (),
    model_name: str | None = None,
) -> Consent:
    """Add to the labels, columns and waived findings of one model."""
    config = load_member_config(Path(directory)).select_one_model(model_name)
    require_moved_consent(config)
    columns, findings = list_names(columns), list_names(findings)
    for finding in findings:
        if finding.partition(":")[0] not in WAIVABLE_KINDS:
            raise ConsentError(
                f"unknown finding {finding!r}; the kinds are {', '.join(WAIVABLE_KINDS)}"
            )

    def add_entries(previous: Consent) -> Consent:
        if columns and previous.columns is None:
            raise ConsentError(
                "no columns are pinned yet, so the next job may use any; to pin them now, "
                f"list all of them as `columns` in {config.state_directory / CONSENT_FILE}"
            )
        added_labels = _exclude_names(filter(None, [label]), filter(None, [previous.label]))
        return Consent(
            label=previous.label,
            other_labels=_merge_names(previous.other_labels, added_labels),
            columns=None if previous.columns is None else _merge_names(previous.columns, columns),
            id_column=previous.id_column,
            allowed_findings=_merge_names(previous.allowed_findings, findings),
        )

    return modify_consent(config, add_entries)


def _merge_names(names: list[str], added: Iterable[str]) -> list[str]:
    return names + _exclude_names(added, names)


def _exclude_names(names: Iterable[str], excluded: Iterable[str]) -> list[str]:
    keys = set(map(normalize_column_name, excluded))
    return [name for name in names if normalize_column_name(name) not in keys]
