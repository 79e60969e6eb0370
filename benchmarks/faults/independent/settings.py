"""A campaign's parameters, which its processes and its checker read from its directory."""

from itertools import cycle
from pathlib import Path

import msgspec

from benchmarks.faults.independent.tables import ModelData, list_models

HOSTILE_INTERVAL = 20
ATTACK_LISTS = [
    ["sign_flip@30", "score_extreme"],
    ["ipm", "score_shift"],
    ["label_flip", "count_inflation"],
    ["malformed"],
    ["alie", "score_flood"],
    ["false_merchant", "leaf_reversal"],
    ["integer_spike"],
]


class Settings(msgspec.Struct, frozen=True):
    path: str
    seed: int
    replica_count: int
    worker_count: int
    member_count: int
    member_process_count: int
    network_round_count: int
    boosting_round_count: int
    has_attacks: bool

    @property
    def directory(self) -> Path:
        return Path(self.path)

    @property
    def consortium_directory(self) -> Path:
        return self.directory / "consortium"

    @property
    def data_directory(self) -> Path:
        return self.directory / "data"

    def list_models(self) -> list[ModelData]:
        return list_models(self.seed, self.member_count)

    def count_coordinates(self) -> int:
        return max(128, 2**14 // self.member_count)

    def assign_attacks(self) -> dict[str, list[str]]:
        """Every 20th member by size is hostile, in the first model's jobs of odd days."""
        members = self.list_models()[0].list_members()[3::HOSTILE_INTERVAL] * self.has_attacks
        return dict(zip(members, cycle(ATTACK_LISTS)))

    def save(self) -> None:
        (self.directory / "settings.json").write_bytes(msgspec.json.encode(self))


def load_settings(directory: Path) -> Settings:
    return msgspec.json.decode((directory / "settings.json").read_bytes(), type=Settings)
