"""Whom the authority enrolls, and the directory that each applicant gets."""

from pathlib import Path

import msgspec

from fedauc.deployment.config import ReplicaAddress
from fedauc.errors import FedaucError
from fedauc.files import is_temporary_file
from fedauc.pki.authority import (
    PublicKey,
)
from fedauc.pki.identity import (
    DEFAULT_MODEL,
    MAX_MODELS_PER_MEMBER,
    Enrollment,
    Role,
    RowCeilings,
    validate_model_name,
)

FIRST_OPERATOR_NAME = "admin"


class ProvisioningError(FedaucError):
    """A deployment directory cannot be created or changed as requested."""


class Applicant(msgspec.Struct, frozen=True):
    role: Role
    name: str
    row_ceilings: tuple[int, int] | None = None  # None keeps a member's enrolled ceilings.
    public_key: PublicKey | None = None  # From a signing request.
    output_directory: Path | None = None  # A new directory with a new key, for a replaced machine.
    address: tuple[str, int] | None = None  # The host and port at which members dial a worker host.
    replica_address: ReplicaAddress | None = None  # None keeps a replica's most recent one.
    is_new_key: bool = False  # Declares that `public_key` is newer than the name's revocations.
    model_name: str | None = None  # For a member to join. See `select_models`.
    former_model_name: str | None = None  # For a member to leave.


def select_models(
    applicant: Applicant, enrolled: Enrollment | None, published: Enrollment | None
) -> dict[str, RowCeilings]:
    """Return the member's ceilings by model. Without `model_name`, a renewal keeps its models.

    `published` is the log's enrollment. It can still have a model that `enrolled` has left.
    """
    if applicant.role != "member":
        return {}
    models, name = dict(enrolled.list_models()) if enrolled else {}, applicant.model_name
    if (former_name := applicant.former_model_name) is not None:
        if former_name not in models | (published.list_models() if published else {}):
            raise ProvisioningError(
                f"{applicant.name!r} is not enrolled for the model {former_name!r}"
            )
        models.pop(former_name, None)
    elif name is None and (enrolled is None or DEFAULT_MODEL in models):
        name = DEFAULT_MODEL
    if name is not None:
        validate_model_name(name)
        models[name] = applicant.row_ceilings or models.get(name)
    elif applicant.row_ceilings:
        raise ProvisioningError(
            f"{applicant.name!r}: name the model of the row ceilings with --model"
        )
    if len(models) > MAX_MODELS_PER_MEMBER:
        raise ProvisioningError(f"a member can join at most {MAX_MODELS_PER_MEMBER} models")
    return models


def get_output_directory(directory: Path, applicant: Applicant) -> Path:
    if applicant.output_directory is not None:
        return applicant.output_directory
    if (applicant.role, applicant.name) == ("operator", FIRST_OPERATOR_NAME):
        return directory / "operator"
    return directory / f"{applicant.role}s" / applicant.name


def check_empty(directory: Path) -> None:
    if list_files(directory):
        raise ProvisioningError(f"{directory} is not empty; expected a new directory")


def list_files(directory: Path) -> list[Path]:
    paths = directory.iterdir() if directory.exists() else ()
    return [path for path in paths if not is_temporary_file(path)]
