"""The scenario file: network delays, slow and hostile members, and faults.

Every check that needs no running cluster is made before one starts. A `fraction` selects members
from the seed and the sorted member names alone, so hosts on separate machines agree.
"""

import math
import random
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta

from fedauc.errors import FedaucError
from fedauc.simulation.attacks.coalition import validate_attack_names

MAX_FAULT_COUNT = 10_000
MAX_ROUND_MEGABITS = 8000  # On one replica's link, with a wide held-out table.

Milliseconds = Annotated[float, Meta(ge=0, le=10_000)]
Seconds = Annotated[float, Meta(ge=0, le=86_400)]
# Lists, because msgspec 0.23 crashes on a union of a constrained number and a fixed-length tuple.
SecondsRange = Annotated[list[Seconds], Meta(min_length=2, max_length=2)]
MillisecondsRange = Annotated[list[Milliseconds], Meta(min_length=2, max_length=2)]
Version = Annotated[int, Meta(ge=0, le=1 << 62)]
Action = Literal["kill", "pause", "partition", "wipe", "rollback", "retry", "equivocate"]
Target = Literal[
    "leader", "follower", "helper", "majority", "all", "worker", "worker-host", "members"
]

DISK_ACTIONS = ("wipe", "rollback")
ACTIONS_BY_TARGET: dict[Target, tuple[Action, ...]] = {
    "leader": ("kill", "pause", "partition", "wipe", "rollback"),
    "follower": ("kill", "pause", "partition", "wipe", "rollback"),
    "helper": ("kill", "pause", "partition"),
    "majority": ("kill", "pause", "partition"),
    "all": ("kill", "pause", "partition"),
    "worker": ("kill", "pause"),
    "worker-host": ("kill", "pause", "partition", "wipe", "rollback"),
    "members": ("kill", "partition", "retry", "equivocate"),
}


class ScenarioError(FedaucError):
    """The scenario file is not valid, or does not fit the members or the replicas."""


class MemberGroup(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    members: Annotated[list[str], Meta(min_length=1)] | None = None
    fraction: Annotated[float, Meta(ge=0, le=1)] | None = None

    def __post_init__(self) -> None:
        if (self.members is None) == (self.fraction is None):
            raise ValueError("expected exactly one of `members` and `fraction`")

    def select_members(
        self, candidates: Sequence[str], member_count: int, generator: random.Random
    ) -> list[str]:
        if not self.fraction:
            return self.members or []
        count = max(1, round(self.fraction * member_count))
        return sorted(generator.sample(candidates, min(count, len(candidates))))


class HostileGroup(MemberGroup, frozen=True, kw_only=True):
    attacks: Annotated[list[str], Meta(min_length=1)]
    start_version: Version = 0


class SlowGroup(MemberGroup, frozen=True, kw_only=True):
    delay_seconds: Seconds | SecondsRange


class Fault(MemberGroup, frozen=True, kw_only=True):
    at_version: Version
    action: Action
    target: Target
    duration_seconds: Seconds = 5.0

    def __post_init__(self) -> None:
        if self.action not in ACTIONS_BY_TARGET[self.target]:
            message = (
                f"action {self.action!r} does not apply to target {self.target!r}; "
                f"expected one of {', '.join(ACTIONS_BY_TARGET[self.target])}"
            )
            if self.action in DISK_ACTIONS:
                message += ". The fault budget is one lost or rolled-back replica disk at a time"
            raise ValueError(message)
        if self.target == "members":
            super().__post_init__()
        elif self.members is not None or self.fraction is not None:
            raise ValueError('`members` and `fraction` require target = "members"')

    def format_description(self) -> str:
        return f"{self.action} {self.target} at version {self.at_version}"


class Scenario(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    round_trip_ms: Milliseconds | MillisecondsRange = 0
    replica_round_trip_ms: Milliseconds = 0
    member_megabits_per_second: Annotated[float, Meta(ge=0.1)] = math.inf
    replica_megabits_per_second: Annotated[float, Meta(ge=0.5)] = math.inf
    hostile: list[HostileGroup] = []
    slow: list[SlowGroup] = []
    faults: Annotated[list[Fault], Meta(max_length=MAX_FAULT_COUNT)] = msgspec.field(
        default_factory=list, name="fault"
    )

    def list_cluster_faults(self) -> list[tuple[int, Fault]]:
        """Return the faults of replicas and workers, each with its index in `faults`."""
        return [item for item in enumerate(self.faults) if item[1].target != "members"]

    def count_required_rounds(self) -> int:
        """Return the fewest rounds in which every fault and attack starts."""
        versions = [fault.at_version for fault in self.faults]
        versions += [group.start_version for group in self.hostile]
        return max(versions, default=0) + 2  # A fault can land one version after its own.

    def compute_max_member_delay(self) -> float:
        """Return the longest time, in seconds, for which a member may have to be silent."""
        delays = [fault.duration_seconds for fault in self.faults if fault.target == "members"]
        for group in self.slow:
            delay = group.delay_seconds
            delays += delay if isinstance(delay, list) else [delay]
        return max(delays, default=0.0) + MAX_ROUND_MEGABITS / self.replica_megabits_per_second


class MemberBehavior(msgspec.Struct):
    """What a scenario prescribes for one member."""

    round_trip_seconds: float
    seconds_per_byte: float  # In each direction.
    delay_seconds: float
    hostile_group: HostileGroup | None
    faults: list[tuple[int, Fault]]  # By version, each with its index in `Scenario.faults`.


Group = TypeVar("Group", bound=MemberGroup)


def load_scenario(path: Path | None) -> Scenario:
    if path is None:
        return Scenario()
    try:
        scenario = msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=Scenario)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ScenarioError(f"{path}: {error}") from error
    validate_attack_names(name for group in scenario.hostile for name in group.attacks)
    return scenario


def validate_replica_count(
    scenario: Scenario, replica_count: int, worker_host_count: int = 0
) -> None:
    for _, fault in scenario.list_cluster_faults():
        if fault.target == "worker-host":
            if not worker_host_count:
                raise ScenarioError(f"fault '{fault.format_description()}' requires --worker-hosts")
            continue
        needs_peers = fault.target in ("follower", "helper") or fault.action in (
            "partition",
            *DISK_ACTIONS,
        )
        if needs_peers and replica_count < 3:
            raise ScenarioError(
                f"fault '{fault.format_description()}' requires at least 3 replicas, "
                f"got {replica_count}"
            )


def assign_behaviors(
    scenario: Scenario, member_names: Sequence[str], seed: int
) -> dict[str, MemberBehavior]:
    """`member_names` is the whole consortium, sorted."""
    groups: list[MemberGroup] = [*scenario.hostile, *scenario.slow, *scenario.faults]
    listed_names = {name for group in groups for name in group.members or []}
    if unknown_names := listed_names.difference(member_names):
        raise ScenarioError(f"the scenario names member {min(unknown_names)!r}, which has no file")
    hostile_groups = _assign_groups("hostile", scenario.hostile, member_names, seed)
    slow_groups = _assign_groups("slow", scenario.slow, member_names, seed)
    generator = random.Random(f"delays {seed}")
    behaviors = {
        name: MemberBehavior(
            _draw_value(scenario.round_trip_ms, generator) / 1000,
            8e-6 / scenario.member_megabits_per_second,
            _draw_value(slow_groups[name].delay_seconds, generator) if name in slow_groups else 0,
            hostile_groups.get(name),
            [],
        )
        for name in member_names
    }
    generator = random.Random(f"member faults {seed}")
    for index, fault in sorted(enumerate(scenario.faults), key=lambda item: item[1].at_version):
        for name in fault.select_members(member_names, len(member_names), generator):
            behaviors[name].faults.append((index, fault))
    return behaviors


def _assign_groups(
    table_name: str, groups: Sequence[Group], member_names: Sequence[str], seed: int
) -> dict[str, Group]:
    """Return each selected member's group. Listed members are assigned before any fraction."""
    generator = random.Random(f"{table_name} {seed}")
    assigned: dict[str, Group] = {}
    for group in sorted(groups, key=lambda group: group.members is None):
        candidates = [name for name in member_names if name not in assigned]
        for name in group.select_members(candidates, len(member_names), generator):
            if name in assigned:
                raise ScenarioError(f"member {name!r} is listed twice in [[{table_name}]]")
            assigned[name] = group
    return assigned


def _draw_value(value: float | list[float], generator: random.Random) -> float:
    return generator.uniform(*value) if isinstance(value, list) else value
