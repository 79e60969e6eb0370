"""The configuration of each role.

A directory holds one TOML file and the credentials, and names no path of the machine that made it,
so it can be copied to the machine that uses it. Unknown keys are errors.
"""

import os
import tomllib
from functools import cached_property
from pathlib import Path
from typing import Annotated, ClassVar, Literal, TypeVar

import msgspec
import tomli_w
from msgspec import Meta

from fedauc.data.csv.settings import UNDECLARED, CsvSettings
from fedauc.data.storage.locations import join_location
from fedauc.deployment.roster import load_roster
from fedauc.errors import FedaucError
from fedauc.files import write_private_file
from fedauc.pki.certificates import Credentials
from fedauc.pki.identity import DEFAULT_MODEL, MODEL_NAME_PATTERN, Enrollment, Role
from fedauc.proxy_variables import find_environment_proxy, is_proxy_url
from fedauc.replication.contract.generation import Generation, Voter, create_initial_generation
from fedauc.training.contract.settings import SamplingRate

REPLICA_COUNTS = (1, 3, 5)  # Of a new cluster.
MAX_REPLICA_ID = 9
DASHBOARD_PASSWORD_FILE = "dashboard-password"
MIN_PASSWORD_LENGTH = 16
MAX_DEFAULT_WORKER_COUNT = 12

Port = Annotated[int, Meta(ge=1, le=65535)]
ModelName = Annotated[str, Meta(pattern=MODEL_NAME_PATTERN)]
Host = Annotated[str, Meta(pattern=r"^[A-Za-z0-9._:-]{1,253}\Z")]


class ConfigError(FedaucError):
    """A configuration file is missing or invalid."""


class ReplicaAddress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    host: Host
    member_port: Port  # Served by the workers.
    control_port: Port  # For the other replicas and for operators.
    dashboard_port: Port


class Config(msgspec.Struct, kw_only=True, dict=True, forbid_unknown_fields=True):
    role: ClassVar[Role]

    directory: Path  # Where the file is; not stored in it.
    format_version: Literal[1] = 1
    cluster_id: str
    # Of generation 0, by replica ID. `get_addresses` returns the current ones.
    replicas: Annotated[list[ReplicaAddress], Meta(min_length=1, max_length=max(REPLICA_COUNTS))]

    @cached_property
    def credentials(self) -> Credentials:
        return Credentials(self.directory)

    def get_generation(self) -> Generation:
        return self.credentials.pin.generation or create_initial_generation(
            self.cluster_id, {replica_id: {} for replica_id in range(len(self.replicas))}
        )

    def get_address(self, voter: Voter) -> ReplicaAddress:
        """A record has an address only for a replica that was added or moved."""
        if voter.address:
            return msgspec.convert(voter.address, ReplicaAddress)
        if voter.replica_id >= len(self.replicas):
            raise ConfigError(
                f"{self.directory / self.role}.toml has no address of replica {voter.replica_id}. "
                "`replicas` must keep every entry from `fedauc init`, also of a removed replica"
            )
        return self.replicas[voter.replica_id]

    def get_addresses(self) -> dict[int, ReplicaAddress]:
        return {voter.replica_id: self.get_address(voter) for voter in self.get_generation().voters}


class _ServerConfig(Config, kw_only=True):
    replica_id: Annotated[int, Meta(ge=0, le=MAX_REPLICA_ID)]
    listen_host: Host
    worker_count: Annotated[int, Meta(ge=1, le=256)] | None = None  # None: by the core count.

    def get_worker_count(self) -> int:
        core_count = len(os.sched_getaffinity(0))
        return self.worker_count or max(1, min(MAX_DEFAULT_WORKER_COUNT, core_count - 1))


class WorkerHostConfig(_ServerConfig, kw_only=True):
    role = "worker"

    host: Host  # The name or address that members dial.
    member_port: Port


class ReplicaConfig(_ServerConfig, kw_only=True):
    role = "replica"

    election_timeout_seconds: Annotated[float, Meta(ge=0.05, le=60)] = 0.4
    allowed_modules: list[str] = []
    reserved_disk_megabytes: Annotated[int, Meta(ge=0)] | None = None
    address: ReplicaAddress | None = None  # Of a replica that was added or moved.
    # Generation 0 then takes no job, and its successor needs `--archive`. `fedauc init` sets it.
    requires_archive_choice: bool = False

    def __post_init__(self) -> None:
        if self.address is None and self.replica_id >= len(self.replicas):
            raise ValueError(
                f"without [address], replica_id must be below the replica count, "
                f"{len(self.replicas)}"
            )

    @property
    def own_address(self) -> ReplicaAddress:
        return self.address or self.replicas[self.replica_id]

    @property
    def log_directory(self) -> Path:
        return self.directory / "log"

    @property
    def member_port(self) -> int:
        return self.own_address.member_port

    def read_dashboard_password(self) -> bytes:
        path = self.directory / DASHBOARD_PASSWORD_FILE
        password = path.read_bytes().strip() if path.exists() else b""
        if len(password) < MIN_PASSWORD_LENGTH:
            raise ConfigError(f"{path.name} must hold at least {MIN_PASSWORD_LENGTH} characters")
        return password


class ClientConfig(Config, kw_only=True):
    proxy: str | None = None

    def __post_init__(self) -> None:
        if self.proxy is not None and not is_proxy_url(self.proxy):
            raise ValueError("proxy must have the form http://[user:password@]host:port")


class JobMinimums(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A member declines a job with a lower value, because its sums could reveal rows."""

    sum_noise: Annotated[float, Meta(ge=0)] = 1.0
    regularization: Annotated[float, Meta(ge=0)] = 0.5
    min_sum_rows: Annotated[int, Meta(ge=1)] = 32


class ModelSource(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    data: str
    csv: CsvSettings = UNDECLARED
    legitimate_sampling_rate: SamplingRate | None = None


class MemberConfig(ClientConfig, kw_only=True):
    role = "member"

    model_name: ModelName = DEFAULT_MODEL  # The model of the next three keys.
    data: str | None = None  # A file, a directory or a glob.
    csv: CsvSettings = UNDECLARED
    # The share of the bank's legitimate rows that `data` holds. None stands for the job's rate.
    legitimate_sampling_rate: SamplingRate | None = None
    min_class_rows: Annotated[int, Meta(ge=1)] = 1
    # Lets this member join a one-replica test cluster. It is off because that replica can unmask
    # updates and compute rows from them (journal/decisions/masking.md).
    allow_single_replica: bool = False
    allowed_modules: list[str] = []
    # Where samples of the partitions are kept between jobs. With "off", each job reads every file.
    cache: Literal["disk", "memory", "off"] = "disk"
    # A promotion then arrives as a candidate. It is off because a bank must then run `fedauc
    # approve` after each daily job (journal/decisions/bank-approval.md).
    require_approval: bool = False
    job_minimums: JobMinimums | None = None  # None selects the defaults.
    models: dict[ModelName, ModelSource] = {}  # The other models that this member joins.
    # Receives every file that the member writes, so that `directory` can be read-only.
    state_path: str | None = msgspec.field(default=None, name="state_directory")
    health_host: Host | None = None  # None selects 127.0.0.1.
    health_port: Port | None = None  # None opens no port.

    @cached_property
    def credentials(self) -> Credentials:
        return Credentials(self.directory, self.state_root)

    @property
    def state_root(self) -> Path:
        return self.directory / (self.state_path or "")

    @property
    def state_directory(self) -> Path:
        """The directory of the model's consent, data history, cache, records and promoted file."""
        if self.model_name == DEFAULT_MODEL:
            return self.state_root
        return self.state_root / "models" / self.model_name

    @property
    def log_name(self) -> str:
        name = self.credentials.identity.name
        return name if self.model_name == DEFAULT_MODEL else f"{name} ({self.model_name})"

    def get_source(self) -> str:
        if self.data is None:
            raise ConfigError("no data is configured; pass --data or set `data` in member.toml")
        return join_location(self.directory, self.data)

    def select_one_model(self, name: str | None) -> "MemberConfig":
        """Like `select_model`. `name` may be None if the member has only one model."""
        if self.models and name is None:
            names = ", ".join(dict.fromkeys([self.model_name, *self.models]))
            raise ConfigError(f"member.toml has several models; name one of {names} with --model")
        return self.select_model(name or self.model_name)

    def select_proxy(self, host: str) -> str | None:
        """Return `proxy`, or else the environment's proxy for `host`."""
        return self.proxy or find_environment_proxy(host)

    def list_model_names(self) -> list[str]:
        """`model_name` is left out if only the other models have data."""
        has_own_model = self.data is not None or not self.models
        return list(dict.fromkeys([self.model_name] * has_own_model + list(self.models)))

    def select_model(self, name: str) -> "MemberConfig":
        """Return the configuration whose `model_name` is `name`, with the same credentials."""
        if name == self.model_name and (self.data is not None or name not in self.models):
            return self
        if (source := self.models.get(name)) is None:
            raise ConfigError(
                f"{self.directory / 'member.toml'} has no model {name!r}; its models are "
                f"{', '.join(self.list_model_names())}; add a table [models.{name}] with `data`"
            )
        config = msgspec.structs.replace(self, model_name=name, **msgspec.structs.asdict(source))
        config.credentials = self.credentials
        return config


class OperatorConfig(ClientConfig, kw_only=True):
    role = "operator"

    @cached_property
    def credentials(self) -> Credentials:
        credentials = Credentials(self.directory)
        credentials.legacy_serials = load_roster(self.directory).allowlist.revoked_serials
        return credentials

    def read_roster(self) -> list[Enrollment]:
        members = load_roster(self.directory).members
        return [members[name] for name in sorted(members)]


ServerConfig = ReplicaConfig | WorkerHostConfig  # Of a machine that runs workers.
ConfigT = TypeVar("ConfigT", bound=Config)


def load_replica_config(directory: Path) -> ReplicaConfig:
    return _load_config(ReplicaConfig, Path(directory))


def load_worker_host_config(directory: Path) -> WorkerHostConfig:
    return _load_config(WorkerHostConfig, Path(directory))


def load_member_config(directory: Path) -> MemberConfig:
    return _load_config(MemberConfig, Path(directory))


def load_operator_config(directory: Path) -> OperatorConfig:
    return _load_config(OperatorConfig, Path(directory))


def save_config(config: Config) -> None:
    """Write the configuration of any role into `config.directory`."""
    path = config.directory / f"{config.role}.toml"
    write_private_file(path, encode_config(config), is_durable=True)


def encode_config(config: Config) -> bytes:
    fields = msgspec.to_builtins(config, enc_hook=str)
    stored = {
        key: value
        for key, value in fields.items()
        if key != "directory" and value not in (None, {})
        if (key, value) != ("model_name", DEFAULT_MODEL)
        if value or key not in ("requires_archive_choice", "require_approval")
    }
    return tomli_w.dumps(stored).encode()


def _load_config(config_type: type[ConfigT], directory: Path) -> ConfigT:
    path = directory / f"{config_type.role}.toml"
    try:
        fields = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        return msgspec.convert(fields | {"directory": directory}, config_type)
    except FileNotFoundError as error:
        raise ConfigError(
            f"{path} does not exist; expected the {config_type.role} directory that "
            "`fedauc init` or `fedauc enroll` created"
        ) from error
    except (ValueError, msgspec.ValidationError) as error:
        raise ConfigError(f"{path}: {error}") from error
